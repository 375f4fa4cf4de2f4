//! `SESSION(t, time, gap [, key, ...])`: each row that has a time, with the ends of its session.
//!
//! A session starts at a row that is more than the gap after the one before it with the same keys. So a row's session starts at
//! the latest such time so far, and ends one gap after the last time that has the same start.

use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::logical_expr::{Operator, WindowFrame};
use repr::SqlType;

use super::function::no_function;
use super::scope::{Scope, name_all};
use super::{Binder, Bound};
use crate::kernel::Arithmetic::Add;
use crate::logical_plan::{Aggregator, Direction, Tree, Window, WindowFunction};
use crate::scalar::{Column, Scalar, build};
use crate::types::INTERVAL;
use crate::{Result, ast};

impl Binder<'_> {
    pub(super) fn sessions(
        &mut self,
        rows: Bound,
        time: Scalar,
        gap: &ast::Expr,
        keys: &[&ast::Expr],
    ) -> Result<Bound> {
        let Bound { tree, mut outputs, order: _ } = rows;
        let gap = self.cell(gap).and_then(|gap| self.implicit(gap, &INTERVAL))?;
        self.stride_micros(&gap)?;
        let time_type = time.data_type();
        if !matches!(time_type, SqlType::Timestamp(_)) {
            return Err(no_function("session", &[time, gap]));
        }
        let mut computed = Vec::new();
        let mut partition = Vec::new();
        for key in keys {
            let key = self.within(Scope::of(name_all(None, None, outputs.clone())?), |binder| binder.cell(key))?;
            self.check_equality(&key)?;
            let key = build::sortable(self.decide(key, &SqlType::Text)?);
            partition.push(self.column_for(key, "key", &tree.columns(), &mut computed));
        }
        let time = self.column_for(time, "time", &tree.columns(), &mut computed);
        let tree = tree.map(computed).filter(vec![build::not(build::is_null(time.scalar()))]);

        let [previous, start, last, end] =
            ["previous", "window_start", "last", "window_end"].map(|name| self.ids.column(name, time_type.clone()));
        let so_far = |function, value: Scalar| Window {
            function,
            args: vec![value],
            partition: partition.clone(),
            order: vec![(time.clone(), Direction::ASCENDING)],
            ties: Vec::new(),
            frame: WindowFrame::new(Some(false)),
        };
        let latest = WindowFunction::Aggregate(Aggregator::Max);
        let tree = with_window(tree, &previous, so_far(WindowFunction::Other(lag_udwf()), time.scalar()));
        let follows =
            build::test(time.scalar(), Operator::LtEq, build::arithmetic(previous.scalar(), Add, gap.clone())?);
        let time_if_first = build::case([(follows, build::null(&time_type))], time.scalar());
        let tree = with_window(tree, &start, so_far(latest.clone(), time_if_first));
        let mut of_session =
            Window { order: Vec::new(), frame: WindowFrame::new(None), ..so_far(latest, time.scalar()) };
        of_session.partition.push(start.clone());
        let tree =
            with_window(tree, &last, of_session).map(vec![(end.clone(), build::arithmetic(last.scalar(), Add, gap)?)]);
        outputs.extend([start, end].map(|column| (column.name.to_string(), column)));
        Ok(Bound { tree, outputs, order: Vec::new() })
    }
}

fn with_window(input: Tree, column: &Column, window: Window) -> Tree {
    Tree::Window { input: Box::new(input), column: column.clone(), window: Box::new(window) }
}
