//! Narrows what a query reads of one side of a join to the keys that the other side has, if those are few.
//!
//! Before the query is planned, the side that is likely to be small is read for its keys alone. They become one more filter of the
//! other side, which its owners apply, or which makes its scan a lookup. That side may then narrow a third. The query itself reads both
//! again at the same time, so only rows that could match nothing are left out.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use repr::SqlType;

use crate::budget::Planning;
use crate::logical_plan::{JoinKey, JoinKind, Origin, Tree};
use crate::scalar::{Column, Op, Scalar, build};
use crate::{Catalog, Result, Scan, Source};

/// A side that has more rows narrows nothing.
const MAX_ROWS: usize = 2_000;
/// Each is a round trip to the owners.
const MAX_READS: usize = 8;
/// A larger tree is left alone, since each join's columns are worked out anew.
const MAX_OPERATORS: usize = 64;

/// A join keeps a row of the second only if the first has an equal value.
struct Link {
    from: End,
    /// Of the column of `from`.
    value: Scalar,
    to: End,
    /// Whether `from` is on the side that is taken to be smaller.
    is_from_smaller: bool,
}

/// A column of a relation or of a recursion's working rows, and the way to those or to the relation's filter.
#[derive(Clone)]
struct End {
    path: Vec<usize>,
    column: Column,
}

impl End {
    fn is_scan(&self, root: &Tree) -> bool {
        root.at(&self.path).filtered_scan().is_some()
    }
}

pub async fn joins(catalog: &Catalog, source: &dyn Source, tree: &mut Tree) -> Result<()> {
    let mut links = Planning::Statement.run(|| Ok(links(tree)))?;
    links.retain(|link| link.from.is_scan(tree) && link.to.is_scan(tree));
    for _ in 0..MAX_READS.min(links.len()) {
        let Some((link, scan)) = Planning::Statement.run(|| take_next(catalog, tree, &mut links))? else { break };
        let Some(values) = few_values(source, scan).await? else { continue };
        links.retain(|other| (&other.from.column, &other.to.column) != (&link.to.column, &link.from.column));
        Planning::Statement.run(|| {
            narrow(tree, &link.to, values);
            Ok(())
        })?;
    }
    Ok(())
}

/// Narrows what the `step` of a recursion joins to its `working` rows, if those are few. Says whether it did.
pub fn by_working_rows(step: &mut Tree, number: usize, working: &[RecordBatch]) -> Result<bool> {
    if working.iter().map(RecordBatch::num_rows).sum::<usize>() > MAX_ROWS {
        return Ok(false);
    }
    let mut is_narrowed = false;
    let mut links = links(step);
    links.retain(|link| step.at(&link.from.path).is_working_rows(number) && link.to.is_scan(step));
    for Link { from, to, .. } in links {
        let Tree::Get { columns, .. } = step.at(&from.path) else { continue };
        let Some(position) = columns.iter().position(|column| *column == from.column) else { continue };
        let arrays = Vec::from_iter(working.iter().map(|batch| batch.column(position).clone()));
        if !crate::Lookup::is_short(&arrays) {
            continue;
        }
        let mut values = Vec::new();
        for array in arrays {
            let array = arrow::compute::cast(&array, &to.column.data_type.arrow())?;
            for row in 0..array.len() {
                values.push(ScalarValue::try_from_array(&array, row)?);
            }
        }
        if values.iter().map(ScalarValue::size).sum::<usize>() <= crate::Lookup::MAX_BYTES {
            narrow(step, &to, distinct(values));
            is_narrowed = true;
        }
    }
    Ok(is_narrowed)
}

fn links(root: &Tree) -> Vec<Link> {
    let mut links = Vec::new();
    let mut pending = Vec::from_iter((root.operators().len() <= MAX_OPERATORS).then(|| (root, Vec::new())));
    while let Some((tree, path)) = pending.pop() {
        let below = |input: usize| [&path[..], &[input]].concat();
        pending.extend(tree.inputs().into_iter().enumerate().map(|(input, tree)| (tree, below(input))));
        let Tree::Join(join) = tree else { continue };
        let sides_that_need_a_match = match join.kind {
            JoinKind::Inner | JoinKind::Semi => 0..2,
            JoinKind::Left | JoinKind::Anti | JoinKind::Mark(_) => 1..2,
            JoinKind::Full => continue,
        };
        let (keys, _) = JoinKey::split(&join.on, &join.left.columns(), &join.right.columns());
        let sides = |key: &JoinKey| [key.left.clone(), key.right.clone()];
        for to in sides_that_need_a_match {
            // A row that matches nothing must still be able to fail the query.
            if tree.inputs()[to].all_scalars().any(Scalar::can_fail) || keys.iter().any(|key| sides(key)[to].can_fail())
            {
                continue;
            }
            let link = |key: &JoinKey| {
                let (value, column) = (sides(key)[1 - to].clone(), sides(key)[to].as_column()?.clone());
                let used = value.columns().pop_first().filter(|used| is_plain(used) && is_plain(&column))?;
                let is_as_stored = value == build::cast(used.scalar(), &column.data_type) && !value.can_fail();
                let from = find(root, below(1 - to), used).filter(|_| is_as_stored && !key.nulls_match)?;
                Some(Link { from, value, to: find(root, below(to), column)?, is_from_smaller: to == 0 })
            };
            links.extend(keys.iter().filter_map(link));
        }
    }
    links
}

/// Whether its values are equal only if their bytes are.
fn is_plain(column: &Column) -> bool {
    use SqlType::{Date, Int16, Int32, Int64, Text, Timestamp, Uuid, Varchar};
    matches!(column.data_type, Int16 | Int32 | Int64 | Text | Varchar | Uuid | Date | Timestamp(_))
}

/// Follows `column` down from `path` to its relation, through operators that treat that relation's rows one by one.
fn find(root: &Tree, mut path: Vec<usize>, column: Column) -> Option<End> {
    loop {
        let tree = root.at(&path);
        if let Some((_, columns, _)) = tree.filtered_scan() {
            return columns.contains(&column).then_some(End { path, column });
        }
        path.push(match tree {
            Tree::Get { origin: Origin::Working(_), columns } if columns.contains(&column) => {
                return Some(End { path, column });
            }
            Tree::Map { .. } | Tree::Filter { .. } => 0,
            Tree::Join(join) if join.kind != JoinKind::Full && join.left.columns().contains(&column) => 0,
            Tree::Join(join) if join.kind == JoinKind::Inner => 1,
            _ => return None,
        });
    }
}

/// The link that is most worth following, and the scan that gives its values.
fn take_next(catalog: &Catalog, tree: &Tree, links: &mut Vec<Link>) -> Result<Option<(Link, Scan)>> {
    let scan = |end: &End, value: Scalar| {
        let (relation, columns, predicates) = tree.at(&end.path).filtered_scan().expect("a link ends at a scan");
        let safe = Vec::from_iter(predicates.iter().filter(|predicate| !predicate.can_fail()).cloned());
        Scan::of(catalog, relation, columns, &safe, vec![(String::new(), value)])
    };
    let mut best = None;
    for (index, link) in links.iter().enumerate() {
        if scan(&link.to, link.to.column.scalar())?.keys().is_some() {
            continue;
        }
        let from = scan(&link.from, link.value.clone())?;
        if from.keys().is_some() {
            best = Some((index, from));
            break;
        } else if link.is_from_smaller && from.condenses() {
            best = Some((index, from));
        }
    }
    Ok(best.map(|(index, from)| (links.remove(index), from)))
}

/// The distinct values of the only output, without NULL. Rows count whatever their counts are.
async fn few_values(source: &dyn Source, scan: Scan) -> Result<Option<Vec<ScalarValue>>> {
    let mut values = Vec::new();
    let mut batches = source.probe(Arc::new(scan));
    while let Some(batch) = batches.try_next().await? {
        if values.len() + batch.num_rows() > MAX_ROWS || !crate::Lookup::is_short(&batch.columns()[..1]) {
            return Ok(None);
        }
        for row in 0..batch.num_rows() {
            values.push(ScalarValue::try_from_array(batch.column(0), row)?);
        }
        if values.iter().map(ScalarValue::size).sum::<usize>() > crate::Lookup::MAX_BYTES {
            return Ok(None);
        }
    }
    Ok(Some(distinct(values)))
}

fn distinct(mut values: Vec<ScalarValue>) -> Vec<ScalarValue> {
    let mut seen = HashSet::new();
    values.retain(|value| !value.is_null() && seen.insert(value.clone()));
    values
}

fn narrow(tree: &mut Tree, End { path, column }: &End, mut values: Vec<ScalarValue>) {
    // Any value will do for none, and makes a lookup.
    if values.is_empty() {
        let Ok(any) = ScalarValue::new_default(&column.data_type.arrow()) else { return };
        values.push(any);
    }
    let values = values.into_iter().map(|value| Scalar::Literal(value, column.data_type.clone()));
    let is_listed = build::call(Op::In, [column.scalar()].into_iter().chain(values).collect(), SqlType::Boolean);
    match tree.at_mut(path) {
        Tree::Filter { predicates, .. } => predicates.push(is_listed),
        scan => *scan = std::mem::replace(scan, Tree::unit()).filter(vec![is_listed]),
    }
}
