//! Window functions. Ranks become a [`Top`] with no limit yet, which a filter on the rank gives it later.

use dataflow::Ranking;
use datafusion::common::ScalarValue;
use datafusion::functions_window::all_default_window_functions;
use datafusion::logical_expr::WindowFrame;
use datafusion::logical_expr::function::WindowUDFFieldArgs;
use repr::SqlType;

use super::aggregate::is_aggregate;
use super::call::CallClauses;
use super::function::{arguments, no_function};
use super::select::sort_keys;
use super::{Binder, refuse};
use crate::logical_plan::{Aggregator, Direction, Order, Top, Tree, Window, WindowFunction};
use crate::scalar::{Column, Evaluator, Scalar, build};
use crate::statement::identifier;
use crate::{Error, Result, SqlState, ast};

/// A window function whose column expressions use, and which is not computed yet.
pub struct Windowed {
    pub column: Column,
    computation: Computation,
    args: Vec<Scalar>,
    over: Over,
}

enum Computation {
    Rank(Ranking),
    Function(WindowFunction),
}

#[derive(Clone)]
struct Over {
    partition: Vec<Scalar>,
    order: Vec<(Scalar, Direction)>,
    frame: WindowFrame,
}

impl Over {
    fn sorts_like(&self, other: &Self) -> bool {
        self.partition == other.partition && self.order == other.order
    }
}

impl Windowed {
    fn depends_on_ties(&self) -> bool {
        match &self.computation {
            Computation::Rank(ranking) => *ranking == Ranking::RowNumber,
            Computation::Function(function) => function.depends_on_ties(&self.over.frame),
        }
    }

    pub fn scalars_mut(&mut self) -> impl Iterator<Item = &mut Scalar> {
        self.args.iter_mut().chain(&mut self.over.partition).chain(self.over.order.iter_mut().map(|(key, _)| key))
    }
}

impl Binder<'_> {
    pub(super) fn window(&mut self, call: &CallClauses, over: &ast::WindowType) -> Result<Scalar> {
        let name = call.name.as_str();
        let Some(mut windows) = self.scope().windows.take() else {
            return Err(Error::new(
                SqlState::new(b"42P20"),
                format!("the window function {name}() is not allowed here"),
            ));
        };
        let over = self.over(over)?;
        let mut add = |binder: &mut Self, computation, args: Vec<Scalar>, data_type| {
            let column = binder.ids.column(name, data_type);
            windows.push(Windowed { column: column.clone(), computation, args, over: over.clone() });
            column.scalar()
        };
        let result = match name {
            "row_number" | "rank" | "dense_rank" if !call.plain_args()?.is_empty() => {
                return Err(Error::unsupported(format!("{name}() with arguments")));
            }
            "row_number" => add(self, Computation::Rank(Ranking::RowNumber), Vec::new(), SqlType::Int64),
            "rank" => add(self, Computation::Rank(Ranking::Rank), Vec::new(), SqlType::Int64),
            "dense_rank" => add(self, Computation::Rank(Ranking::DenseRank), Vec::new(), SqlType::Int64),
            _ if is_aggregate(name) => self.aggregate_call(call)?.expand(name, &mut |aggregate, data_type| {
                let other = matches!(aggregate.function, Aggregator::Other(..));
                refuse(&[(aggregate.distinct, "DISTINCT in a window"), (other, &format!("{name}() over a window"))])?;
                let computation = Computation::Function(WindowFunction::Aggregate(aggregate.function));
                Ok(add(self, computation, aggregate.args, data_type))
            })?,
            _ => {
                let (function, mut args, data_type) = self.window_function(name, call.plain_args()?)?;
                let result = if name == "ntile" { SqlType::Int32 } else { data_type.clone() };
                // DataFusion takes only a constant as the default.
                let default =
                    (args.len() == 3).then(|| args.pop_if(|default| default.as_literal().is_none())).flatten();
                let otherwise = default.map(|default| {
                    let args = vec![build::boolean(true), args[1].clone()];
                    let has_row = add(self, Computation::Function(function.clone()), args, SqlType::Boolean);
                    (build::is_null(has_row), default)
                });
                let value = build::cast(add(self, Computation::Function(function), args, data_type), &result);
                if otherwise.is_some() { build::case(otherwise, value) } else { value }
            }
        };
        self.scope().windows = Some(windows);
        Ok(result)
    }

    /// `lag`, `ntile` and the like, whose second arguments are whole numbers and whose third are like their first.
    fn window_function(
        &mut self,
        name: &str,
        args: &[ast::FunctionArg],
    ) -> Result<(WindowFunction, Vec<Scalar>, SqlType)> {
        let mut args = arguments(args)?.into_iter().map(|arg| self.expr(arg)).collect::<Result<Vec<_>>>()?;
        match &mut args[..] {
            [value, _, otherwise] => {
                let both = self.unify(name, vec![value.clone(), otherwise.clone()])?;
                (*value, *otherwise) = (both[0].clone(), both[1].clone());
            }
            [count] if name == "ntile" => {
                *count = self.decide(count.clone(), &SqlType::Int32)?;
                match build::cast(count.clone(), &SqlType::Int64).as_literal() {
                    Some(ScalarValue::Int64(None)) => return Err(Error::unsupported("ntile() of NULL")),
                    Some(ScalarValue::Int64(Some(..=0))) => {
                        return Err(Error::new(SqlState::new(b"22014"), "argument of ntile must be greater than zero"));
                    }
                    _ => {}
                }
            }
            [value, ..] => *value = self.decide(value.clone(), &SqlType::Text)?,
            [] => {}
        }
        if let Some(offset) = args.get_mut(1) {
            *offset = self.implicit(offset.clone(), &SqlType::Int64)?;
            // PostgreSQL's offset is an INTEGER. DataFusion would overflow on a much larger one.
            offset.as_literal().map(|offset| Evaluator::cast(offset, &SqlType::Int32)).transpose()?;
            match offset.as_literal() {
                Some(ScalarValue::Int64(None)) => return Err(Error::unsupported(format!("{name}() at NULL"))),
                Some(ScalarValue::Int64(Some(..=0))) if name == "nth_value" => {
                    return Err(Error::new(SqlState::new(b"22016"), "argument of nth_value must be greater than zero"));
                }
                _ => {}
            }
        }
        let constant = args.get(usize::from(name != "ntile")).is_none_or(|arg| arg.columns().is_empty());
        refuse(&[(!constant, &format!("{name}() with an offset or a count that is not constant"))])?;
        let udwf = all_default_window_functions().into_iter().find(|udwf| udwf.name() == name);
        let udwf = udwf.ok_or_else(|| no_function(name, &args))?;
        let fields: Vec<_> = args.iter().map(|arg| arg.data_type().field("").into()).collect();
        datafusion::logical_expr::type_coercion::functions::fields_with_udf(&fields, udwf.as_ref())?;
        let data_type = match args.first() {
            Some(value) if name != "ntile" => value.data_type(),
            _ => SqlType::of(udwf.field(WindowUDFFieldArgs::new(&fields, name))?.data_type()),
        };
        Ok((WindowFunction::Other(udwf), args, data_type))
    }

    fn over(&mut self, over: &ast::WindowType) -> Result<Over> {
        let ast::WindowSpec { window_name, mut partition_by, mut order_by, window_frame } = match over {
            ast::WindowType::WindowSpec(spec) => spec.clone(),
            ast::WindowType::NamedWindow(name) => self.named_window(name)?,
        };
        if let Some(name) = &window_name {
            let base = self.named_window(name)?;
            let sorts_twice = !order_by.is_empty() && !base.order_by.is_empty();
            if !partition_by.is_empty() || sorts_twice || base.window_frame.is_some() {
                let message = format!("cannot override the partition, the order or the frame of window \"{name}\"");
                return Err(Error::new(SqlState::new(b"42P20"), message));
            }
            partition_by = base.partition_by;
            order_by.extend(base.order_by);
        }
        let partition = partition_by.iter().map(|key| {
            let key = self.decided(key)?;
            self.check_equality(&key).map(|()| build::sortable(key))
        });
        let partition = partition.collect::<Result<_>>()?;
        let bind = |(key, direction)| {
            let key = self.decided(key).and_then(|key| self.with_order(key))?;
            Ok((self.as_number(key), direction))
        };
        let mut order = sort_keys(&order_by)?.into_iter().map(bind).collect::<Result<Vec<_>>>()?;
        let frame = self.frame(window_frame.as_ref(), &mut order)?;
        Ok(Over { partition, order, frame })
    }

    /// Binds the whole `WINDOW` clause. One that no function uses may still be wrong, or hold an aggregate.
    pub(super) fn bind_named_windows(&mut self) -> Result<()> {
        let set_aside = (self.scope().windows.take(), std::mem::take(&mut self.scope().subqueries));
        for ast::NamedWindowDefinition(_, window) in self.scope().named_windows.clone() {
            match window {
                ast::NamedWindowExpr::WindowSpec(spec) => self.over(&ast::WindowType::WindowSpec(spec))?,
                ast::NamedWindowExpr::NamedWindow(_) => return Err(Error::unsupported("a WINDOW without parentheses")),
            };
        }
        (self.scope().windows, self.scope().subqueries) = set_aside;
        Ok(())
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<ast::WindowSpec> {
        match self.scope().named_windows.iter().find(|window| identifier(&window.0) == identifier(name)) {
            Some(ast::NamedWindowDefinition(_, ast::NamedWindowExpr::WindowSpec(spec)))
                if spec.window_name.is_none() =>
            {
                Ok(spec.clone())
            }
            Some(_) => Err(Error::unsupported("a WINDOW that is defined by another")),
            None => Err(Error::new(SqlState::new(b"42704"), format!("window \"{name}\" does not exist"))),
        }
    }

    /// A window that has no order of its own takes the rows in their `given_order`.
    ///
    /// Functions whose windows sort alike must see tied rows in one order, though each sorts them anew. So the rows are
    /// numbered once, and those functions break ties by that number.
    pub(super) fn add_windows(&mut self, mut tree: Tree, mut windows: Vec<Windowed>, given_order: &Order) -> Tree {
        // A view computes windows together if they follow one another and have the same columns as keys.
        let overs = Vec::from_iter(windows.iter().map(|window| window.over.clone()));
        windows.sort_by_cached_key(|window| overs.iter().rposition(|over| over.sorts_like(&window.over)));
        let mut keys = Vec::new();
        let mut numbers: Vec<(Over, Column)> = Vec::new();
        let mut windows = windows.into_iter();
        while let Some(window) = windows.next() {
            let by = |number: &Column| vec![(number.clone(), Direction::ASCENDING)];
            let is_peer = |later: &Windowed| later.depends_on_ties() && later.over.sorts_like(&window.over);
            let mut ties = if window.over.order.is_empty() { given_order.clone() } else { Vec::new() };
            if let Some((_, number)) = numbers.iter().find(|(over, _)| over.sorts_like(&window.over)) {
                ties = by(number);
            } else if window.depends_on_ties() && windows.as_slice().iter().any(is_peer) {
                let mut number = window.column.clone();
                if let Computation::Function(_) = window.computation {
                    number = self.ids.column("row_number", SqlType::Int64);
                    let computation = Computation::Rank(Ranking::RowNumber);
                    let over = window.over.clone();
                    let numbering = Windowed { column: number.clone(), computation, args: Vec::new(), over };
                    tree = self.add_window(tree, numbering, ties, &mut keys);
                    ties = by(&number);
                }
                numbers.push((window.over.clone(), number));
            }
            tree = self.add_window(tree, window, ties, &mut keys);
        }
        tree
    }

    /// `keys` are those that earlier windows have computed.
    fn add_window(&mut self, tree: Tree, window: Windowed, ties: Order, keys: &mut Vec<(Column, Scalar)>) -> Tree {
        let Windowed { column, computation, args, over } = window;
        let available = tree.columns();
        let earlier_keys = keys.len();
        let mut column_for = |key: Scalar| self.column_for(key.clone(), &key.to_string(), &available, keys);
        let partition = over.partition.into_iter().map(&mut column_for).collect();
        let mut order: Order = over.order.into_iter().map(|(key, direction)| (column_for(key), direction)).collect();
        let input = Box::new(tree.map(keys[earlier_keys..].to_vec()));
        match computation {
            Computation::Rank(ranking) => {
                order.extend(ties.into_iter().filter(|_| ranking == Ranking::RowNumber));
                let top = Top { partition, order, ranking, rank: Some(column), ..Top::numbered(&mut self.ids) };
                Tree::Top { input, top }
            }
            Computation::Function(function) => {
                let mut window = Box::new(Window { function, args, partition, order, ties, frame: over.frame });
                if !window.depends_on_ties() {
                    window.ties.clear();
                }
                Tree::Window { input, column, window }
            }
        }
    }
}

/// Refuses a `WINDOW` clause that defines a name twice.
pub fn check_names(windows: &[ast::NamedWindowDefinition]) -> Result<()> {
    let mut names = std::collections::BTreeSet::new();
    match windows.iter().map(|window| &window.0).find(|name| !names.insert(identifier(name))) {
        Some(name) => Err(Error::new(SqlState::new(b"42P20"), format!("window \"{name}\" is already defined"))),
        None => Ok(()),
    }
}
