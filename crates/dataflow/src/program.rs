//! An arrangement's definition, compiled once into what a round runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::ArrangementId;
use trace::Schema;

use crate::conditional::{Edit, Insert};
use crate::fault::Result;
use crate::hot;
use crate::linear::{Branch, RecursiveStep, Source};
use crate::part::Part;
use crate::plan::{Arrangement, Origin, Plan, Reducer};
use crate::reader::error_schema;
use crate::reduce::{Method, Sums};

/// A spine of one side of a join, copied to the salts of the other side's hot keys.
pub(crate) struct BroadcastRows {
    pub host: ArrangementId,
    pub broadcast_row: ArrangementId,
    /// Where a key is hot on both sides, the left side's salts take the right side's rows.
    pub host_is_left: bool,
    pub part: Part,
    /// The broadcast row's value columns that no branch reads.
    pub unused: Vec<usize>,
}

pub(crate) struct Program {
    pub stage: u16,
    pub inputs: Vec<ArrangementId>,
    pub branches: Vec<Arc<Branch>>,
    pub method: Option<Method>,
    /// If it is a recursion. Its branches are then the anchor's.
    pub step: Option<Arc<RecursiveStep>>,
    pub may_spread: bool,
    /// Whether each changed row has the key of the rows that it comes from, and so their owner, unless that key is hot.
    pub keeps_key: bool,
    /// Whether its changes follow from a tick's input alone, row by row, and need an exchange of their own otherwise.
    pub follows_input: bool,
    pub broadcast_rows: Vec<BroadcastRows>,
    /// If it has a reducer, the spine in which passes gather the reducer's input.
    pub staged: Option<Part>,
    /// The schema of each of the arrangement's spines, by [`Part`].
    pub parts: Vec<Schema>,
    /// What is exchanged on its way to the rows: the rows themselves, or their reducer's input.
    incoming: Schema,
    /// If it is an upsert table, how its conditional writes are exchanged.
    conditional: BTreeMap<Part, Schema>,
}

impl Program {
    pub fn compile(arrangement: &Arrangement, plan: &Plan) -> Result<Program> {
        let rows = &arrangement.schema;
        let mut program = Program {
            stage: arrangement.stage,
            inputs: arrangement.inputs(),
            branches: Vec::new(),
            method: None,
            step: None,
            may_spread: arrangement.may_spread,
            keeps_key: false,
            follows_input: false,
            broadcast_rows: Vec::new(),
            staged: None,
            parts: vec![rows.clone(), error_schema()],
            incoming: rows.clone(),
            conditional: BTreeMap::new(),
        };
        match &arrangement.origin {
            Origin::Table if arrangement.may_spread => program.parts.extend([salted(rows)?, hot::record::schema()]),
            Origin::Table => {}
            Origin::Upsert => {
                program.method = Some(Method::Upsert);
                program.incoming = rows.of_upserts()?;
                program.conditional =
                    [(Part::EDITS, Edit::schema(rows)?), (Part::INSERTS, Insert::schema(rows)?)].into();
            }
            Origin::Recursive(recursion) => {
                program.branches = Branch::all_of(&recursion.definition.anchor)?.into_iter().map(Arc::new).collect();
                program.step = Some(Arc::new(RecursiveStep::compile(recursion)?));
                program.incoming = recursion.candidates.clone();
                program.parts.push(recursion.candidates.clone());
                program.parts.extend(recursion.inner.iter().map(|(_, schema, _)| schema.clone()));
            }
            Origin::Derived { flow, reducer } => {
                program.branches = Branch::all_of(flow)?.into_iter().map(Arc::new).collect();
                program.keeps_key = flow.copies_key(&Vec::from_iter(0..rows.key().len()), plan);
                let is_input = |branch: &Arc<Branch>| match branch.source {
                    Source::Get(id) => plan.arrangement(id).is_some_and(|table| matches!(table.origin, Origin::Table)),
                    Source::Constant(_) => true,
                    Source::Join(..) | Source::Due(_) | Source::Top(..) => false,
                };
                program.follows_input = !program.keeps_key && program.branches.iter().all(is_input);
                let values = flow.stored_columns().split_off(rows.key().len());
                match reducer {
                    None if arrangement.may_spread => program.parts.push(salted(rows)?),
                    None => {}
                    Some(reducer @ (Reducer::Accumulate(_) | Reducer::Tally)) => {
                        let mut sums = Sums::new(&values, rows)?;
                        sums.is_tally = *reducer == Reducer::Tally;
                        let sums = Arc::new(sums);
                        program.incoming = sums.partials.clone();
                        program.parts.push(sums.state.clone());
                        program.method = Some(Method::Accumulate(sums));
                    }
                    Some(reducer) => {
                        program.incoming = Schema::new(rows.key().to_vec(), values)?;
                        if let Some(order) = reducer.input_order() {
                            program.incoming = program.incoming.ordered(order);
                        }
                        program.parts.push(program.incoming.clone());
                        program.method = Some(Method::Select(reducer.clone()));
                    }
                }
                flow.joins().into_iter().try_for_each(|(left, right)| program.add_broadcast_rows(left, right, plan))?;
                if reducer.is_some() {
                    program.staged = Some(Part(program.parts.len() as u8));
                    program.parts.push(program.incoming.clone());
                }
            }
        }
        Ok(program)
    }

    fn add_broadcast_rows(&mut self, left: ArrangementId, right: ArrangementId, plan: &Plan) -> Result<()> {
        for (host, broadcast_row, host_is_left) in [(left, right, true), (right, left, false)] {
            if let Some((hosting, visiting)) = plan.arrangement(host).zip(plan.arrangement(broadcast_row))
                && hosting.may_spread
            {
                // The right side's values come after the left side's.
                let offset = if host_is_left { hosting.schema.value().len() } else { 0 };
                let is_used =
                    |column| self.branches.iter().any(|branch| branch.reads_join(left, right, offset + column));
                let values = visiting.schema.key().len()..visiting.schema.columns().len();
                let unused = values.filter(|&column| !is_used(column)).collect();
                self.broadcast_rows.push(BroadcastRows {
                    host,
                    broadcast_row,
                    host_is_left,
                    part: Part(self.parts.len() as u8),
                    unused,
                });
                self.parts.push(salted(&visiting.schema)?);
            }
        }
        Ok(())
    }

    pub fn is_table(&self) -> bool {
        self.stage == 0
    }

    /// Whether it can change when none of its inputs does.
    pub fn follows_the_clock(&self) -> bool {
        self.branches.iter().any(|branch| matches!(branch.source, Source::Due(_)))
    }

    /// The schema of the batches that are exchanged for `part`.
    pub fn exchanged(&self, part: Part) -> Option<&Schema> {
        if part == Part::ROWS {
            Some(&self.incoming)
        } else {
            self.parts.get(part.index()).or(self.conditional.get(&part))
        }
    }

    /// Whether what is exchanged for `part` are conditional writes.
    pub fn takes_conditionally(&self, part: Part) -> bool {
        self.conditional.contains_key(&part)
    }
}

pub(crate) fn salted(schema: &Schema) -> Result<Schema> {
    let salted = Schema::with_salt(schema.key().to_vec(), schema.value().to_vec())?;
    Ok(schema.order().map(|order| salted.ordered(order)).unwrap_or(salted))
}
