//! Finds the entry of the table of functions that fits a call, and converts the arguments for it.

use arrow::datatypes::DataType;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::Binder;
use super::function::arguments;
use super::reference::{as_array, vector_in};
use crate::functions::{Builtin, Invocation, Type};
use crate::scalar::{Op, Scalar, build};
use crate::version_gate::Rule;
use crate::{Result, ast, types};

impl Binder<'_> {
    /// The arguments of a call of `function`, or of another with its name.
    pub(super) fn builtin_arguments(&mut self, function: &Builtin, args: &[ast::FunctionArg]) -> Result<Vec<Scalar>> {
        match function.takes {
            [Type::AsJson] => args.iter().map(|arg| self.value_or_row(arg)).collect(),
            _ => arguments(args)?.into_iter().map(|arg| self.expr(arg)).collect(),
        }
    }

    /// Binds the call if the table has a function of one value that fits.
    pub(super) fn builtin(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        Ok(self.builtin_column(name, args, 0)?.map(|(call, _)| call))
    }

    /// Adds the flag `i` to a search for rows in a `CITEXT`. Beside a `TEXT`, that is a `TEXT` too.
    fn with_case_ignored(&mut self, name: &str, mut args: Vec<Scalar>) -> Result<Vec<Scalar>> {
        let ("regexp_matches" | "regexp_split_to_table", [text, pattern, ..]) = (name, &args[..]) else {
            return Ok(args);
        };
        use SqlType::{Citext, Unknown};
        if matches!((text.data_type(), pattern.data_type()), (Citext, Citext | Unknown) | (Unknown, Citext))
            && self.gate.has(Rule::SearchesIgnoreCitextsCase)
        {
            match args.get_mut(2) {
                None => args.push(build::literal("i")),
                Some(flags) => {
                    let both = vec![build::literal("i"), self.implicit(flags.clone(), &SqlType::Text)?];
                    *flags = build::call(Op::Infix(Operator::StringConcat), both, SqlType::Text);
                }
            }
        }
        Ok(args)
    }

    /// The call, and the type of that `column` of its function. One that returns rows gives a list of such values.
    pub(super) fn builtin_column(
        &mut self,
        name: &str,
        args: &[Scalar],
        column: usize,
    ) -> Result<Option<(Scalar, SqlType)>> {
        let functions = Builtin::named(name);
        if !functions.iter().any(|function| function.has_kernel()) {
            return Ok(None);
        }
        let takes_vector = functions.iter().any(|function| function.takes.contains(&Type::Is(&SqlType::Vector)));
        args.first().filter(|_| takes_vector).map_or(Ok(()), |array| self.check_positions(array))?;
        let prepared =
            |arg: &Scalar| vector_in(arg).filter(|_| takes_vector).cloned().unwrap_or_else(|| as_array(arg.clone()));
        let args = &self.with_case_ignored(name, args.iter().map(prepared).collect())?;
        let with_kernels = functions.iter().filter(|function| function.has_kernel());
        let mut fitting = with_kernels.filter_map(|&function| Some((function, item_type(function, args)?)));
        let Some((function, item)) = fitting.find(|(function, _)| self.gate.has(function.since)) else {
            return Ok(None);
        };
        self.check_search(name, args, &item)?;
        let resolved = |declared: Type| match declared {
            Type::Is(data_type) => Some(data_type.clone()),
            Type::ArrayOf(item) => Some(item.clone().array()),
            Type::Item => Some(item.clone()),
            Type::Array | Type::ShownArray => Some(item.clone().array()),
            Type::AsJson | Type::Any => None,
        };
        let convert = |(index, arg): (usize, &Scalar)| match resolved(function.parameter(index)) {
            Some(to) => self.decide(arg.clone(), &to).map(|arg| self.convert(arg.unmarked().clone(), &to)),
            None => self.decide(arg.clone(), &SqlType::Text),
        };
        let args = args.iter().enumerate().map(convert).collect::<Result<Vec<_>>>()?;
        let types = Vec::from_iter(args.iter().map(|arg| arg.data_type().or_plain_text()));
        let shows = function.takes.iter().any(|parameter| matches!(parameter, Type::AsJson | Type::ShownArray));
        let steps_through_instants = function.returns_rows()
            && resolved(function.gives) == Some(types::timestamptz())
            && function.gives != Type::Item;
        let zone = (shows || steps_through_instants).then(|| self.zone_for(types.iter().cloned())).flatten();
        let is_last = column + 1 >= function.columns.len();
        let result = resolved(function.gives).filter(|_| is_last).unwrap_or(SqlType::Text);
        let call = Op::Builtin(Invocation { function, types, zone, column }.into());
        let list = SqlType::Foreign(DataType::new_list(result.arrow(), true));
        Ok(Some((build::call(call, args, if function.returns_rows() { list } else { result.clone() }), result)))
    }
}

/// What [`Type::Item`] stands for in a call, if the arguments fit `function`.
fn item_type(function: &Builtin, args: &[Scalar]) -> Option<SqlType> {
    let mut item = Some(SqlType::Unknown).filter(|_| function.takes_so_many(args.len()))?;
    let has_array = args.iter().any(|arg| arg.data_type().item().is_some());
    if function.is_operator() && function.takes.contains(&Type::Array) && !has_array {
        return None;
    }
    // As in PostgreSQL, a series of dates is one of instants.
    if function.returns_rows()
        && function.gives == Type::Is(&types::TIMESTAMP)
        && args.iter().all(|arg| arg.data_type() != types::TIMESTAMP)
    {
        return None;
    }
    for (index, arg) in args.iter().enumerate() {
        let own = arg.data_type();
        let widens_to = |to: &SqlType| (types::common(&own, to)? == *to).then_some(());
        match function.parameter(index) {
            _ if own == SqlType::Unknown => {}
            Type::Is(to) => widens_to(to)?,
            Type::ArrayOf(to) => widens_to(&to.clone().array())?,
            Type::Item => item = types::common_item(&item, own.item().is_none().then_some(&own)?)?,
            Type::Array | Type::ShownArray => item = types::common_item(&item, own.item()?)?,
            Type::AsJson | Type::Any => {}
        }
    }
    Some(match item {
        SqlType::Unknown => SqlType::Text,
        // A quoted number keeps the digits that it is written with.
        SqlType::Decimal(..) if args.iter().any(Scalar::is_open_text) => SqlType::Numeric,
        SqlType::Char if function.returns_rows() => SqlType::Char,
        own => own.or_plain_text(),
    })
}
