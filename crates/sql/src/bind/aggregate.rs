//! Aggregates. All but `string_agg`, those that [collect](super::collect) by it, and [percentiles](super::percentile) are said in terms of four: `count`, `sum`, `min` and `max`.
//!
//! `FILTER` makes the argument NULL, which all four pass over. An average is a sum over a count, `bool_and` asks
//! whether anything false was counted, and a variance comes from sums of values and of their squares.

use datafusion::functions_aggregate::string_agg::string_agg_udaf;
use datafusion::logical_expr::Operator;
use repr::{Rounding, SqlType};

use super::call::CallClauses;
use super::collect::{COLLECTING, Collection};
use super::function::{arguments, borrowed, no_function};
use super::numeric::on_numerics;
use super::percentile::{ORDERED_SET, OrderedSet};
use super::select::sort_keys;
use super::{Binder, refuse, syntax};
use crate::kernel::{Arithmetic, FLOAT_PIECES, Kernel, OnNumerics, Spread};
use crate::logical_plan::{Aggregate, Aggregator, Direction, with_used};
use crate::scalar::{Columns, Scalar, build};
use crate::types::{Digits, INTERVAL, MAX_DIGITS};
use crate::{Edition, Error, Result, SqlState, ast};

const SPREADS: [&str; 6] = ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];

pub fn is_aggregate(name: &str) -> bool {
    let plain = ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "any_value", "string_agg"];
    plain.contains(&name) || COLLECTING.contains(&name) || SPREADS.contains(&name) || ORDERED_SET.contains(&name)
}

/// A call of an aggregate, with its arguments bound and its `FILTER` applied to them.
pub struct Call {
    args: Vec<Scalar>,
    distinct: bool,
    order: Vec<(Scalar, Direction)>,
    edition: Edition,
    collection: Option<Collection>,
    ordered_set: Option<OrderedSet>,
}

/// Gives the column that holds an aggregate of the given type.
pub type Compute<'a> = dyn FnMut(Aggregate, SqlType) -> Result<Scalar> + 'a;

impl Binder<'_> {
    /// An aggregate belongs to the innermost query whose columns it uses, and is a constant to any inside that one.
    pub(super) fn aggregate(&mut self, clauses: &CallClauses) -> Result<Scalar> {
        let name = &clauses.name;
        let references = Vec::from_iter(self.scopes.iter().map(|scope| scope.references));
        let earlier = self.scope().subqueries.len();
        let set_aside = (self.scope().grouping.take(), self.scope().windows.take());
        let (mut call, reference) = self.aggregate_of_numbers(clauses)?;
        (self.scope().grouping, self.scope().windows) = set_aside;
        let subqueries = self.scope().subqueries.split_off(earlier);

        // Folding may have dropped a column that was named, and a WITH query brings in some that were not.
        let in_subqueries: Columns = subqueries.iter().flat_map(|each| each.rows.tree.free_columns()).collect();
        let used = with_used(&in_subqueries, call.args.iter().chain(call.order.iter().map(|(key, _)| key)));
        let level = self.scopes.iter().zip(references).rposition(|(scope, before)| {
            scope.references > before || scope.names.iter().any(|name| used.contains(&name.column))
        });
        // In a function's body the first scope has only the arguments, which are constants to it.
        let level = level.filter(|&level| level > 0 || self.arguments.is_none()).unwrap_or(self.scopes.len() - 1);
        let scope = &mut self.scopes[level];
        let misplaced = || Error::new(SqlState::GROUPING_ERROR, format!("the aggregate {name}() is not allowed here"));
        let grouping = scope.grouping.as_mut().ok_or_else(misplaced)?;
        if grouping.aggregates.iter().any(|(column, _)| used.contains(column)) {
            return Err(Error::new(SqlState::GROUPING_ERROR, "aggregate function calls cannot be nested"));
        }
        if call.order.is_empty() {
            call.order = scope.order.iter().map(|(key, direction)| (key.scalar(), *direction)).collect();
        }
        grouping.subqueries.extend(subqueries);
        let result = call.expand(name, &mut |aggregate, data_type| {
            if let Some((column, _)) = grouping.aggregates.iter().find(|(_, known)| *known == aggregate) {
                return Ok(column.scalar());
            }
            let column = self.ids.column(&aggregate.to_string(), data_type);
            grouping.aggregates.push((column.clone(), aggregate));
            Ok(column.scalar())
        })?;
        Ok(match reference {
            Some(own) if result.data_type().item().is_some() => self.convert(result, &own.array()),
            Some(own) => self.convert(result, &own),
            None => result,
        })
    }

    /// A text that is never NULL, and is equal for two rows only if they are not distinct.
    fn spelled_out(&mut self, fields: Vec<Scalar>) -> Result<Scalar> {
        let mut parts = Vec::new();
        for field in fields {
            self.check_equality(&field)?;
            let text = build::cast(build::equatable(self.decide(field, &SqlType::Text)?), &SqlType::Text);
            parts.extend([
                self.call("octet_length", vec![text.clone()])?,
                build::literal(":"),
                text,
                build::literal(","),
            ]);
        }
        self.call("concat", parts)
    }

    /// For a window, which has neither `DISTINCT` nor `WITHIN GROUP`.
    pub(super) fn aggregate_call(&mut self, clauses: &CallClauses) -> Result<Call> {
        Ok(self.aggregate_of_numbers(clauses)?.0)
    }

    /// A call that sorts references and gives them is one of their numbers. Their type then comes with it.
    fn aggregate_of_numbers(&mut self, clauses: &CallClauses) -> Result<(Call, Option<SqlType>)> {
        use ast::{FunctionArg::Unnamed, FunctionArgExpr};
        let CallClauses { ref name, args, distinct, order_by, within_group: _, filter, over: _ } = *clauses;
        let earlier = self.scope().subqueries.len();
        let is_row = matches!(args, [only] if self.is_whole_row(only));
        let becomes_json = std::mem::take(&mut self.whole_rows.are_collected) && is_row;
        let mut ordered_set = None;
        let mut args = match args {
            _ if ORDERED_SET.contains(&name.as_str()) => {
                let (set, value) = self.ordered_set(clauses)?;
                ordered_set = Some(set);
                vec![value]
            }
            [] => return Err(no_function(name, &[])),
            args if becomes_json || name.contains("json") => {
                let decided = |arg| self.value_or_row(arg).and_then(|value| self.decide(value, &SqlType::Text));
                args.iter().map(decided).collect::<Result<_>>()?
            }
            [Unnamed(FunctionArgExpr::Wildcard)] if distinct || !order_by.is_empty() => {
                return Err(syntax("syntax error: * goes with neither DISTINCT nor ORDER BY"));
            }
            [Unnamed(FunctionArgExpr::Wildcard)] if name == "count" => Vec::new(),
            [Unnamed(FunctionArgExpr::Expr(row @ ast::Expr::Tuple(_)))] if name == "count" => {
                vec![self.row(row).and_then(|fields| self.spelled_out(fields))?]
            }
            args => arguments(args)?.into_iter().map(|arg| self.decided(arg)).collect::<Result<_>>()?,
        };
        if distinct {
            args.iter().try_for_each(|arg| self.check_equality(arg))?;
        }
        let mut order = Vec::new();
        for (key, direction) in sort_keys(order_by)? {
            let key = self.decided(key).and_then(|key| self.with_order(key))?;
            order.push((self.as_number(key), direction));
        }
        let sorts_values = distinct && name != "count" || matches!(name.as_str(), "mode" | "percentile_disc");
        let reference =
            args.first().map(Scalar::data_type).filter(|it| sorts_values && matches!(it, SqlType::Reference(_)));
        if reference.is_some() && name.contains("json") {
            let hint = "Write to_json(array_agg(DISTINCT ...)).";
            return Err(
                Error::unsupported(format!("{name}(DISTINCT ...) of a {}", args[0].data_type())).with_hint(hint)
            );
        }
        let reference = reference.filter(|_| !matches!(name.as_str(), "min" | "max"));
        if reference.is_some() {
            args[0] = self.as_number(args[0].clone());
        }
        if let ("min" | "max", [value]) = (name.as_str(), &mut args[..]) {
            // PostgreSQL has these only for an `oid`, which is what they then give.
            if matches!(self.with_order(value.clone())?.data_type(), SqlType::Reference(_)) {
                *value = self.as_number(value.clone());
            }
        }
        if distinct && order.iter().any(|(key, _)| args.iter().all(|arg| self.as_number(arg.clone()) != *key)) {
            let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(Error::new(SqlState::new(b"42P10"), message));
        }
        if distinct {
            // The values come in their own order, ascending unless it says otherwise.
            order.retain(|(key, _)| *key == args[0]);
            order.resize(1, (args[0].clone(), Direction::ASCENDING));
        }
        let mut collection = None;
        if COLLECTING.contains(&name.as_str()) {
            let (how, texts) =
                self.collection(name, args, is_row, order.first().filter(|_| distinct).map(|it| it.1))?;
            (collection, args) = (Some(how), texts);
            if distinct {
                order = vec![(args[0].clone(), Direction::ASCENDING)];
            }
        }
        if let Some(filter) = filter {
            let of_arguments = earlier..self.scope().subqueries.len();
            let filter = self.condition(filter)?;
            args.resize(args.len().max(1), build::literal(1));
            let (value, others) = args.split_at_mut(1);
            let others = others.iter_mut().filter(|arg| arg.can_fail());
            for scalar in value.iter_mut().chain(others).chain(order.iter_mut().map(|(key, _)| key)) {
                *scalar = self.marked(build::only_if(filter.clone(), scalar.clone()), self.text_type(scalar));
                self.scope().subqueries[of_arguments.clone()].iter_mut().for_each(|each| each.note_use(scalar));
            }
        }
        let sortable = |(key, direction)| (if distinct { key } else { build::sortable(key) }, direction);
        let call = Call {
            args,
            distinct,
            order: order.into_iter().map(sortable).collect(),
            edition: self.edition,
            collection,
            ordered_set,
        };
        Ok((call, reference))
    }
}

impl Call {
    /// The call's value, as an expression of the aggregates that it asks `compute` for.
    pub fn expand(self, name: &str, compute: &mut Compute) -> Result<Scalar> {
        let Self { args, distinct, order, edition, collection, ordered_set } = self;
        if let Some(set) = ordered_set {
            return set.expand(name, &args[0], compute);
        }
        if let Some(collection) = collection {
            let texts =
                Self { args, distinct, order, edition, collection: None, ordered_set }.expand("string_agg", compute)?;
            return Ok(collection.of(texts));
        }
        let mut parts = Parts { distinct, compute };
        let has_exact_spread = |own: &SqlType| own.is_exact() && edition > Edition::First || *own == SqlType::Numeric;
        match (name, &args[..]) {
            ("count", []) => parts.of(Aggregator::Count, Vec::new(), SqlType::Int64),
            ("count", [value]) if distinct => parts.count(build::equatable(value.clone())),
            ("count", [value]) => parts.count(value.clone()),
            (_, [real])
                if real.data_type() == SqlType::Float32
                    && (matches!(name, "sum" | "avg") || SPREADS.contains(&name)) =>
            {
                let args = vec![build::cast(real.clone(), &SqlType::Float64)];
                let double = Self { args, distinct, order, edition, collection, ordered_set }.expand(name, compute)?;
                Ok(if name == "sum" { build::cast(double, &SqlType::Float32) } else { double })
            }
            ("sum", [value]) if value.data_type() == SqlType::Numeric => parts.sum_of_numerics(value),
            ("avg", [value]) if value.data_type() == SqlType::Numeric => {
                let count = parts.count(parts.summed(value))?;
                build::arithmetic(parts.sum_of_numerics(value)?, Arithmetic::Divide, count)
            }
            ("sum" | "avg", [value]) if value.data_type() == INTERVAL => {
                refuse(&[(distinct, "DISTINCT with a sum of intervals")])?;
                let sum = parts.sum(&build::packed(value.clone()))?;
                if name == "sum" {
                    Ok(build::unpacked(sum, &INTERVAL))
                } else {
                    Ok(build::kernel(Kernel::MeanInterval, vec![parts.count(value.clone())?, sum], INTERVAL))
                }
            }
            ("sum", [value]) => parts.sum(value),
            ("avg", [value]) => parts.average(value),
            ("min" | "any_value", [value]) => in_order(Aggregator::Min, value, parts.compute),
            ("max", [value]) => in_order(Aggregator::Max, value, parts.compute),
            ("bool_and" | "every" | "bool_or", [value]) if value.data_type() == SqlType::Boolean => {
                parts.distinct = false;
                parts.connect(value, name == "bool_or")
            }
            (_, [value]) if SPREADS.contains(&name) && has_exact_spread(&value.data_type()) => {
                parts.exact_spread(value, !name.ends_with("_pop"), name.starts_with("stddev"))
            }
            (_, [value]) if SPREADS.contains(&name) && value.data_type().is_numeric() => {
                refuse(&[(distinct && value.data_type() == SqlType::Float64, "DISTINCT with a variance of floats")])?;
                let variance = parts.variance(value, !name.ends_with("_pop"))?;
                if name.starts_with("stddev") { borrowed("sqrt", vec![variance]) } else { Ok(variance) }
            }
            ("string_agg", [_, _]) if args.iter().any(|arg| !arg.is_text() && arg.data_type() != SqlType::Citext) => {
                Err(no_function(name, &args))
            }
            ("string_agg", [_, _]) => {
                let (keys, directions): (Vec<_>, _) = order.into_iter().unzip();
                parts.of(Aggregator::Other(string_agg_udaf(), directions), [args, keys].concat(), SqlType::Text)
            }
            _ => Err(no_function(name, &args)),
        }
    }
}

/// An aggregate that chooses a value by SQL's order. DataFusion's extremes of floats depend on where a NaN comes among them, so
/// floats are compared as ordinals.
pub(super) fn in_order(function: Aggregator, value: &Scalar, compute: &mut Compute) -> Result<Scalar> {
    let own = value.data_type();
    if own.is_floating() {
        let chosen = compute(Aggregate::of(function, vec![build::ordinal(value.clone())]), SqlType::Int64)?;
        return Ok(build::of_ordinal(chosen, &own));
    }
    if build::needs_sort_key(&own) {
        let packed = build::packed(value.clone());
        // A mode counts `1.0` and `1.00` together.
        let is_mode = matches!(function, Aggregator::Pick { pick: dataflow::Pick::Commonest, .. });
        let args = [packed.clone()].into_iter().chain(is_mode.then(|| build::sortable(value.clone()))).collect();
        return Ok(build::unpacked(compute(Aggregate::of(function, args), packed.data_type())?, &own));
    }
    compute(Aggregate::of(function, vec![value.clone()]), if own == SqlType::Varchar { SqlType::Text } else { own })
}

struct Parts<'a, 'b> {
    distinct: bool,
    compute: &'a mut Compute<'b>,
}

impl Parts<'_, '_> {
    fn of(&mut self, function: Aggregator, args: Vec<Scalar>, data_type: SqlType) -> Result<Scalar> {
        (self.compute)(Aggregate { function, args, distinct: self.distinct }, data_type)
    }

    fn count(&mut self, value: Scalar) -> Result<Scalar> {
        self.of(Aggregator::Count, vec![value], SqlType::Int64)
    }

    fn sum(&mut self, value: &Scalar) -> Result<Scalar> {
        let value = value.clone();
        let data_type = match value.data_type() {
            SqlType::Int16 | SqlType::Int32 => SqlType::Int64,
            SqlType::Int64 => SqlType::Decimal(MAX_DIGITS, 0),
            SqlType::Decimal(_, scale) => SqlType::Decimal(MAX_DIGITS, scale),
            wide @ (SqlType::Float64 | SqlType::Numeric | SqlType::WideDecimal(..)) => wide,
            _ => return Err(no_function("sum", &[value])),
        };
        self.of(Aggregator::Sum, vec![value], data_type)
    }

    /// With `DISTINCT`, `NUMERIC`s that are equal must be the same.
    fn summed(&self, value: &Scalar) -> Scalar {
        let must_trim = self.distinct && value.data_type() == SqlType::Numeric;
        if must_trim { on_numerics(OnNumerics::TrimScale, vec![value.clone()]) } else { value.clone() }
    }

    /// It has the largest scale among its terms.
    fn sum_of_numerics(&mut self, value: &Scalar) -> Result<Scalar> {
        let sum = self.sum(&self.summed(value))?;
        if !self.distinct {
            return Ok(sum);
        }
        let scale = Aggregate::of(Aggregator::Max, vec![on_numerics(OnNumerics::Scale, vec![value.clone()])]);
        Ok(on_numerics(OnNumerics::Round(Rounding::Nearest), vec![(self.compute)(scale, SqlType::Int32)?, sum]))
    }

    /// An exact average has from 12 to 16 places as there is room, and at least six more than its argument.
    fn average(&mut self, value: &Scalar) -> Result<Scalar> {
        let (sum, count) = (self.sum(value)?, self.count(value.clone())?);
        let (sum, count, data_type) = match Digits::of(&value.data_type()) {
            Some(Digits { whole, scale }) => {
                let result = Digits { whole, scale: MAX_DIGITS.saturating_sub(whole).clamp(12, 16).max(scale + 6) };
                let sum = build::cast(sum, &SqlType::Decimal(MAX_DIGITS, scale as i8));
                (sum, build::cast(count, &SqlType::Decimal(19, 0)), result.data_type())
            }
            None => (sum, build::cast(count, &SqlType::Float64), SqlType::Float64),
        };
        Ok(build::kernel(Kernel::Arithmetic(Arithmetic::Divide), vec![sum, count], data_type))
    }

    /// `bool_or`, which one true value decides, or `bool_and`, which one false value does.
    fn connect(&mut self, value: &Scalar, decisive: bool) -> Result<Scalar> {
        let deciding = if decisive { value.clone() } else { build::not(value.clone()) };
        let found = self.sum(&build::cast(deciding, &SqlType::Int32))?;
        Ok(build::test(found, if decisive { Operator::Gt } else { Operator::LtEq }, build::literal(0_i64)))
    }

    /// A variance as a float.
    fn variance(&mut self, value: &Scalar, sample: bool) -> Result<Scalar> {
        Ok(build::kernel(Kernel::Spread(Spread::Variance { sample }), self.moments(value)?, SqlType::Float64))
    }

    /// The variance of exact numbers, or its `root`.
    fn exact_spread(&mut self, value: &Scalar, sample: bool, root: bool) -> Result<Scalar> {
        let moments = self.moments(&self.summed(value))?;
        let mut args = Vec::from_iter(moments.into_iter().map(|moment| build::cast(moment, &SqlType::Numeric)));
        if self.distinct {
            let zero = build::zero(&SqlType::Numeric)?;
            let mut sides = args.split_off(2).into_iter().map(|side| build::coalesce(side, zero.clone()));
            args.push(sides.try_fold(zero.clone(), |sum, side| build::arithmetic(sum, Arithmetic::Add, side))?);
        }
        let are_enough = build::compare(args[0].clone(), Operator::Gt, build::literal(i32::from(sample)))?;
        args[0] = build::only_if(are_enough, args[0].clone());
        Ok(on_numerics(OnNumerics::Variance { sample, root }, args))
    }

    /// The count of the values, their sum, and sums that add up to that of their squares.
    fn moments(&mut self, value: &Scalar) -> Result<Vec<Scalar>> {
        let part =
            |spread, value: &Scalar, data_type| build::kernel(Kernel::Spread(spread), vec![value.clone()], data_type);
        let summed = match Digits::of(&value.data_type()) {
            Some(digits) => {
                let exact = build::cast(value.clone(), &digits.data_type());
                let square = part(Spread::Square, &exact, SqlType::WideDecimal(76, 2 * digits.scale as i8));
                vec![exact, square]
            }
            None if value.data_type() == SqlType::Numeric => {
                vec![value.clone(), build::arithmetic(value.clone(), Arithmetic::Multiply, value.clone())?]
            }
            None => (0..FLOAT_PIECES).map(|piece| part(Spread::Piece(piece), value, SqlType::Float64)).collect(),
        };
        let mut args = vec![self.count(summed[0].clone())?];
        for each in &summed {
            args.push(self.sum(each)?);
        }
        if self.distinct {
            // A value and its opposite have one square, so the sides of zero are summed apart.
            let below = build::compare(value.clone(), Operator::Lt, build::literal(0))?;
            args.truncate(2);
            for side in [below.clone(), build::not(below)] {
                args.push(self.sum(&build::only_if(side, summed[1].clone()))?);
            }
        }
        Ok(args)
    }
}
