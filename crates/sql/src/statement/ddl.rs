//! The statements that change the catalog, parsed into [`Command`]s.
//!
//! They are read by hand, since the standard parser lacks much of what `pg_dump` writes. A clause that nothing acts on
//! is refused, or gives a warning that says so.

mod alter;
pub mod function;
mod table;
mod user_type;

use std::sync::Arc;

pub use alter::{Action, ColumnAction};

use super::Cursor;
use crate::catalog::{Body, Form, Kind, QualifiedName, SEQUENCE, SequenceOptions, TEMPORARY};
use crate::{Edition, Error, Result, SearchPath, WrittenName, Zone};

/// What is refused by name before it is read any further.
const UNSUPPORTED: [&str; 11] = [
    "procedure",
    "aggregate",
    "trigger",
    "constraint trigger",
    "event trigger",
    "rule",
    "policy",
    "operator",
    "cast",
    "text search",
    "publication",
];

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
    /// As [`Cursor::first_unenforced`].
    pub(crate) first_unenforced: Option<String>,
    /// These three are those of the session which runs it.
    pub(crate) unenforced: crate::Unenforced,
    pub zone: Zone,
    pub path: SearchPath,
    /// The schema whose `CREATE` it is a part of, or the temporary one. That comes first on the path.
    pub(super) home: Option<String>,
    /// Whose rights it is checked against. `None` if it may do anything.
    pub user: Option<Arc<str>>,
    /// The current one, unless the statement starts as `EDITION 1 CREATE` does. That is no part of `text`.
    pub(crate) edition: Edition,
    /// Whether it starts so, as those of dumps and backups do.
    pub(crate) is_restored: bool,
    /// Whether it starts as `UNGRANTED EDITION 1 CREATE` does, so that nobody gets default privileges on what it creates.
    pub(crate) is_ungranted: bool,
}

#[derive(Clone, Debug)]
pub enum Command {
    /// `CREATE TABLE AS`. A session makes a `CREATE TABLE` and an `INSERT` of it.
    CreateAs {
        name: WrittenName,
        if_not_exists: bool,
        columns: Vec<String>,
        with: String,
        query: String,
        has_data: bool,
    },
    CreateSequence {
        name: WrittenName,
        options: SequenceOptions,
        if_not_exists: bool,
    },
    Alter {
        noun: &'static str,
        name: WrittenName,
        if_exists: bool,
        actions: Vec<Action>,
    },
    Refresh(WrittenName),
    /// For a session too. Only the stronger modes keep writers out, and none keeps readers out.
    Lock {
        names: Vec<WrittenName>,
        excludes_writers: bool,
        waits: bool,
    },
    /// For a session too: that of several tables, or with `RESTART IDENTITY`. Any other is a plain write.
    Truncate {
        deletions: Vec<(WrittenName, crate::Statement)>,
        restarts: bool,
    },
    /// It only gives its warnings.
    Nothing,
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
    /// A `Drop` or an `Alter`, which only the catalog can give the names of these.
    OfFunctions {
        signatures: Vec<function::Signature>,
        then: Box<Command>,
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
        Self {
            tag,
            command: Arc::new(command),
            text,
            warnings: Vec::new(),
            first_unenforced: None,
            unenforced: crate::Unenforced::Accept,
            zone,
            path,
            home: None,
            user: None,
            edition: Edition::CURRENT,
            is_restored: false,
            is_ungranted: false,
        }
    }

    /// Sets a sequence to give `next`.
    pub fn restarting(sequence: &QualifiedName, next: i128, is_called: bool) -> Self {
        let actions = vec![Action::Sequence(SequenceOptions {
            restart: Some(Some(next)),
            is_called,
            ..SequenceOptions::default()
        })];
        let command = Command::Alter { noun: SEQUENCE, name: sequence.into(), if_exists: false, actions };
        Self::new("ALTER SEQUENCE", command, String::new())
    }

    /// Whether it may give a table or a materialized view its next version.
    pub fn may_rewrite(&self) -> bool {
        matches!(
            *self.command,
            Command::Alter { noun: "table", .. } | Command::Create { if_exists: IfExists::Replace, .. }
        )
    }

    /// Whether it creates something in its session's temporary schema.
    pub fn is_temporary(&self) -> bool {
        let name = match &*self.command {
            Command::Create { name, .. } => name.as_ref(),
            Command::CreateAs { name, .. } | Command::CreateSequence { name, .. } => Some(name),
            _ => None,
        };
        name.and_then(|name| name.schema.as_deref()).or(self.home.as_deref()) == Some(TEMPORARY)
    }

    /// As a client's `session` runs it.
    pub fn in_session(&self, session: &crate::Session) -> Self {
        self.within(session.zone(), session.path()).with_unenforced(session.unenforced)
    }

    /// As a client runs it that has this setting.
    pub fn with_unenforced(self, unenforced: crate::Unenforced) -> Self {
        Self { unenforced, ..self }
    }

    /// As a session in `zone` and with `path` runs it.
    pub fn within(&self, zone: &Zone, path: &SearchPath) -> Self {
        Self {
            zone: zone.clone(),
            path: self.home.as_ref().map_or_else(|| path.clone(), |home| path.after(home)),
            ..self.clone()
        }
    }

    /// What it is about, for the log. A definition may hold a secret, so this has only names.
    pub fn subject(&self) -> String {
        match &*self.command {
            Command::Create { name, .. } => name.as_ref().map(ToString::to_string).unwrap_or_default(),
            Command::CreateSchema { name, .. } => name.clone(),
            Command::CreateAs { name, .. }
            | Command::CreateSequence { name, .. }
            | Command::Alter { name, .. }
            | Command::Type { name, .. } => name.to_string(),
            Command::Drop { .. }
            | Command::OfFunctions { .. }
            | Command::Refresh(_)
            | Command::Lock { .. }
            | Command::Truncate { .. }
            | Command::Nothing => self.text.clone(),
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
        Ok(Some(Alter {
            warnings: std::mem::take(&mut cursor.warnings),
            first_unenforced: cursor.first_unenforced.take(),
            ..Alter::new(tag, command, cursor.rewritten.take().unwrap_or_else(|| text.to_owned()))
        }))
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
    } else if cursor.eat_any(&["create sequence", "create unlogged sequence"]).is_some() {
        let (if_not_exists, name) = (cursor.eat("if not exists"), cursor.name()?);
        ("CREATE SEQUENCE", Command::CreateSequence { name, options: alter::sequence_options(cursor)?, if_not_exists })
    } else if cursor.eat("create extension") {
        cursor.eat("if not exists");
        let name = cursor.word()?;
        cursor.rest();
        cursor
            .warnings
            .push(format!("extension \"{name}\" adds nothing: only built-in types and functions can be used"));
        ("CREATE EXTENSION", Command::Nothing)
    } else if cursor.eat("drop extension") {
        cursor.rest();
        cursor.ignore("DROP EXTENSION");
        ("DROP EXTENSION", Command::Nothing)
    } else if cursor.eat("cluster") {
        cursor.rest();
        cursor.ignore("CLUSTER");
        ("CLUSTER", Command::Nothing)
    } else if cursor.eat("comment on") {
        cursor.rest();
        cursor.warnings.push("COMMENT has no effect: comments are not kept".to_owned());
        ("COMMENT", Command::Nothing)
    } else if cursor.eat("refresh materialized view") {
        cursor.eat("concurrently");
        let name = cursor.name()?;
        crate::bind::refuse(&[(
            cursor.eat_any(&["with data", "with no data"]) == Some("with no data"),
            "emptying a view",
        )])?;
        ("REFRESH MATERIALIZED VIEW", Command::Refresh(name))
    } else if cursor.eat("lock") {
        ("LOCK TABLE", lock(cursor)?)
    } else if let Some(command) = user_type::command(cursor)? {
        command
    } else if let Some(command) = function::command(cursor)? {
        command
    } else if cursor.eat("alter") {
        return alter::alter(cursor);
    } else if cursor.eat("create") {
        cursor.eat("or replace");
        return cursor.eat_any(&UNSUPPORTED).map_or(Ok(None), |noun| Err(Error::unsupported(tag("CREATE", noun))));
    } else if cursor.eat("drop") {
        return drop(cursor);
    } else {
        return Ok(None);
    }))
}

fn lock(cursor: &mut Cursor) -> Result<Command> {
    cursor.eat("table");
    let names = cursor.list(|cursor| {
        cursor.eat("only");
        cursor.name()
    })?;
    let mut excludes_writers = true;
    if cursor.eat("in") {
        excludes_writers =
            cursor.eat_any(&["access share", "row share", "row exclusive", "share update exclusive"]).is_none();
        if excludes_writers {
            let modes = ["share row exclusive", "share", "exclusive", "access exclusive"];
            cursor.eat_any(&modes).ok_or_else(|| cursor.expected("a mode"))?;
        }
        cursor.expect("mode")?;
    }
    Ok(Command::Lock { names, excludes_writers, waits: !cursor.eat("nowait") })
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
