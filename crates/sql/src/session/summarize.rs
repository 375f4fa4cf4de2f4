//! Has the owners aggregate or rank the rows of one relation, so that the query reads their [`Summary`] in place of the rows.

mod groups;

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::streaming::StreamingTable;
use repr::SqlType;

use super::source::{Negative, Scanned};
use crate::logical_plan::{Ids, Order, Origin, Tree};
use crate::scalar::{Column, Columns, Op, Scalar, builtin, schema_of};
use crate::scan::summary::Summary;
use crate::{Catalog, Relation, Result, Scan, Source};
pub use groups::Grouping;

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

impl<'a> Selection<'a> {
    pub fn of(catalog: &'a Catalog, source: Option<&'a Arc<dyn Source>>, tree: &'a Tree) -> Option<Self> {
        let (tree, computed) = match tree {
            Tree::Map { input, computed } => (&**input, &computed[..]),
            _ => (tree, &[][..]),
        };
        let (relation, columns, predicates) = tree.filtered_scan()?;
        Some(Self {
            catalog,
            source: source?,
            relation,
            columns,
            predicates,
            computed: computed.iter().cloned().collect(),
        })
    }

    /// A tree with the `needed` columns of at least the first `limit` rows. No negative count may matter.
    pub fn first_rows(&self, order: &Order, limit: usize, needed: &Columns, ids: &mut Ids) -> Result<Option<Tree>> {
        let has = |column: &&Column| self.computed.contains_key(column) || self.columns.contains(column);
        let columns = Vec::from_iter(needed.iter().filter(has).cloned());
        let position = |key| columns.iter().position(|column| column == key);
        let order = order.iter().map(|(key, way)| Some((position(key)?, way.descending, way.nulls_first)));
        let Some(order) =
            order.collect::<Option<Vec<_>>>().filter(|order| !order.is_empty() && limit <= Summary::MAX_TOP_ROWS)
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
        let scan = scan.through_best_order(self.catalog)?;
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
