//! The constraints of tables and domains, as `pg_constraint` has them.

use std::ops::ControlFlow;

use sql::visit::visit_expressions;
use sql::{Body, Catalog, ConstraintKind, Reference, Relation, ast, spelled};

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

pub fn all(context: &Context) -> sql::Result<Vec<Listed<'_>>> {
    let catalog = &context.catalog;
    let mut all = sql::budget::collect(
        of_tables(catalog).filter_map(|(oid, table, it)| Some(Listed { oid, ..listed(context, table, it)? })),
    )?;
    for object in catalog.objects() {
        let Body::Domain(domain) = &object.body else { continue };
        sql::budget::check()?;
        let printed = catalog.printed_domain(object, domain, context.spelling()).checks;
        all.extend(domain.checks.iter().zip(printed).map(|((name, _), (_, condition))| Listed {
            name,
            schema: &object.name.schema,
            kind: "c",
            domain: oid_of(object.id),
            is_enforced: true,
            definition: format!("CHECK ({condition})"),
            ..Listed::default()
        }));
    }
    let numbers = (FIRST_OID..).skip(of_tables(catalog).count());
    for (number, constraint) in numbers.zip(all.iter_mut().filter(|it| it.domain != 0)) {
        constraint.oid = number;
    }
    Ok(all)
}

/// `None` for a foreign key whose target is gone, as PostgreSQL would have dropped it.
fn listed<'a>(context: &Context, table: &'a Relation, constraint: &'a sql::Constraint) -> Option<Listed<'a>> {
    let mut listed = Listed {
        name: &constraint.name,
        schema: &table.qualified.schema,
        table: oid(table),
        columns: numbers(table, &constraint.columns),
        definition: context.catalog.printed_constraint(table, constraint, context.spelling()).sql(),
        ..Listed::default()
    };
    (listed.kind, listed.is_enforced) = match &constraint.kind {
        ConstraintKind::PrimaryKey => ("p", true),
        ConstraintKind::Unique => ("u", false),
        ConstraintKind::Exclude(_) => ("x", false),
        ConstraintKind::Check { condition, is_valid } => {
            listed.columns = numbers(table, &names_in(condition));
            ("c", *is_valid)
        }
        ConstraintKind::ForeignKey(_) => {
            let (target, printed) = target(context, table, Reference::of(constraint)?)?;
            listed.target = Some(target);
            listed.definition =
                sql::Constraint { kind: ConstraintKind::ForeignKey(printed), ..constraint.clone() }.sql();
            ("f", false)
        }
    };
    Some(listed)
}

fn numbers(table: &Relation, columns: &[String]) -> Vec<usize> {
    columns.iter().filter_map(|name| Some(table.schema.index_of(name).ok()? + 1)).collect()
}

fn names_in(condition: &str) -> Vec<String> {
    let mut names = Vec::new();
    for parsed in sql::parse_expression(condition).iter() {
        _ = visit_expressions(parsed, |part| {
            let name = match part {
                ast::Expr::Identifier(name) => Some(name),
                ast::Expr::CompoundIdentifier(parts) => parts.last(),
                _ => None,
            };
            if let Some(name) = name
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
fn target(context: &Context, from: &Relation, reference: Reference) -> Option<(Target, String)> {
    let table = context.catalog.referenced(&from.qualified, &reference)?;
    let names = match &reference.columns[..] {
        [] => &table.constraints().iter().find(|it| it.kind == ConstraintKind::PrimaryKey)?.columns,
        names => names,
    };
    let columns = Some(numbers(table, names)).filter(|columns| columns.len() == names.len())?;
    let listed = Vec::from_iter(names.iter().map(|name| spelled(name))).join(", ");
    let (_, name) = super::references::relation(context, &oid(table).to_string())?;
    let mut printed = format!("{name}({listed})");
    let words = format!(" {}", Vec::from_iter(reference.clauses.split_whitespace()).join(" ").to_uppercase());
    let [on_update, on_delete] = ["UPDATE", "DELETE"].map(|event| {
        let actions = [("CASCADE", "c"), ("RESTRICT", "r"), ("SET NULL", "n"), ("SET DEFAULT", "d")];
        let mut clauses = actions.into_iter().map(|(action, code)| (format!(" ON {event} {action}"), code));
        let (clause, code) = clauses.find(|(clause, _)| words.contains(clause)).unwrap_or((String::new(), "a"));
        printed.push_str(&clause);
        code
    });
    Some((Target { table: oid(table), columns, on_update, on_delete }, printed))
}
