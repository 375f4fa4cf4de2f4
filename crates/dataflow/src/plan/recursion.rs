//! Recursions: arrangements whose rows give rise to further rows.
//!
//! Time stays one number. Each row has a **depth**, which is zero for the anchor's, and one more than that of the row that the
//! step made it from. The step is linear in the rows that it reads, so depth is just a column that passes through it.
//!
//! A recursion is one arrangement. What its step arranges on the way, for its joins, becomes a spine of that one and leaves the
//! plan. So the plan still has no cycles, and a recursion is saved, moved, rewound and emptied as a whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use repr::ArrangementId;
use trace::{Column, ColumnOrder, Schema};

use super::{ARRANGEMENT_WEIGHT, Arrangement, MAX_JOINS, MAX_STAGES, Origin, Plan, PlanError};
use crate::fingerprint;
use crate::flow::{Flow, Operator};

/// A recursion, as its definition gives it.
#[derive(Clone, Debug)]
pub struct Recursive {
    /// From [`Plan::working_rows`].
    pub working: ArrangementId,
    pub anchor: Flow,
    /// Its last column is the depth of the working row that each of its rows is made from.
    pub step: Flow,
    /// For `UNION`: of the rows that are equal in so many first columns, only the least of the shallowest counts.
    pub identity: Option<usize>,
    /// A deeper row is an error row.
    pub max_depth: i32,
}

/// A recursion in a plan.
#[derive(Debug)]
pub struct Recursion {
    pub(crate) definition: Recursive,
    /// Rows with their depths, as the anchor and the step give them.
    pub(crate) candidates: Schema,
    /// What the step arranges of the working rows, each after those that it reads.
    pub(crate) inner: Vec<(ArrangementId, Schema, Flow)>,
    /// For each arrangement that it joins them to, one with the same rows that spreads no key.
    pub(crate) outer: BTreeMap<ArrangementId, ArrangementId>,
}

impl Recursion {
    /// Whether it has each row once.
    pub fn is_distinct(&self) -> bool {
        self.definition.identity.is_some()
    }

    pub(super) fn flows(&self) -> impl Iterator<Item = &Flow> {
        let inner = self.inner.iter().map(|(.., flow)| flow);
        [&self.definition.anchor].into_iter().chain(inner).chain([&self.definition.step])
    }

    pub(super) fn inputs(&self) -> Vec<ArrangementId> {
        let mut inputs = self.definition.anchor.inputs();
        inputs.extend(self.outer.values());
        inputs.sort_unstable();
        inputs.dedup();
        inputs
    }
}

impl Plan {
    /// Stands for the rows of a recursion that has columns of these `types`, each followed by its depth as an `Int32`. The plan is
    /// not to be run until [`Plan::recurse`] has taken it.
    pub fn working_rows(&mut self, types: &[DataType]) -> Result<ArrangementId, PlanError> {
        let enclosing = self.arrangements().filter(|(id, it)| fingerprint::is_derived(*id) && it.stage == 0).count();
        let id = fingerprint::of_working_rows(types, enclosing);
        let columns = types.iter().map(|data_type| Column::new(data_type.clone(), true));
        let schema = Schema::new(columns.chain([Column::new(DataType::Int32, false)]).collect(), Vec::new())?;
        self.arrangements.insert(id, Arc::new(Arrangement::whole(schema, Origin::Table, 0, true)));
        Ok(id)
    }

    /// Arranges a recursion's rows. Under `UNION ALL`, each is followed by its depth.
    pub fn recurse(&mut self, mut definition: Recursive) -> Result<ArrangementId, PlanError> {
        let mut columns = self.known(definition.working)?.schema.columns().to_vec();
        let has_types = |flow: &Flow, columns: &[Column]| {
            flow.types().iter().map(|column| &column.0).eq(columns.iter().map(|column| &column.data_type))
        };
        let width = columns.len() - 1;
        if !has_types(&definition.anchor, &columns[..width])
            || !has_types(&definition.step, &columns)
            || definition.identity > Some(width)
        {
            return Err(PlanError::new("the anchor and the step of a recursion differ in their columns"));
        }
        let inner = self.take_inner(&definition)?;
        let is_inner = |id: &ArrangementId| *id == definition.working || inner.iter().any(|(own, ..)| own == id);
        let mut outer = BTreeMap::new();
        for leaf in inner.iter().map(|(.., flow)| flow).chain([&definition.step]).flat_map(Flow::leaves) {
            match *leaf {
                Operator::Get(id) if is_inner(&id) => {}
                Operator::Join(left, right, _) if is_inner(&left) != is_inner(&right) => {
                    let other = if is_inner(&left) { right } else { left };
                    outer.insert(other, self.unspread(other)?);
                }
                _ => return Err(not_linear()),
            }
        }
        if !definition.anchor.joins().is_empty() {
            // Its keys may be hot, and a recursion has no broadcast rows.
            let anchor = self.derive(definition.anchor, width, None)?;
            definition.anchor = self.get(anchor)?;
        }
        self.charge((definition.anchor.weight() + ARRANGEMENT_WEIGHT).saturating_add(definition.step.weight()))?;

        let values = columns.split_off(definition.identity.unwrap_or(width + 1));
        let schema = Schema::new(columns.clone(), values[..values.len().saturating_sub(1)].to_vec())?;
        let order =
            (0..schema.value().len()).map(|column| ColumnOrder { column, descending: false, nulls_first: true });
        let candidates = match Schema::new(columns, values)? {
            candidates if schema.value().is_empty() => candidates,
            candidates => candidates.ordered(&Vec::from_iter(order)),
        };
        let recursion = Recursion { definition, candidates, inner, outer };
        let mut stage = 1;
        for input in recursion.inputs() {
            stage = stage.max(self.known(input)?.stage + 1);
        }
        if stage > MAX_STAGES || recursion.inner.len() > MAX_JOINS {
            return Err(PlanError::new("it has too many levels of views, or a recursion of too many joins"));
        }
        let id = fingerprint::of_recursion(&recursion.definition)?;
        let may_be_negative = !recursion.is_distinct();
        let arrangement = Arrangement::whole(schema, Origin::Recursive(Arc::new(recursion)), stage, may_be_negative);
        self.arrangements.entry(id).or_insert_with(|| Arc::new(arrangement));
        Ok(id)
    }

    /// Removes the working rows and all that is made from them, and gives what the step reads of that.
    fn take_inner(&mut self, definition: &Recursive) -> Result<Vec<(ArrangementId, Schema, Flow)>, PlanError> {
        let read = Vec::from_iter(definition.step.inputs().into_iter().flat_map(|input| self.upstream(input)));
        let mut order = Vec::from_iter(self.arrangements().map(|(id, arrangement)| (arrangement.stage, id)));
        order.sort_unstable();
        self.arrangements.remove(&definition.working);
        let mut inner = Vec::new();
        for (_, id) in order {
            let is_gone = |input| !self.arrangements.contains_key(input);
            if !self.arrangement(id).map(Arrangement::inputs).unwrap_or_default().iter().any(is_gone) {
                continue;
            }
            match self.arrangements.remove(&id).filter(|_| read.contains(&id)).as_deref() {
                Some(Arrangement { origin: Origin::Derived { flow, reducer: None }, schema, .. }) => {
                    inner.push((id, schema.clone(), flow.clone()));
                }
                Some(_) => return Err(not_linear()),
                None => {}
            }
        }
        Ok(inner)
    }

    /// An arrangement with the rows and the key of `id`, that keeps each key at its key hash.
    fn unspread(&mut self, id: ArrangementId) -> Result<ArrangementId, PlanError> {
        let original = self.known(id)?.clone();
        let (flow, stage) = match original.origin {
            _ if !original.may_spread => return Ok(id),
            Origin::Derived { flow, .. } => (flow, original.stage),
            _ => (self.get(id)?, original.stage + 1),
        };
        self.charge(flow.weight().saturating_add(ARRANGEMENT_WEIGHT))?;
        let origin = Origin::Derived { flow, reducer: None };
        let copy = Arrangement::whole(original.schema, origin, stage, original.may_be_negative);
        let id = fingerprint::of_unspread(id);
        self.arrangements.entry(id).or_insert_with(|| Arc::new(copy));
        Ok(id)
    }
}

impl Arrangement {
    fn whole(schema: Schema, origin: Origin, stage: u16, may_be_negative: bool) -> Arrangement {
        Arrangement { schema, origin, stage, retain_ms: 0, may_spread: false, may_be_negative }
    }
}

fn not_linear() -> PlanError {
    PlanError::new(
        "WITH RECURSIVE compares its recursive rows with now(), or by more than equalities in a LEFT JOIN or a subquery",
    )
}
