//! Has the owners aggregate or rank the rows of one relation, so that the query reads their [`Summary`] in place of the rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::streaming::StreamingTable;
use repr::SqlType;

use super::source::{Negative, Scanned};
use crate::logical_plan::{Aggregate, Aggregator, Counts, Ids, Order, Origin, Terms, Tree};
use crate::scalar::{Column, Columns, Op, Scalar, builtin, schema_of};
use crate::scan::summary::{Partial, Summary};
use crate::{Catalog, Relation, Result, Scan, Source};

/// Each thread of each owner sends up to so many rows.
const MAX_TOP_ROWS: usize = 10_000;
/// A summary is charged to nobody, and its size is looked at only between batches.
const MAX_OUTPUTS: usize = 64;

/// A relation that is filtered, and then has some columns computed.
pub struct Selection<'a> {
    catalog: &'a Catalog,
    source: &'a Arc<dyn Source>,
    relation: &'a Arc<Relation>,
    columns: &'a [Column],
    predicates: &'a [Scalar],
    computed: BTreeMap<Column, Scalar>,
}

/// The aggregates that the owners are to compute, each with the column that gives it.
struct Partials {
    outputs: Vec<Scalar>,
    partials: Vec<(Column, Partial)>,
    is_possible: bool,
}

impl<'a> Selection<'a> {
    pub fn of(catalog: &'a Catalog, source: Option<&'a Arc<dyn Source>>, tree: &'a Tree) -> Option<Self> {
        let (tree, computed) = match tree {
            Tree::Map { input, computed } => (&**input, &computed[..]),
            _ => (tree, &[][..]),
        };
        let (tree, predicates) = match tree {
            Tree::Filter { input, predicates } => (&**input, &predicates[..]),
            _ => (tree, &[][..]),
        };
        let Tree::Get { origin: Origin::Relation(relation), columns } = tree else { return None };
        Some(Self {
            catalog,
            source: source?,
            relation,
            columns,
            predicates,
            computed: computed.iter().cloned().collect(),
        })
    }

    /// A tree with the same rows as a `Reduce` of this has, unless the owners can't do a part of it.
    pub fn reduced(
        &self,
        keys: &[(Column, Scalar)],
        aggregates: &[(Column, Aggregate)],
        counts: Counts,
        ids: &mut Ids,
    ) -> Result<Option<Tree>> {
        let has_partials = |(_, each): &(Column, Aggregate)| match each.function {
            _ if each.distinct || each.args.len() > 1 => false,
            Aggregator::Count | Aggregator::Sum => true,
            Aggregator::Min | Aggregator::Max => counts == Counts::Positive,
            Aggregator::Pick { .. } | Aggregator::Other(..) => false,
        };
        if !aggregates.iter().all(has_partials) || keys.is_empty() && aggregates.is_empty() {
            return Ok(None);
        }
        let key_columns = Vec::from_iter(keys.iter().map(|(column, _)| ids.copy(column)));
        let outputs = keys.iter().map(|(_, key)| key.clone()).collect();
        let mut partials = Partials { outputs, partials: Vec::new(), is_possible: true };
        let same_keys =
            keys.iter().zip(&key_columns).map(|((column, _), own)| (column.clone(), own.scalar())).collect();
        let (sums, results) = crate::logical_plan::add_up(ids, &mut partials, keys.is_empty(), aggregates.to_vec());
        let (columns, kinds): (Vec<_>, Vec<_>) = partials.partials.into_iter().unzip();
        let summary = Summary::Groups { keys: keys.len(), partials: kinds };
        if !partials.is_possible {
            return Ok(None);
        }
        let rows = self.summarized(partials.outputs, summary, [key_columns, columns].concat(), Negative::Kept, ids)?;
        Ok(rows.map(|rows| results.of(rows.reduce(same_keys, sums))))
    }

    /// A tree with the `needed` columns of at least the first `limit` rows. No negative count may matter.
    pub fn first_rows(&self, order: &Order, limit: usize, needed: &Columns, ids: &mut Ids) -> Result<Option<Tree>> {
        let has = |column: &&Column| self.computed.contains_key(column) || self.columns.contains(column);
        let columns = Vec::from_iter(needed.iter().filter(has).cloned());
        let position = |key| columns.iter().position(|column| column == key);
        let order = order.iter().map(|(key, way)| Some((position(key)?, way.descending, way.nulls_first)));
        let Some(order) = order.collect::<Option<Vec<_>>>().filter(|order| !order.is_empty() && limit <= MAX_TOP_ROWS)
        else {
            return Ok(None);
        };
        let outputs = columns.iter().map(Column::scalar).collect();
        self.summarized(outputs, Summary::Top { order, limit }, columns, Negative::PassedOver, ids)
    }

    fn summarized(
        &self,
        outputs: Vec<Scalar>,
        summary: Summary,
        mut columns: Vec<Column>,
        negative: Negative,
        ids: &mut Ids,
    ) -> Result<Option<Tree>> {
        if outputs.len().max(columns.len()) > MAX_OUTPUTS {
            return Ok(None);
        }
        let outputs = Vec::from_iter(outputs.iter().map(|output| (String::new(), output.substitute(&self.computed))));
        if !outputs.iter().all(|(_, output)| can_be_sent(output)) || self.predicates.iter().any(Scalar::is_volatile) {
            return Ok(None);
        }
        let scan =
            Scan::of(self.catalog, self.relation, self.columns, self.predicates, outputs)?.summarized(summary)?;
        columns.push(ids.column(crate::DIFF, SqlType::Int64));
        let schema = schema_of(&columns);
        let scanned = Scanned { source: self.source.clone(), scan: Arc::new(scan), schema: schema.clone(), negative };
        let provider = Arc::new(StreamingTable::try_new(schema, vec![Arc::new(scanned)])?);
        Ok(Some(Tree::Get { origin: Origin::Foreign { name: self.relation.name.clone(), provider }, columns }))
    }
}

/// Whether any node can evaluate it, and gives what this one would.
fn can_be_sent(scalar: &Scalar) -> bool {
    let is_local = &mut |part: &Scalar| match part.as_call() {
        Some((Op::Function(udf), _)) => builtin(udf.name()).is_none_or(|known| known != *udf),
        Some((Op::Random(_) | Op::Relabel { .. }, _)) => true,
        _ => false,
    };
    crate::can_be_stored(&scalar.data_type().arrow()) && !scalar.any(is_local) && postcard::to_stdvec(scalar).is_ok()
}

impl Partials {
    fn column(&mut self, ids: &mut Ids, value: Option<&Scalar>, partial: impl Fn(Option<usize>) -> Partial) -> Scalar {
        let partial = partial(value.map(|value| {
            self.outputs.iter().position(|output| output == value).unwrap_or_else(|| {
                self.outputs.push(value.clone());
                self.outputs.len() - 1
            })
        }));
        if let Some((column, _)) = self.partials.iter().find(|(_, known)| *known == partial) {
            return column.scalar();
        }
        let data_type = partial.data_type(&Vec::from_iter(self.outputs.iter().map(Scalar::data_type)));
        self.is_possible &= data_type.is_some();
        let column = ids.column("partial", data_type.unwrap_or(SqlType::Int64));
        self.partials.push((column.clone(), partial));
        column.scalar()
    }
}

impl Terms for Partials {
    fn counted(&mut self, ids: &mut Ids, value: Option<&Scalar>) -> Scalar {
        self.column(ids, value, Partial::Count)
    }

    fn summed(&mut self, ids: &mut Ids, value: &Scalar) -> Vec<Scalar> {
        vec![self.column(ids, Some(value), |value| Partial::Sum(value.unwrap_or_default()))]
    }

    fn chosen(&mut self, ids: &mut Ids, function: &Aggregator, value: &Scalar) -> Scalar {
        let partial = if *function == Aggregator::Min { Partial::Min } else { Partial::Max };
        self.column(ids, Some(value), |value| partial(value.unwrap_or_default()))
    }
}
