//! The constraints of tables and domains, as `pg_constraint` has them.

use std::ops::ControlFlow;

use sql::visit::visit_expressions;
use sql::{Body, Catalog, ConstraintKind, Relation, SearchPath, WrittenName, ast, spelled};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{IsOptional, Parser};

use super::Context;
use super::tables::{oid, oid_of};

/// A primary key has the number of its index. The others count from here.
const FIRST_OID: i32 = 5 << 28;

#[derive(Default)]
pub struct Listed<'a> {
    pub oid: i32,
    pub name: &'a str,
    pub schema: &'a str,
    pub kind: &'static str,
    /// One of these two is 0.
    pub table: i32,
    pub domain: i32,
    /// Columns count from 1.
    pub columns: Vec<usize>,
    pub is_enforced: bool,
    pub definition: String,
    pub target: Option<Target>,
}

/// What a foreign key refers to.
pub struct Target {
    /// It is 0 if there is no such table, which nothing prevents.
    pub table: i32,
    pub columns: Vec<usize>,
    pub on_update: &'static str,
    pub on_delete: &'static str,
}

/// Each with its number and its table.
pub fn of_tables(catalog: &Catalog) -> impl Iterator<Item = (i32, &Relation, &sql::Constraint)> {
    let all = catalog.relations().flat_map(|table| table.constraints().iter().map(move |it| (&**table, it)));
    (FIRST_OID..).zip(all).map(|(number, (table, constraint))| {
        (if constraint.kind == ConstraintKind::PrimaryKey { oid(table) + 1 } else { number }, table, constraint)
    })
}

pub fn all(context: &Context) -> Vec<Listed<'_>> {
    let catalog = &context.catalog;
    let mut all =
        Vec::from_iter(of_tables(catalog).map(|(oid, table, it)| Listed { oid, ..listed(context, table, it) }));
    for object in catalog.objects() {
        let Body::Domain(domain) = &object.body else { continue };
        all.extend(domain.checks.iter().map(|(name, condition)| Listed {
            name,
            schema: &object.name.schema,
            kind: "c",
            domain: oid_of(object.id),
            is_enforced: true,
            definition: format!("CHECK ({condition})"),
            ..Listed::default()
        }));
    }
    for (number, constraint) in (FIRST_OID..).zip(&mut all).filter(|(_, it)| it.domain != 0) {
        constraint.oid = number;
    }
    all
}

fn listed<'a>(context: &Context, table: &'a Relation, constraint: &'a sql::Constraint) -> Listed<'a> {
    let mut listed = Listed {
        name: &constraint.name,
        schema: &table.qualified.schema,
        table: oid(table),
        columns: numbers(table, &constraint.columns),
        definition: constraint.sql(),
        ..Listed::default()
    };
    (listed.kind, listed.is_enforced) = match &constraint.kind {
        ConstraintKind::PrimaryKey => ("p", true),
        ConstraintKind::Unique => ("u", false),
        ConstraintKind::Exclude(_) => ("x", false),
        ConstraintKind::Check { condition, is_valid } => {
            listed.columns = numbers(table, &names_in(condition));
            listed.definition = context.catalog.expression_of(table, &listed.definition, context.spelling());
            ("c", *is_valid)
        }
        ConstraintKind::ForeignKey(written) => {
            if let Some((target, printed)) = target(context, table, written) {
                let kind = ConstraintKind::ForeignKey(printed);
                (listed.target, listed.definition) =
                    (Some(target), sql::Constraint { kind, ..constraint.clone() }.sql());
            }
            ("f", false)
        }
    };
    listed
}

fn numbers(table: &Relation, columns: &[String]) -> Vec<usize> {
    columns.iter().filter_map(|name| Some(table.schema.index_of(name).ok()? + 1)).collect()
}

fn names_in(condition: &str) -> Vec<String> {
    let mut names = Vec::new();
    for parsed in sql::parse_expression(condition).iter() {
        _ = visit_expressions(parsed, |part| {
            if let ast::Expr::Identifier(name) = part
                && !names.contains(&sql::identifier(name))
            {
                names.push(sql::identifier(name));
            }
            ControlFlow::<()>::Continue(())
        });
    }
    names
}

/// Also gives what follows `REFERENCES` as PostgreSQL prints it, which tools take apart.
fn target(context: &Context, from: &Relation, written: &str) -> Option<(Target, String)> {
    let catalog = &context.catalog;
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(written).ok()?;
    let name = WrittenName::of(&parser.parse_object_name(false).ok()?).ok()?;
    let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false).ok()?;
    let mut columns = Vec::from_iter(columns.iter().map(sql::identifier));
    let beside = WrittenName { schema: name.schema.clone().or(Some(from.qualified.schema.clone())), ..name.clone() };
    let table = [&beside, &name].into_iter().find_map(|name| catalog.relation_on(name, &SearchPath::DEFAULT).ok());
    let keys = table.iter().flat_map(|table| table.constraints()).filter(|it| it.kind == ConstraintKind::PrimaryKey);
    if columns.is_empty() {
        columns.extend(keys.flat_map(|key| key.columns.clone()));
    }
    let shown = table.map_or_else(|| spelled(&name.name), |table| context.spelling().of(&table.qualified));
    let listed = Vec::from_iter(columns.iter().map(|name| spelled(name))).join(", ");
    let mut printed = if listed.is_empty() { shown } else { format!("{shown}({listed})") };
    let words = Vec::from_iter(written.split_whitespace()).join(" ").to_uppercase();
    let [on_update, on_delete] = ["UPDATE", "DELETE"].map(|event| {
        let actions = [("CASCADE", "c"), ("RESTRICT", "r"), ("SET NULL", "n"), ("SET DEFAULT", "d")];
        let mut clauses = actions.into_iter().map(|(action, code)| (format!(" ON {event} {action}"), code));
        let (clause, code) = clauses.find(|(clause, _)| words.contains(clause)).unwrap_or((String::new(), "a"));
        printed.push_str(&clause);
        code
    });
    let columns = table.map_or_else(Vec::new, |table| numbers(table, &columns));
    Some((Target { table: table.map_or(0, |table| oid(table)), columns, on_update, on_delete }, printed))
}
