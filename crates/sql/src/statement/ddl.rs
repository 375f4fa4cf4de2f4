//! The statements that change the catalog, parsed into [`Command`]s.
//!
//! They are read by hand, since the standard parser lacks much of what `pg_dump` writes. A clause that nothing acts on
//! is refused, or gives a warning that says so.

mod table;
mod user_type;

use std::sync::Arc;

use super::Cursor;
use crate::catalog::{Body, Form, Kind};
use crate::{Edition, Result, SearchPath, WrittenName, Zone};

/// A statement that changes the catalog.
#[derive(Clone, Debug)]
pub struct Alter {
    /// The command's tag in the Postgres protocol, such as `CREATE TABLE`.
    pub tag: &'static str,
    pub command: Arc<Command>,
    /// The statement as it was written.
    pub(crate) text: String,
    /// What it says that has no effect.
    pub(crate) warnings: Vec<String>,
    /// These two are those of the session which runs it.
    pub zone: Zone,
    pub path: SearchPath,
    /// The current one, unless the statement starts as `EDITION 1 CREATE` does. That is no part of `text`.
    pub(crate) edition: Edition,
}

#[derive(Clone, Debug)]
pub enum Command {
    /// Of a relation. Only an index may have no name.
    Create {
        name: Option<WrittenName>,
        form: Form,
        if_exists: IfExists,
    },
    CreateSchema {
        name: String,
        if_not_exists: bool,
    },
    Type {
        name: WrittenName,
        change: crate::catalog::TypeChange,
    },
    Drop {
        noun: &'static str,
        names: Vec<WrittenName>,
        if_exists: bool,
        cascade: bool,
    },
}

/// What `CREATE` does if its name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfExists {
    Fail,
    Skip,
    Replace,
}

impl Alter {
    pub(super) fn new(tag: &'static str, command: Command, text: String) -> Self {
        let (zone, path) = Default::default();
        Self { tag, command: Arc::new(command), text, warnings: Vec::new(), zone, path, edition: Edition::CURRENT }
    }

    /// As a session in `zone` and with `path` runs it.
    pub fn within(&self, zone: &Zone, path: &SearchPath) -> Self {
        Self { zone: zone.clone(), path: path.clone(), ..self.clone() }
    }

    /// What it is about, for the log. A definition may hold a secret, so this has only names.
    pub fn subject(&self) -> String {
        match &*self.command {
            Command::Create { name, .. } => name.as_ref().map(ToString::to_string).unwrap_or_default(),
            Command::CreateSchema { name, .. } => name.clone(),
            Command::Type { name, .. } => name.to_string(),
            Command::Drop { .. } => self.text.clone(),
        }
    }
}

/// `None` if `text` is left to the standard parser.
pub(super) fn parse(text: &str) -> Result<Option<Alter>> {
    Cursor::over(text, |cursor| {
        let Some((tag, command)) = command(cursor)? else {
            cursor.rest();
            return Ok(None);
        };
        Ok(Some(Alter { warnings: std::mem::take(&mut cursor.warnings), ..Alter::new(tag, command, text.to_owned()) }))
    })
}

fn command(cursor: &mut Cursor) -> Result<Option<(&'static str, Command)>> {
    Ok(Some(if cursor.eat("create table") {
        ("CREATE TABLE", table::create_table(cursor)?)
    } else if cursor.eat("create unlogged table") {
        cursor.ignore("UNLOGGED");
        ("CREATE TABLE", table::create_table(cursor)?)
    } else if let Some(words) = cursor.eat_any(&["create index", "create unique index"]) {
        ("CREATE INDEX", table::create_index(cursor, words.contains("unique"))?)
    } else if cursor.eat("create schema") {
        ("CREATE SCHEMA", create_schema(cursor)?)
    } else if cursor.eat("drop") {
        return drop(cursor);
    } else {
        return user_type::command(cursor);
    }))
}

fn create_schema(cursor: &mut Cursor) -> Result<Command> {
    let if_not_exists = cursor.eat("if not exists");
    let name = if cursor.is_at("authorization") { None } else { Some(cursor.word()?) };
    let owner = cursor.eat("authorization").then(|| cursor.word()).transpose()?;
    if owner.is_some() {
        cursor.ignore("AUTHORIZATION");
    }
    Ok(Command::CreateSchema { name: name.or(owner).unwrap_or_default(), if_not_exists })
}

fn drop(cursor: &mut Cursor) -> Result<Option<(&'static str, Command)>> {
    let Some(noun) = cursor.eat_any(&Kind::NOUNS).or_else(|| cursor.eat_any(Body::NOUNS)) else { return Ok(None) };
    if noun == "index" {
        cursor.eat("concurrently");
    }
    let (if_exists, names) = (cursor.eat("if exists"), cursor.list(Cursor::name)?);
    let cascade = cursor.eat_any(&["cascade", "restrict"]) == Some("cascade");
    Ok(Some((tag("DROP", noun), Command::Drop { noun, names, if_exists, cascade })))
}

/// There are only so many verbs and nouns, and each of their tags is made once.
fn tag(verb: &str, noun: &str) -> &'static str {
    static TAGS: std::sync::Mutex<Vec<&'static str>> = std::sync::Mutex::new(Vec::new());
    let wanted = format!("{verb} {}", noun.to_uppercase());
    let mut tags = TAGS.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
    tags.iter().copied().find(|tag| *tag == wanted).unwrap_or_else(|| *tags.push_mut(wanted.leak()))
}
