//! Names a derived arrangement by its definition.
//!
//! Equal definitions get equal ids in every process and build, whatever their columns are called.
//! That is what lets views share an arrangement, and nodes plan on their own and compare their plans.

use std::fmt::Write;
use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion_common::DataFusionError;
use datafusion_common::ScalarValue;
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_physical_expr::expressions::{Column, Literal};
use repr::ArrangementId;
use trace::ColumnOrder;

use crate::flow::{Expression, Flow, Operator};
use crate::plan::{Plan, PlanError, Recursive, Reducer};

/// Set in every derived arrangement's id, and in no table's.
const DERIVED_BIT: u64 = 1 << 63;

pub(crate) fn of(
    flow: &Flow,
    key_columns: usize,
    reducer: Option<&Reducer>,
    order: Option<&[ColumnOrder]>,
) -> Result<ArrangementId, PlanError> {
    let mut text = format!("{} {key_columns} {reducer:?}", describe_flow(flow)?);
    text.extend(order.map(|order| format!(" {order:?}")));
    Ok(named(&text))
}

/// A step names its working rows before the recursion has a name. `enclosing` tells them from those of recursions around it.
pub(crate) fn of_working_rows(types: &[DataType], enclosing: usize) -> ArrangementId {
    named(&format!("working({types:?} {enclosing})"))
}

pub(crate) fn of_recursion(recursive: &Recursive) -> Result<ArrangementId, PlanError> {
    let Recursive { working, anchor, step, identity, max_depth } = recursive;
    let (anchor, step) = (digest(&describe_flow(anchor)?), digest(&describe_flow(step)?));
    Ok(named(&format!("recursion({working} {anchor} {step} {identity:?} {max_depth})")))
}

/// The copy of an arrangement that spreads no key.
pub(crate) fn of_unspread(id: ArrangementId) -> ArrangementId {
    named(&format!("unspread({id})"))
}

pub(crate) fn is_derived(id: ArrangementId) -> bool {
    id.0 & DERIVED_BIT != 0
}

fn named(text: &str) -> ArrangementId {
    ArrangementId(xxhash_rust::xxh3::xxh3_64(text.as_bytes()) | DERIVED_BIT)
}

/// Tells apart plans whose workers could not run a round together.
pub(crate) fn of_plan(plan: &Plan) -> u64 {
    let arrangements = Vec::from_iter(plan.arrangements().map(|(id, arrangement)| (id, arrangement.may_spread)));
    digest(&format!("{arrangements:?}")) as u64
}

fn describe_flow(flow: &Flow) -> Result<String, PlanError> {
    Ok(match flow.operator() {
        Operator::Get(id) => format!("get({id})"),
        Operator::Join(left, right, _) => format!("join({left} {right})"),
        Operator::Due(id) => format!("due({id})"),
        Operator::Top(id, part, top) => format!("top({id} {part:?} {top:?})"),
        Operator::Constant(rows) => {
            let cells = rows.columns().iter().flat_map(|column| (0..column.len()).map(move |row| (column, row)));
            let cells =
                cells.map(|(column, row)| ScalarValue::try_from_array(column, row).and_then(|cell| literal(&cell)));
            format!("constant({} {:?} {:?})", rows.num_rows(), flow.types(), cells.collect::<Result<Vec<_>, _>>()?)
        }
        Operator::Filter(input, predicate) => {
            format!("filter({} {})", describe_flow(input)?, describe(predicate, input.columns())?)
        }
        Operator::Map(input, expressions) => {
            let expressions = expressions.iter().map(|expression| describe(expression, input.columns()));
            format!("map({} {:?})", describe_flow(input)?, expressions.collect::<Result<Vec<_>, _>>()?)
        }
        Operator::Bucket { input, of, count } => format!("bucket({} {of:?} {count})", describe_flow(input)?),
        Operator::Unnest(input, lists) => format!("unnest({} {lists})", describe_flow(input)?),
        Operator::Negate(input) => format!("negate({})", describe_flow(input)?),
        Operator::Union(inputs) => {
            // Quoting the inputs' texts would double their escapes at each level of unions.
            let inputs = inputs.iter().map(|input| describe_flow(input).map(|text| digest(&text)));
            format!("union({:?})", inputs.collect::<Result<Vec<_>, _>>()?)
        }
    })
}

/// An expression's own text is not enough. It has no types, it prints NULL as it does 'NULL', and `NOT a IS NULL` may
/// be either of two things. So every node is described, after its children: its type, its arity and its text.
fn describe(expression: &Expression, columns: &Schema) -> Result<String, PlanError> {
    let mut text = String::new();
    Arc::clone(expression).transform_up(|node| {
        let nameless: Transformed<Expression> = match node.downcast_ref::<Column>().map(Column::index) {
            Some(index) => Transformed::yes(Arc::new(Column::new(columns.field(index).name(), index))),
            None => Transformed::no(node),
        };
        let node = &nameless.data;
        let own =
            node.downcast_ref::<Literal>().map_or_else(|| Ok(digest(&node.to_string())), |it| literal(it.value()))?;
        let _ = write!(text, "{}/{}/{own:x} ", node.data_type(columns)?, node.children().len());
        Ok(nameless)
    })?;
    Ok(text)
}

/// A digest, since a text's quotes are not escaped when it is printed. Some numbers, such as far dates, print as
/// nothing.
fn literal(value: &ScalarValue) -> Result<u128, DataFusionError> {
    let number = value.data_type().is_primitive().then(|| value.to_array()).transpose()?.map(|array| array.to_data());
    let bytes = number.as_ref().filter(|_| !value.is_null()).map(|number| number.buffers()[0].as_slice());
    Ok(digest(&format!("{value:?} {bytes:?}")))
}

fn digest(text: &str) -> u128 {
    xxhash_rust::xxh3::xxh3_128(text.as_bytes())
}
