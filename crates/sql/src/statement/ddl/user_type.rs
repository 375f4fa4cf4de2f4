//! `CREATE TYPE`, `ALTER TYPE` and `CREATE DOMAIN`.

use super::table::collation;
use super::{Command, Cursor};
use crate::catalog::{Domain, Place, TypeChange};
use crate::{Error, Result};

/// `None` if the statement is none of these.
pub fn command(cursor: &mut Cursor) -> Result<Option<(&'static str, Command)>> {
    let Some(words) = cursor.eat_any(&["create type", "create domain", "alter type", "alter domain"]) else {
        return Ok(None);
    };
    let name = cursor.name()?;
    let (tag, change) = match words {
        "create type" => ("CREATE TYPE", TypeChange::CreateEnum(labels(cursor)?)),
        "create domain" => ("CREATE DOMAIN", TypeChange::CreateDomain(domain(cursor)?)),
        "alter type" => ("ALTER TYPE", change(cursor, "ALTER TYPE, other than to ADD VALUE,")?),
        _ => ("ALTER DOMAIN", change(cursor, "ALTER DOMAIN")?),
    };
    Ok(Some((tag, Command::Type { name, change })))
}

fn labels(cursor: &mut Cursor) -> Result<Vec<String>> {
    if !cursor.eat("as enum") {
        return Err(Error::unsupported("CREATE TYPE, other than AS ENUM,"));
    }
    cursor.in_parentheses(|cursor| if cursor.is_at(")") { Ok(Vec::new()) } else { cursor.list(Cursor::literal) })
}

fn change(cursor: &mut Cursor, unsupported: &str) -> Result<TypeChange> {
    if let Some(name) = super::alter::owner(cursor) {
        return Ok(TypeChange::SetOwner(name));
    }
    if !cursor.eat("add value") {
        return Err(Error::unsupported(unsupported));
    }
    let if_not_exists = cursor.eat("if not exists");
    let label = cursor.literal()?;
    let place = match cursor.eat_any(&["before", "after"]) {
        Some("before") => Place::Before(cursor.literal()?),
        Some(_) => Place::After(cursor.literal()?),
        None => Place::Last,
    };
    Ok(TypeChange::AddLabel { label, if_not_exists, place })
}

fn domain(cursor: &mut Cursor) -> Result<Domain> {
    cursor.eat("as");
    let mut domain = Domain { base: cursor.data_type()?, ..Domain::default() };
    while !cursor.is_at_end() {
        let name = cursor.eat("constraint").then(|| cursor.word()).transpose()?.unwrap_or_default();
        if cursor.eat("check") {
            domain.checks.push((name, cursor.in_parentheses(Cursor::expression)?));
        } else if cursor.eat("default") {
            let is_end =
                |cursor: &Cursor| ["not null", "constraint", "check", "collate"].iter().any(|it| cursor.is_at(it));
            domain.default = Some(cursor.expression_until(is_end)?);
        } else if cursor.eat("not null") {
            domain.not_null = true;
        } else if cursor.eat("collate") {
            collation(cursor)?;
        } else {
            cursor.expect("null")?;
        }
    }
    Ok(domain)
}
