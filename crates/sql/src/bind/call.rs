//! A call of a function, taken apart. Whoever binds one must use or refuse each of its clauses.

use super::{last_name, refuse};
use crate::statement::identifier;
use crate::{Error, Result, SqlState, ast};

pub struct CallClauses<'a> {
    pub name: String,
    pub args: &'a [ast::FunctionArg],
    pub distinct: bool,
    pub order_by: &'a [ast::OrderByExpr],
    pub within_group: &'a [ast::OrderByExpr],
    pub filter: Option<&'a ast::Expr>,
    pub over: Option<&'a ast::WindowType>,
}

impl<'a> CallClauses<'a> {
    pub fn of(call: &'a ast::Function) -> Result<Self> {
        Self::called(function_name(&call.name)?, call)
    }

    /// For a function that has been found, and has this `name`.
    pub fn called(name: String, call: &'a ast::Function) -> Result<Self> {
        let ast::Function { name: _, uses_odbc_syntax, parameters, args, filter, null_treatment, over, within_group } =
            call;
        let is_ordered_set = super::percentile::ORDERED_SET.contains(&name.as_str());
        refuse(&[
            (!within_group.is_empty() && !is_ordered_set, "WITHIN GROUP, other than for a percentile or a mode,"),
            (over.is_some() && is_ordered_set, "a percentile or a mode over a window"),
            (null_treatment.is_some(), "IGNORE NULLS"),
            (*uses_odbc_syntax, "{fn ...}"),
            (*parameters != ast::FunctionArguments::None, "a second list of arguments"),
        ])?;
        let (args, distinct, clauses) = match args {
            ast::FunctionArguments::None => (&[][..], false, &[][..]),
            ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args, clauses }) => {
                (&args[..], *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct), &clauses[..])
            }
            ast::FunctionArguments::Subquery(_) => return Err(Error::unsupported(call)),
        };
        let order_by = match clauses {
            [] => &[][..],
            [ast::FunctionArgumentClause::OrderBy(keys)] => keys,
            _ => return Err(Error::unsupported(call)),
        };
        Ok(Self { name, args, distinct, order_by, within_group, filter: filter.as_deref(), over: over.as_ref() })
    }

    /// The arguments of a function that is no aggregate, and so may have none of an aggregate's clauses.
    pub fn plain_args(&self) -> Result<&'a [ast::FunctionArg]> {
        let Self { name, args, distinct, order_by, within_group: _, filter, over } = self;
        let clauses = [(*distinct, "DISTINCT"), (!order_by.is_empty(), "ORDER BY"), (filter.is_some(), "FILTER")];
        let Some((_, clause)) = clauses.iter().find(|(present, _)| *present) else { return Ok(args) };
        refuse(&[(over.is_some(), &format!("{clause} with the window function {name}()"))])?;
        let message = format!("{clause} specified, but {name} is not an aggregate function");
        Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message))
    }
}

/// The arguments of `expr`, if it is a plain call of the function `name`.
pub fn args_of<'a>(expr: &'a ast::Expr, name: &str) -> Result<Option<&'a [ast::FunctionArg]>> {
    let ast::Expr::Function(call) = expr else { return Ok(None) };
    if last_name(&call.name) != name {
        return Ok(None);
    }
    let call = CallClauses::of(call)?;
    (call.name == name && call.over.is_none()).then(|| call.plain_args()).transpose()
}

/// The name of a function, which may be qualified by `pg_catalog`, or by `public`, where extensions put theirs.
pub fn function_name(name: &ast::ObjectName) -> Result<String> {
    match &name.0[..] {
        [_] => Ok(last_name(name)),
        [schema, _]
            if schema.as_ident().is_some_and(|schema| ["pg_catalog", "public"].contains(&&*identifier(schema))) =>
        {
            Ok(last_name(name))
        }
        [_, _] if name.to_string().eq_ignore_ascii_case("information_schema._pg_expandarray") => Ok(last_name(name)),
        _ => Err(Error::new(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist"))),
    }
}
