//! Functions in `FROM`: series, windows of time, and rows with their counts.

use std::ops::ControlFlow;

use datafusion::catalog::TableFunctionArgs;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};
use repr::SqlType;

use super::function::{arguments, no_function};
use super::scope::{Scope, name_all};
use super::{Binder, Bound, RowsCall, Site, refuse};
use crate::kernel::Arithmetic::{Add, Multiply, Subtract};
use crate::logical_plan::{Branch, Direction, JoinKind, Origin, Tree};
use crate::scalar::{Scalar, build};
use crate::types::{self, INTERVAL};
use crate::visit::visit_expressions;
use crate::{Error, Kind, Result, SqlState, ast};

/// The longest series that is written out in a plan. Only a one-off query's integers need not be.
const MAX_SERIES: usize = 20_000;
/// How many windows of `HOP` a row may be in.
const MAX_HOPS: i64 = 64;
/// Where the windows of `TUMBLE` and `HOP` are counted from.
const WINDOW_ORIGIN: &str = "1970-01-01 00:00Z";

impl Binder<'_> {
    pub(super) fn table_function(&mut self, call: RowsCall, args: &[ast::FunctionArg]) -> Result<Bound> {
        let (name, args) = (&call.function.clone(), arguments(args)?);
        match (name.as_str(), &args[..]) {
            ("tumble", &[rows, time, size, ref offset @ ..]) if offset.len() < 2 => self
                .timed_rows(call, rows, time)
                .and_then(|rows| self.windows_of_time(rows, size, size, offset.first().copied())),
            ("hop", &[rows, time, slide, size, ref offset @ ..]) if offset.len() < 2 => self
                .timed_rows(call, rows, time)
                .and_then(|rows| self.windows_of_time(rows, slide, size, offset.first().copied())),
            ("session", &[rows, time, gap, ref keys @ ..]) => {
                self.timed_rows(call, rows, time).and_then(|(rows, time)| self.sessions(rows, time, gap, keys))
            }
            ("negative_rows", [relation]) => self.negative_rows(call, relation),
            ("signed_rows", [relation]) => self.signed_rows(call, relation),
            _ => self.function_of_values(name, &args),
        }
    }

    fn function_of_values(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Bound> {
        let args = args.iter().map(|arg| self.cell(arg)).collect::<Result<Vec<_>>>()?;
        match (name, &args[..]) {
            ("generate_series", [start, stop]) => self.series(start, stop, &build::literal(1)),
            ("generate_series", [start, stop, step]) => self.series(start, stop, step),
            _ => Err(no_function(name, &args)),
        }
    }

    /// A series in a select list, which repeats each row once for each of its values.
    pub(super) fn listed_series(&mut self, args: &[ast::FunctionArg]) -> Result<Scalar> {
        let earlier = self.drawn_constants;
        let series = self.function_of_values("generate_series", &arguments(args)?)?;
        self.refuse_draws(earlier, || true)?;
        let value = series.outputs[0].1.scalar();
        let scope = self.scope();
        let misplaced = scope.windows.is_none() || scope.grouping.is_none() || scope.series.replace(series).is_some();
        refuse(&[(misplaced, "generate_series(), other than in FROM or once in a select list,")])?;
        Ok(value)
    }

    /// Runs `bind` for a choice, which can't make a series for some rows only.
    pub(super) fn without_series<T>(&mut self, choice: &str, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let had_series = self.scope().series.is_some();
        let calls_before = self.scope().sets.calls;
        let bound = bind(self)?;
        refuse(&[(self.scope().sets.calls > calls_before, &format!("a function that returns rows in {choice}"))])?;
        refuse(&[(!had_series && self.scope().series.is_some(), &format!("generate_series() in {choice}"))])?;
        Ok(bound)
    }

    fn column_of(&mut self, data_type: &SqlType, values: Vec<Scalar>) -> Bound {
        let kept = build::boolean(!values.is_empty());
        let values = if values.is_empty() { vec![build::null(data_type)] } else { values };
        let Branch { tree, columns } = self.rows(vec![values]);
        Bound { tree: tree.filter(vec![kept]), outputs: vec![(String::new(), columns[0].clone())], order: Vec::new() }
    }

    fn series(&mut self, start: &Scalar, stop: &Scalar, step: &Scalar) -> Result<Bound> {
        let mut args = vec![start.clone(), stop.clone(), step.clone()];
        let of_times = args.iter().any(|arg| arg.data_type().is_temporal());
        if of_times {
            let is_local = args.iter().any(|arg| arg.data_type() == types::TIMESTAMP)
                && args.iter().all(|arg| arg.data_type() != types::timestamptz());
            let stamp = if is_local { types::TIMESTAMP } else { types::timestamptz() };
            args = args
                .into_iter()
                .zip([&stamp, &stamp, &INTERVAL])
                .map(|(arg, to)| self.implicit(arg, to))
                .collect::<Result<_>>()?;
        } else {
            args.push(build::literal(0));
            args = self.unify("generate_series", args)?;
        }
        let data_type = args[0].data_type();
        let values = args.iter().take(3).map(|arg| self.constant(arg, "generate_series()"));
        let Some(values) = values.collect::<Result<Vec<_>>>()?.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(self.column_of(&data_type, Vec::new()));
        };
        let step = Scalar::Literal(values[2].clone(), args[2].data_type());
        let zero = build::zero(&step.data_type())?;
        let holds = |a: &Scalar, operator, b: &Scalar| {
            Ok::<_, Error>(build::compare(a.clone(), operator, b.clone())? == build::boolean(true))
        };
        if holds(&step, Operator::Eq, &zero)? {
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
        }
        if values.iter().any(ScalarValue::is_null) {
            return Ok(self.column_of(&data_type, Vec::new()));
        }
        let descending = !holds(&step, Operator::Gt, &zero)?;
        let in_order = |rows: Bound| {
            let order = vec![(rows.outputs[0].1.clone(), Direction { descending, nulls_first: false })];
            Bound { order, ..rows }
        };
        if self.session.is_some() && data_type.is_integer() {
            return self.streamed_series(&values, &data_type).map(in_order);
        }
        let within = if descending { Operator::GtEq } else { Operator::LtEq };
        let last = Scalar::Literal(values[1].clone(), data_type.clone());
        let (mut next, mut series) = (Scalar::Literal(values[0].clone(), data_type.clone()), Vec::new());
        while holds(&next, within, &last)? {
            refuse(&[(series.len() == MAX_SERIES, &format!("here, a series of more than {MAX_SERIES} rows"))])?;
            series.push(next.clone());
            next = build::cast(self.calculate(next, Add, step.clone())?, &data_type);
        }
        Ok(in_order(self.column_of(&data_type, series)))
    }

    fn streamed_series(&mut self, values: &[ScalarValue], data_type: &SqlType) -> Result<Bound> {
        let session = self.session.ok_or_else(|| Error::internal("a series is streamed with no session"))?;
        let wide = |value: &ScalarValue| Ok(Expr::Literal(value.cast_to(&SqlType::Int64.arrow())?, None));
        let values = values.iter().map(wide).collect::<Result<Vec<_>>>()?;
        let provider = session.table_functions()["generate_series"]
            .create_table_provider_with_args(TableFunctionArgs::new(&values, session))?;
        let (wide, column) = (self.ids.column("series", SqlType::Int64), self.ids.column("series", data_type.clone()));
        let origin = Origin::Foreign { name: "generate_series()".to_owned(), provider };
        let tree = Tree::Get { origin, columns: vec![wide.clone()] };
        let tree = tree.map(vec![(column.clone(), build::cast(wide.scalar(), data_type))]);
        Ok(Bound { tree, outputs: vec![(String::new(), column)], order: Vec::new() })
    }

    /// The first two arguments of a function that puts rows in windows of time.
    fn timed_rows(&mut self, call: RowsCall, rows: &ast::Expr, time: &ast::Expr) -> Result<(Bound, Scalar)> {
        let rows = match rows {
            ast::Expr::Identifier(name) => self.named(&vec![name.clone()].into(), Site::Windowed(call))?,
            ast::Expr::CompoundIdentifier(parts) => self.named(&parts.clone().into(), Site::Windowed(call))?,
            ast::Expr::Subquery(query) => self.within(Scope::default(), |binder| binder.query(query))?,
            _ => return Err(Error::unsupported(format!("windows of {rows}"))),
        };
        let time = self.within(Scope::of(name_all(None, None, rows.outputs.clone())?), |binder| binder.cell(time))?;
        Ok((rows, if time.data_type() == SqlType::Date { build::cast(time, &types::TIMESTAMP) } else { time }))
    }

    /// RisingWave's `TUMBLE` and `HOP`: each row once for each window that holds its time, with that window's ends.
    fn windows_of_time(
        &mut self,
        (rows, time): (Bound, Scalar),
        slide: &ast::Expr,
        size: &ast::Expr,
        offset: Option<&ast::Expr>,
    ) -> Result<Bound> {
        let Bound { mut tree, mut outputs, order } = rows;
        let (slide, size) = (self.cell(slide)?, self.cell(size)?);
        let (slide, size) = (self.implicit(slide, &INTERVAL)?, self.implicit(size, &INTERVAL)?);
        let (slide_micros, size_micros) = (self.stride_micros(&slide)?, self.stride_micros(&size)?);
        let hops = size_micros / slide_micros;
        refuse(&[(
            size_micros % slide_micros != 0 || hops > MAX_HOPS,
            &format!("a window that is not from 1 to {MAX_HOPS} slides"),
        )])?;
        let origin = match offset {
            Some(offset) => self.cell(offset).and_then(|offset| self.origin_after(WINDOW_ORIGIN, &offset, &time))?,
            None => super::expr::quoted(WINDOW_ORIGIN.to_owned()),
        };
        let bucket = self.bucket(&slide, &time, origin)?;
        let mut start = bucket.clone();
        if let Some(starts) = self.few_starts(&tree, &time, &bucket, size_micros) {
            let starts = self.rows(vec![starts]);
            start = starts.columns[0].scalar();
            let ends =
                [(Operator::GtEq, start.clone()), (Operator::Lt, build::arithmetic(start.clone(), Add, size.clone())?)];
            let holds = ends.map(|(operator, end)| build::test(time.clone(), operator, end));
            tree = tree.join(JoinKind::Inner, starts.tree, holds.into());
        } else if hops > 1 {
            let back = (0..hops).map(|hop| build::arithmetic(slide.clone(), Multiply, build::literal(hop)));
            let back = self.rows(vec![back.collect::<Result<_>>()?]);
            tree = tree.filter(vec![build::not(build::is_null(time.clone()))]).join(
                JoinKind::Inner,
                back.tree,
                Vec::new(),
            );
            start = build::arithmetic(start, Subtract, back.columns[0].scalar())?;
        }
        let mut computed = Vec::new();
        for (name, value) in [("window_start", start.clone()), ("window_end", build::arithmetic(start, Add, size)?)] {
            computed.push((self.ids.column(name, value.data_type()), value));
        }
        outputs.extend(computed.iter().map(|(column, _)| (column.name.to_string(), column.clone())));
        Ok(Bound { tree: self.note_windows(tree.map(computed), &time, &bucket, size_micros), outputs, order })
    }

    /// Each of a relation's rows once, and then its count.
    fn signed_rows(&mut self, call: RowsCall, name: &ast::Expr) -> Result<Bound> {
        let (function, name) = (call.function.clone(), self.cell(name)?);
        let no_name = || Error::new(SqlState::UNDEFINED_FUNCTION, format!("{function}() takes one quoted name"));
        self.relation_quoted(name.as_text().ok_or_else(no_name)?, Site::Signed(call), |binder, relation| {
            refuse(&[(
                matches!(relation.kind, Kind::View | Kind::Index { .. } | Kind::Function),
                &format!("{function}() of a plain view or an index"),
            )])?;
            binder.named.insert(relation.id);
            Ok(binder.get(Origin::Signed(relation.clone()), &relation.signed_schema()))
        })
    }

    fn negative_rows(&mut self, call: RowsCall, name: &ast::Expr) -> Result<Bound> {
        let bound = self.signed_rows(call, name)?;
        let count = bound.columns().pop().ok_or_else(|| Error::internal("signed rows have no count"))?.scalar();
        Ok(Bound { tree: bound.tree.filter(vec![build::test(count, Operator::Lt, build::literal(0_i64))]), ..bound })
    }
}

/// What the rows of a call in `FROM` are called, if it has no alias. Windows have the name of their table.
pub fn name_of_rows(function: &str, args: &[ast::FunctionArg]) -> String {
    let windowed = args.get(..1).filter(|_| ["tumble", "hop", "session"].contains(&function));
    match windowed.and_then(|first| arguments(first).ok()?.pop()) {
        Some(ast::Expr::Identifier(name)) => name.to_string().to_lowercase(),
        Some(ast::Expr::CompoundIdentifier(parts)) if let Some(name) = parts.last() => crate::identifier(name),
        _ => function.to_owned(),
    }
}

/// Whether any of `args` names a column or has a subquery.
pub fn reads_rows(args: &[ast::FunctionArg]) -> bool {
    use ast::Expr::{CompoundIdentifier, Identifier, Subquery};
    let stop_at_one = |part: &ast::Expr| match part {
        Identifier(_) | CompoundIdentifier(_) | Subquery(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    arguments(args).into_iter().flatten().any(|arg| visit_expressions(arg, stop_at_one).is_break())
}
