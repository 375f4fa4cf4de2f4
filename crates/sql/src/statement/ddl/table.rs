//! `CREATE TABLE` and `CREATE INDEX`, and the columns and constraints that `ALTER TABLE` adds.

use std::sync::Arc;

use sqlparser::tokenizer::Token;

use super::{Command, IfExists};
use crate::bind::refuse;
use crate::catalog::{
    Constraint, ConstraintKind, Form, Generator, Index, SequenceOptions, Table, TableColumn, WATERMARK, bad_watermark,
    is_storage_parameter, watermark_parts,
};
use crate::statement::Cursor;
use crate::types::serial_type;
use crate::{Error, Result, SqlState};

/// The words that start a column's next clause, and so end its `DEFAULT`.
const COLUMN_CLAUSES: [&str; 14] = [
    "constraint",
    "not null",
    "null",
    "default",
    "primary key",
    "unique",
    "check",
    "references",
    "collate",
    "generated",
    "owns sequence",
    "owns no sequence",
    "added later",
    "had other default",
];
const BYTEWISE_COLLATIONS: [&str; 5] = ["C", "POSIX", "default", "ucs_basic", "C.UTF-8"];

fn if_exists(cursor: &mut Cursor) -> IfExists {
    if cursor.eat("if not exists") { IfExists::Skip } else { IfExists::Fail }
}

pub fn create_table(cursor: &mut Cursor) -> Result<Command> {
    let (if_exists, name) = (if_exists(cursor), cursor.name()?);
    refuse(&[
        (cursor.is_at("partition of"), "PARTITION OF"),
        (cursor.is_at("on commit"), "ON COMMIT"),
        (cursor.is_at("of"), "a typed table"),
        (cursor.is_at("( )"), "a table with no columns"),
    ])?;
    if cursor.is_at("as")
        || cursor.is_at("with")
        || cursor.is_at("(") && [",", ")"].contains(&&*cursor.peek(2).token.to_string())
    {
        return create_as(cursor, name, if_exists == IfExists::Skip);
    }
    let mut table = Table::default();
    cursor.in_parentheses(|cursor| cursor.list(|cursor| element(cursor, &mut table)))?;
    refuse(&[(cursor.is_at("inherits"), "INHERITS"), (table.columns.is_empty(), "a table with no columns")])?;
    if cursor.eat("partition by") {
        cursor.word()?;
        cursor.skip_group();
        cursor.ignore("PARTITION BY");
    }
    if cursor.eat("using") {
        cursor.word()?;
        cursor.ignore("USING");
    }
    cursor.eat("without oids");
    if cursor.eat("with") {
        table.options.extend(options(cursor)?);
    }
    if let Some((_, sql)) = table.options.iter().find(|(name, _)| name == WATERMARK) {
        let (time, _) = watermark_parts(sql)?;
        table.columns.iter_mut().for_each(|column| column.not_null |= column.name == time);
    }
    cursor.eat("on commit preserve rows");
    refuse(&[(cursor.is_at("on commit"), "ON COMMIT")])?;
    tablespace(cursor, "tablespace")?;
    Ok(Command::Create { name: Some(name), form: Form::Table(Arc::new(table)), if_exists })
}

fn create_as(cursor: &mut Cursor, name: crate::WrittenName, if_not_exists: bool) -> Result<Command> {
    let columns = cursor.is_at("(").then(|| cursor.in_parentheses(|cursor| cursor.list(Cursor::word))).transpose()?;
    let with = cursor.written(|cursor| cursor.eat("with").then(|| options(cursor)).transpose())?;
    cursor.expect("as")?;
    let query = cursor.written(|cursor| {
        while !(cursor.is_at_end()
            || cursor.is_at("with no data")
            || cursor.is_at("with data") && cursor.peek(2).token == Token::EOF)
        {
            cursor.skip_group();
        }
        Ok(())
    })?;
    let has_data = cursor.eat_any(&["with data", "with no data"]) != Some("with no data");
    Ok(Command::CreateAs { name, if_not_exists, columns: columns.unwrap_or_default(), with, query, has_data })
}

/// What follows `GENERATED`. Says whether that is `ALWAYS`.
pub fn identity(cursor: &mut Cursor) -> Result<(bool, SequenceOptions)> {
    let is_always = cursor.eat("always");
    if !is_always {
        cursor.expect("by default")?;
    }
    cursor.expect("as identity")?;
    let options = cursor.is_at("(").then(|| cursor.in_parentheses(super::alter::sequence_options)).transpose()?;
    Ok((is_always, options.unwrap_or_default()))
}

/// `(name = value, ...)`, without those that only tune PostgreSQL's storage.
pub fn options(cursor: &mut Cursor) -> Result<Vec<(String, String)>> {
    let option = |cursor: &mut Cursor| {
        let name = cursor.name()?.to_string();
        if is_storage_parameter(&name) {
            cursor.skip_until(|_| false);
            cursor.ignore(format_args!("the option {name}"));
            return Ok(None);
        }
        if !cursor.eat("=") || matches!(cursor.peek(0).token, Token::Number(..) | Token::Minus) {
            return Err(crate::catalog::invalid_option(&name));
        }
        let is_word = matches!(cursor.peek(0).token, Token::Word(_));
        Ok(Some((name, if is_word { crate::spelled(&cursor.word()?) } else { cursor.literal()? })))
    };
    Ok(cursor.in_parentheses(|cursor| cursor.list(option))?.into_iter().flatten().collect())
}

fn tablespace(cursor: &mut Cursor, words: &str) -> Result<()> {
    if cursor.eat(words) {
        cursor.word()?;
        cursor.ignore("TABLESPACE");
    }
    Ok(())
}

pub fn is_at_constraint(cursor: &Cursor) -> bool {
    let starts = ["constraint", "primary key", "unique (", "unique nulls", "unique using", "check (", "foreign key"];
    starts.into_iter().chain(["exclude (", "exclude using"]).any(|words| cursor.is_at(words))
}

/// Adds a column or a constraint to `table`.
pub fn element(cursor: &mut Cursor, table: &mut Table) -> Result<()> {
    refuse(&[(cursor.is_at("like"), "a table that is LIKE another")])?;
    if cursor.eat("watermark for") {
        return watermark(cursor, table);
    } else if !is_at_constraint(cursor) {
        return column(cursor, table);
    }
    let name = if cursor.eat("constraint") { cursor.word()? } else { String::new() };
    let constraint = constraint(cursor, name, None, table)?.ok_or_else(|| cursor.expected("a constraint"))?;
    table.constraints.push(constraint);
    Ok(())
}

/// What follows `WATERMARK FOR`. A table keeps it as an option.
fn watermark(cursor: &mut Cursor, table: &mut Table) -> Result<()> {
    let column = cursor.word()?;
    cursor.expect("as")?;
    let sql = cursor.expression()?;
    if watermark_parts(&sql)?.0 != column {
        return Err(bad_watermark());
    }
    table.options.push((WATERMARK.to_owned(), sql));
    Ok(())
}

pub fn column(cursor: &mut Cursor, table: &mut Table) -> Result<()> {
    let mut column = TableColumn { name: cursor.word()?, data_type: cursor.data_type()?, ..TableColumn::default() };
    if let Some(data_type) = serial_type(&column.data_type) {
        (column.data_type, column.not_null) = (data_type.to_owned(), true);
        column.generator = Some(Generator::New(Box::default()));
    }
    let mut is_nullable = false;
    let mut has_conflict = false;
    loop {
        let name = if cursor.eat("constraint") { cursor.word()? } else { String::new() };
        if cursor.eat("not null") {
            column.not_null = true;
        } else if cursor.eat("null") {
            is_nullable = true;
        } else if cursor.eat("default") {
            let default = cursor.expression_until(|it| COLUMN_CLAUSES.iter().any(|words| it.is_at(words)))?;
            has_conflict |= column.default.replace(default).is_some();
        } else if cursor.eat("collate") {
            collation(cursor)?;
        } else if let Some(clause) = cursor.eat_any(&["storage", "compression"]) {
            cursor.word()?;
            cursor.ignore(clause.to_uppercase());
        } else if cursor.is_at("generated always as (") && cursor.eat("generated always as") {
            has_conflict |= column.generated.replace(cursor.in_parentheses(Cursor::expression)?).is_some();
            cursor.eat_any(&["stored", "virtual"]);
        } else if cursor.eat("generated") {
            let (is_always, options) = identity(cursor)?;
            (column.identity, column.not_null) = (Some(is_always), true);
            has_conflict |= column.generator.replace(Generator::New(options.into())).is_some();
        } else if cursor.eat("owns sequence") {
            let mut names = vec![cursor.name()?];
            while cursor.eat("owns sequence") {
                names.push(cursor.name()?);
            }
            column.generator = Some(Generator::Existing(names));
        } else if cursor.eat("owns no sequence") {
            column.generator = Some(Generator::Disowned);
        } else if cursor.eat("added later") {
            column.is_added = true;
        } else if cursor.eat("had other default") {
            column.had_other_default = true;
        } else if let Some(constraint) = constraint(cursor, name, Some(&column.name), table)? {
            table.constraints.push(constraint);
        } else {
            break;
        }
    }
    let origins =
        [column.default.is_some(), column.generated.is_some(), matches!(column.generator, Some(Generator::New(_)))];
    has_conflict |= origins.into_iter().filter(|is_there| *is_there).count() > 1;
    if has_conflict || is_nullable && column.not_null {
        return Err(Error::new(SqlState::SYNTAX_ERROR, format!("conflicting declarations for column {}", column.name)));
    }
    table.add_column(column);
    Ok(())
}

pub fn collation(cursor: &mut Cursor) -> Result<()> {
    let name = cursor.name()?.name;
    if !BYTEWISE_COLLATIONS.contains(&name.as_str()) {
        cursor.first_unenforced.get_or_insert(format!("the collation \"{name}\""));
        cursor.warnings.push(format!("the collation \"{name}\" has no effect: text compares and sorts by its bytes"));
    }
    Ok(())
}

/// That of a `column` leaves out its list of columns. A primary key may give `table` its option `on_conflict`, as in a dump.
fn constraint(
    cursor: &mut Cursor,
    name: String,
    column: Option<&str>,
    table: &mut Table,
) -> Result<Option<Constraint>> {
    let own = Vec::from_iter(column.map(str::to_owned));
    let columns = |cursor: &mut Cursor| match column {
        Some(_) => Ok(own.clone()),
        None if cursor.is_at("using index") => Err(Error::unsupported("a constraint USING INDEX")),
        None => cursor.in_parentheses(|cursor| cursor.list(key_column)),
    };
    let (columns, mut kind) = if cursor.eat("primary key") {
        (columns(cursor)?, ConstraintKind::PrimaryKey)
    } else if cursor.eat("unique") {
        cursor.eat_any(&["nulls distinct", "nulls not distinct"]);
        (columns(cursor)?, ConstraintKind::Unique)
    } else if cursor.eat("check") {
        (own, ConstraintKind::Check { condition: cursor.in_parentheses(Cursor::expression)?, is_valid: true })
    } else if cursor.eat("foreign key") || cursor.is_at("references") {
        let columns = columns(cursor)?;
        cursor.expect("references")?;
        (columns, ConstraintKind::ForeignKey(cursor.written(references)?))
    } else if cursor.eat("exclude") {
        let rule = cursor.written(|cursor| {
            cursor.skip_until(|it| it.is_at("not enforced"));
            Ok(())
        });
        (own, ConstraintKind::Exclude(rule?))
    } else {
        return Ok(None);
    };
    if cursor.eat("include") {
        cursor.skip_group();
    }
    if cursor.eat("with") {
        for option in options(cursor)? {
            refuse(&[(kind != ConstraintKind::PrimaryKey || option.0 != "on_conflict", "this option of an index")])?;
            table.options.push(option);
        }
    }
    tablespace(cursor, "using index tablespace")?;
    let attributes = ["not deferrable", "initially immediate", "no inherit", "enforced", "not valid", "not enforced"];
    let mut says_not_enforced = false;
    while let Some(words) =
        cursor.eat_any(&attributes).or_else(|| cursor.eat_any(&["deferrable", "initially deferred"]))
    {
        says_not_enforced |= words == "not enforced";
        match (&mut kind, words) {
            (ConstraintKind::PrimaryKey, "deferrable" | "initially deferred" | "not enforced") => {
                return Err(Error::unsupported("a PRIMARY KEY that is deferred or not enforced"));
            }
            (ConstraintKind::Check { is_valid, .. }, "not valid" | "not enforced") => *is_valid = false,
            _ => {}
        }
    }
    let unenforced = match kind {
        ConstraintKind::PrimaryKey | ConstraintKind::Check { is_valid: true, .. } => None,
        ConstraintKind::Check { .. } => Some("a CHECK that is NOT VALID"),
        ConstraintKind::Unique => Some("a UNIQUE constraint"),
        ConstraintKind::ForeignKey(_) => Some("a foreign key"),
        ConstraintKind::Exclude(_) => Some("an EXCLUDE constraint"),
    };
    if let Some(what) = unenforced.filter(|_| !says_not_enforced) {
        cursor.first_unenforced.get_or_insert(what.to_owned());
    }
    Ok(Some(Constraint { name, columns, kind }))
}

/// A key serves only lookups and joins, so its direction changes nothing.
fn key_column(cursor: &mut Cursor) -> Result<String> {
    let name = cursor.word()?;
    cursor.eat_any(&["asc", "desc"]);
    cursor.eat_any(&["nulls first", "nulls last"]);
    Ok(name)
}

fn references(cursor: &mut Cursor) -> Result<()> {
    cursor.name()?;
    if cursor.is_at("(") {
        cursor.in_parentheses(|cursor| cursor.list(Cursor::word))?;
    }
    cursor.eat_any(&["match full", "match simple"]);
    while cursor.eat_any(&["on delete", "on update"]).is_some() {
        let actions = ["cascade", "restrict", "no action", "set null", "set default"];
        cursor.eat_any(&actions).ok_or_else(|| cursor.expected("an action"))?;
        if cursor.is_at("(") {
            cursor.skip_group();
        }
    }
    Ok(())
}

fn index_options(cursor: &mut Cursor) -> Result<()> {
    refuse(&[(!options(cursor)?.is_empty(), "this option of an index")])
}

/// Every index includes all columns, and is built while writes go on.
pub fn create_index(cursor: &mut Cursor, is_unique: bool) -> Result<Command> {
    cursor.eat("concurrently");
    let if_exists = if_exists(cursor);
    let name = if cursor.is_at("on") { None } else { Some(cursor.name()?) };
    cursor.expect("on")?;
    if !cursor.is_at("only (") {
        cursor.eat("only");
    }
    let on = cursor.name()?;
    let method = if cursor.eat("using") { crate::statement::spelled(&cursor.word()?) } else { "btree".to_owned() };
    let elements = cursor.in_parentheses(|cursor| cursor.list(index_element))?;
    let included = cursor.eat("include").then(|| cursor.in_parentheses(|cursor| cursor.list(Cursor::word)));
    let included = included.transpose()?.unwrap_or_default();
    cursor.eat_any(&["nulls distinct", "nulls not distinct"]);
    if cursor.eat("with") {
        index_options(cursor)?;
    }
    tablespace(cursor, "tablespace")?;
    let predicate = cursor.eat("where").then(|| cursor.expression()).transpose()?;
    // The collation of an index changes no answer.
    cursor.first_unenforced = is_unique.then(|| "a UNIQUE index".to_owned());
    let index = Index { on, is_unique, method, elements, included, predicate };
    Ok(Command::Create { name, form: Form::Index(Arc::new(index)), if_exists })
}

/// Without its collation, operator class and direction, none of which changes what is equal.
fn index_element(cursor: &mut Cursor) -> Result<String> {
    let element = cursor.element()?;
    if cursor.eat("collate") {
        collation(cursor)?;
    }
    let order = ["asc", "desc", "nulls"];
    if matches!(cursor.peek(0).token, Token::Word(_)) && !order.iter().any(|word| cursor.is_at(word)) {
        let class = cursor.name()?;
        cursor.ignore(format_args!("the operator class {class}"));
        if cursor.is_at("(") {
            cursor.skip_group();
        }
    }
    cursor.eat_any(&["asc", "desc"]);
    cursor.eat_any(&["nulls first", "nulls last"]);
    Ok(element)
}
