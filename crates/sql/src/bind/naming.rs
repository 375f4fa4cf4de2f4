//! The names of outputs that have no alias. Each part of an expression is looked at once.

use super::last_name;
use crate::statement::identifier;
use crate::{ast, types};

enum Name {
    /// That of a column or a function, which a cast around it keeps.
    Own(String),
    /// That of a type or of `CASE`, which gives way to a cast's.
    Borrowed(String),
    None,
}

/// What PostgreSQL calls an output that has no alias.
pub fn output_name(expr: &ast::Expr) -> String {
    match name_of(expr) {
        Name::Own(name) | Name::Borrowed(name) => name,
        Name::None => "?column?".to_owned(),
    }
}

fn name_of(expr: &ast::Expr) -> Name {
    use ast::Expr;
    let own = |name: &str| Name::Own(name.to_owned());
    match expr {
        Expr::Identifier(name) => Name::Own(identifier(name)),
        Expr::CompoundIdentifier(parts) => Name::Own(parts.last().map(identifier).unwrap_or_default()),
        Expr::Function(function) => Name::Own(last_name(&function.name)),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => name_of(inner),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let mut fields = access_chain
                .iter()
                .filter_map(|part| if let ast::AccessExpr::Dot(field) = part { Some(field) } else { None });
            name_of(fields.next_back().unwrap_or(root))
        }
        Expr::Array(_) => own("array"),
        Expr::Cast { expr, data_type, .. } => name_of(expr).own_or(types::short_name(data_type)),
        Expr::Case { else_result, .. } => else_result.as_deref().map_or(Name::None, name_of).own_or("case".to_owned()),
        Expr::TypedString(typed) => Name::Borrowed(types::short_name(&typed.data_type)),
        Expr::Interval(_) => Name::Borrowed("interval".to_owned()),
        Expr::Subquery(query) => match query.body.as_select().and_then(|select| select.projection.first()) {
            Some(ast::SelectItem::UnnamedExpr(only)) => Name::Own(output_name(only)),
            Some(ast::SelectItem::ExprWithAlias { alias, .. }) => Name::Own(identifier(alias)),
            _ => Name::None,
        },
        Expr::Exists { negated: false, .. } => own("exists"),
        Expr::Extract { .. } => own("extract"),
        Expr::Substring { shorthand, .. } => own(if *shorthand { "substr" } else { "substring" }),
        Expr::AtTimeZone { .. } => own("timezone"),
        Expr::Ceil { .. } => own("ceil"),
        Expr::Floor { .. } => own("floor"),
        Expr::Position { .. } => own("position"),
        Expr::Overlay { .. } => own("overlay"),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => own("ltrim"),
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => own("rtrim"),
        Expr::Trim { .. } => own("btrim"),
        _ => Name::None,
    }
}

impl Name {
    fn own_or(self, borrowed: String) -> Self {
        if let Self::Own(_) = self { self } else { Self::Borrowed(borrowed) }
    }
}
