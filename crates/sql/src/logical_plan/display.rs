//! Trees as the lines of `EXPLAIN`.

use std::fmt;

use super::{Aggregate, Aggregator, JoinKind, Order, Origin, Tree, WindowFunction};
use crate::scalar::{Column, Scalar, listed};

impl Tree {
    /// One line for each operator, with its inputs indented below it.
    pub fn lines(&self) -> Vec<String> {
        let below = self.inputs().into_iter().flat_map(Self::lines).map(|line| format!("  {line}"));
        [self.heading()].into_iter().chain(below).collect()
    }

    fn heading(&self) -> String {
        let defined = |(column, scalar): &(Column, Scalar)| match scalar.to_string() {
            text if text == *column.name => text,
            text => format!("{column} = {text}"),
        };
        match self {
            Self::Get { origin: Origin::Relation(relation), .. } => format!("Get {}", relation.name),
            Self::Get { origin: Origin::Signed(relation), .. } => format!("Get {} with counts", relation.name),
            Self::Get { origin: Origin::Unsigned(relation), .. } => format!("Get {} without signs", relation.name),
            Self::Get { origin: Origin::Foreign { name, .. }, .. } => format!("Get {name}"),
            Self::Get { origin: Origin::Working(_), .. } => "Get the last level".to_owned(),
            Self::Rows { rows, .. } => format!("Rows: {}", rows.len()),
            Self::Map { computed, .. } => format!("Map {}", listed(computed.iter().map(defined), ", ")),
            Self::Unnest { lists, .. } => format!("Unnest {}", listed(lists.iter().map(defined), ", ")),
            Self::Filter { predicates, .. } => format!("Filter {}", listed(predicates, " AND ")),
            Self::Join(join) if join.on.is_empty() => format!("{} join", join.kind),
            Self::Join(join) => format!("{} join on {}", join.kind, listed(&join.on, " AND ")),
            Self::Reduce { keys, aggregates, .. } => {
                let aggregates = aggregates.iter().map(|(_, aggregate)| format!(", {aggregate}"));
                format!("Reduce by ({}){}", listed(keys.iter().map(defined), ", "), listed(aggregates, ""))
            }
            Self::Union { .. } => "Union all".to_owned(),
            Self::Except { .. } => "Except all".to_owned(),
            Self::Recursive { recursion, .. } => {
                format!("Recursive union{} {}", if recursion.identity.is_some() { "" } else { " all" }, recursion.name)
            }
            Self::Top { top, .. } if top.barrier.is_some() => "Barrier".to_owned(),
            Self::Top { top, .. } if top.drops_signs => "Drop signs".to_owned(),
            Self::Top { top, .. } => {
                let limit = top.limit.map_or_else(|| "all".to_owned(), |limit| limit.to_string());
                let skipped = if top.offset > 0 { format!(" after {}", top.offset) } else { String::new() };
                format!("Top {limit}{skipped} by {:?} {}", top.ranking, over(&top.partition, &top.order))
            }
            Self::Window { window, .. } => {
                format!("Window {} {}", window.function.name(), over(&window.partition, &window.order))
            }
        }
    }
}

fn over(partition: &[Column], order: &Order) -> String {
    let order = order.iter().map(|(column, way)| format!("{column}{}", if way.descending { " DESC" } else { "" }));
    format!("in each ({}) ordered by ({})", listed(partition, ", "), listed(order, ", "))
}

impl Aggregator {
    pub fn name(&self) -> &str {
        match self {
            Self::Count => "count",
            Self::Sum => "sum",
            Self::Min => "min",
            Self::Max => "max",
            Self::Pick { pick: dataflow::Pick::Commonest, .. } => "mode",
            Self::Pick { .. } => "percentile",
            Self::Other(udaf, _) => udaf.name(),
        }
    }
}

impl WindowFunction {
    pub fn name(&self) -> &str {
        match self {
            Self::Aggregate(aggregator) => aggregator.name(),
            Self::Other(udwf) => udwf.name(),
        }
    }
}

impl fmt::Display for Aggregate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let args = if self.args.is_empty() { "*".to_owned() } else { listed(&self.args, ", ") };
        write!(f, "{}({}{args})", self.function.name(), if self.distinct { "DISTINCT " } else { "" })
    }
}

impl fmt::Display for JoinKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Mark(_) = self { f.write_str("Mark") } else { write!(f, "{self:?}") }
    }
}
