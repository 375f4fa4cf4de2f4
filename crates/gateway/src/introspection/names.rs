//! `regclass` and `regtype`, which are numbers that are shown as names.
//!
//! Here they are plain numbers. Where one goes to the client or becomes a text, its name is put in its place.

use sql::Result;
use sql::ast::{self, BinaryOperator, Expr, Ident, Query, SelectItem, SetExpr};

use super::rewrite::{column_name, fill, flow, function_name, is_name, type_name};

pub fn shown(query: &Query) -> Result<Query> {
    let mut query = query.clone();
    show_outputs(&mut query.body)?;
    let outcome = ast::visit_expressions_mut(&mut query, |expression| {
        flow(match expression {
            Expr::Cast { expr, data_type, .. } if is_text(data_type) => show(expr),
            Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => show(left).and_then(|()| show(right)),
            _ if function_name(expression).is_some_and(|name| ["concat", "concat_ws", "format"].contains(&&*name)) => {
                arguments(expression).into_iter().try_for_each(show)
            }
            _ => Ok(()),
        })
    });
    outcome.break_value().map_or(Ok(query), Err)
}

fn show_outputs(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::SetOperation { left, right, .. } => show_outputs(left).and_then(|()| show_outputs(right)),
        SetExpr::Query(query) => show_outputs(&mut query.body),
        SetExpr::Select(select) => select.projection.iter_mut().try_for_each(|item| {
            // It keeps the name that it had.
            if let SelectItem::UnnamedExpr(expr) = item
                && namer(without_casts_to_text(expr)).is_some()
            {
                let alias = Ident::with_quote('"', column_name(expr));
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
            match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => show(expr),
                _ => Ok(()),
            }
        }),
        _ => Ok(()),
    }
}

fn show(value: &mut Expr) -> Result<()> {
    if let Some(template) = namer(value) {
        *value = fill(template, &[value])?;
    } else if let Expr::Subquery(query) = value {
        show_outputs(&mut query.body)?;
    }
    Ok(())
}

/// The call that gives the name of `value`, if that is the number of a relation or of a type.
fn namer(value: &Expr) -> Option<&'static str> {
    let kind = match value {
        Expr::Nested(inner) => return namer(inner),
        Expr::Cast { expr, data_type, .. } if is_name(expr) => type_name(data_type),
        Expr::Case { conditions, else_result, .. } => {
            return conditions.iter().map(|arm| &arm.result).chain(else_result.as_deref()).find_map(namer);
        }
        Expr::Function(call) if function_name(value)? == "coalesce" => {
            let ast::FunctionArguments::List(list) = &call.args else { return None };
            return list.args.iter().find_map(|argument| match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => namer(argument),
                _ => None,
            });
        }
        _ => function_name(value)?.strip_prefix("to_")?.to_owned(),
    };
    match &*kind {
        "regclass" => Some("regclass_name($1)"),
        "regtype" => Some("format_type($1, -1)"),
        _ => None,
    }
}

fn is_text(data_type: &ast::DataType) -> bool {
    ["text", "name", "varchar", "character varying"].iter().any(|text| type_name(data_type).starts_with(text))
}

fn without_casts_to_text(value: &Expr) -> &Expr {
    match value {
        Expr::Cast { expr, data_type, .. } if is_text(data_type) => without_casts_to_text(expr),
        _ => value,
    }
}

fn arguments(call: &mut Expr) -> Vec<&mut Expr> {
    let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = call else {
        return Vec::new();
    };
    let positional = list.args.iter_mut().filter_map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    });
    positional.collect()
}
