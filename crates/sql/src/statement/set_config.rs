//! `SELECT set_config('name', 'value', false)`, which is how dumps and drivers spell `SET`.

use super::identifier;
use crate::ast;

pub struct SetConfig {
    pub name: String,
    /// `None` resets it.
    pub value: Option<String>,
    pub is_local: bool,
}

impl SetConfig {
    /// `None` unless `query` is only calls whose arguments are literals.
    pub fn all_in(query: &ast::Query) -> Option<Vec<Self>> {
        let ast::SetExpr::Select(select) = &*query.body else { return None };
        let calls = select.projection.iter().map(Self::of).collect::<Option<Vec<_>>>()?;
        let items = Vec::from_iter(select.projection.iter().map(ToString::to_string));
        (query.to_string() == format!("SELECT {}", items.join(", "))).then_some(calls)
    }

    fn of(item: &ast::SelectItem) -> Option<Self> {
        let ast::SelectItem::UnnamedExpr(ast::Expr::Function(call)) = item else { return None };
        let ast::FunctionArguments::List(list) = &call.args else { return None };
        call.name.0.last()?.as_ident().filter(|name| identifier(name) == "set_config")?;
        let literal = |arg: &ast::FunctionArg| match arg {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ast::Expr::Value(literal))) => {
                Some(literal.value.clone())
            }
            _ => None,
        };
        let [name, value, ast::Value::Boolean(is_local)] =
            &list.args.iter().map(literal).collect::<Option<Vec<_>>>()?[..]
        else {
            return None;
        };
        let value = if *value == ast::Value::Null { None } else { Some(value.clone().into_string()?) };
        Some(Self { name: name.clone().into_string()?, value, is_local: *is_local })
    }
}
