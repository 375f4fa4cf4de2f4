//! The names of outputs that have no alias.

use super::last_name;
use crate::statement::identifier;
use crate::{ast, types};

const UNNAMED: &str = "?column?";

/// What PostgreSQL calls an output that has no alias.
pub fn output_name(expr: &ast::Expr) -> String {
    use ast::Expr;
    match expr {
        Expr::Identifier(name) => identifier(name),
        Expr::CompoundIdentifier(parts) => parts.last().map(identifier).unwrap_or_default(),
        Expr::Function(function) => last_name(&function.name),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => output_name(inner),
        Expr::Cast { expr, data_type, .. } if is_named_by_default(expr) => types::short_name(data_type),
        Expr::Cast { expr, .. } | Expr::CompoundFieldAccess { root: expr, .. } => output_name(expr),
        Expr::TypedString(typed) => types::short_name(&typed.data_type),
        Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
            Some(ast::SelectItem::UnnamedExpr(only)) => output_name(only),
            Some(ast::SelectItem::ExprWithAlias { alias, .. }) => identifier(alias),
            _ => UNNAMED.to_owned(),
        },
        Expr::Case { else_result: Some(last), .. } if !is_named_by_default(last) => output_name(last),
        Expr::Case { .. } => "case".to_owned(),
        Expr::Exists { negated: false, .. } => "exists".to_owned(),
        Expr::Extract { .. } => "extract".to_owned(),
        Expr::Substring { shorthand, .. } => if *shorthand { "substr" } else { "substring" }.to_owned(),
        Expr::AtTimeZone { .. } => "timezone".to_owned(),
        Expr::Interval(_) => "interval".to_owned(),
        Expr::Ceil { .. } => "ceil".to_owned(),
        Expr::Floor { .. } => "floor".to_owned(),
        Expr::Position { .. } => "position".to_owned(),
        Expr::Overlay { .. } => "overlay".to_owned(),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim".to_owned(),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim".to_owned(),
        Expr::Trim { .. } => "btrim".to_owned(),
        _ => UNNAMED.to_owned(),
    }
}

/// Whether a cast around `expr` names the output in its place.
fn is_named_by_default(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } => is_named_by_default(inner),
        ast::Expr::Case { else_result, .. } => else_result.as_deref().is_none_or(is_named_by_default),
        ast::Expr::TypedString(_) | ast::Expr::Interval(_) => true,
        _ => output_name(expr) == UNNAMED,
    }
}
