//! `ALTER`, and the options of a sequence.

use super::table::{collation, column, element, identity, is_at_constraint, options};
use super::{Command, tag};
use crate::catalog::{PAUSED, SEQUENCE, SequenceOptions, Table};
use crate::statement::Cursor;
use crate::{Error, Result, WrittenName};

/// One of the things that an `ALTER` asks for.
#[derive(Clone, Debug)]
pub enum Action {
    Rename(String),
    SetSchema(String),
    SetOwner(String),
    /// A column with its constraints, or a constraint alone.
    Add {
        what: Table,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameColumn {
        old: String,
        new: String,
    },
    AlterColumn(String, ColumnAction),
    DropConstraint {
        name: String,
        if_exists: bool,
    },
    RenameConstraint {
        old: String,
        new: String,
    },
    ValidateConstraint(String),
    /// `None` takes an option away.
    SetOptions(Vec<(String, Option<String>)>),
    Sequence(SequenceOptions),
}

#[derive(Clone, Debug)]
pub enum ColumnAction {
    SetDefault(Option<String>),
    /// The owner's word that no row has got an earlier default.
    HadNoOtherDefault,
    SetNotNull(bool),
    SetType {
        data_type: String,
        using: Option<String>,
    },
    AddIdentity {
        is_always: bool,
        options: SequenceOptions,
    },
    SetIdentity {
        is_always: Option<bool>,
        options: SequenceOptions,
    },
    DropIdentity {
        if_exists: bool,
    },
}

pub fn alter(cursor: &mut Cursor) -> Result<Option<(&'static str, Command)>> {
    let nouns = ["table", "materialized view", "view", "index", SEQUENCE];
    let Some(noun) = cursor.eat_any(&nouns) else { return Ok(owner_of_other(cursor)) };
    let if_exists = cursor.eat("if exists");
    cursor.eat("only");
    let name = cursor.name()?;
    let actions = if cursor.eat("rename to") {
        vec![Action::Rename(cursor.word()?)]
    } else if cursor.eat("set schema") {
        vec![Action::SetSchema(cursor.word()?)]
    } else if let Some(words) = cursor.eat_any(&["rename constraint", "rename column", "rename"]) {
        let old = cursor.word()?;
        cursor.expect("to")?;
        let new = cursor.word()?;
        vec![if words == "rename constraint" {
            Action::RenameConstraint { old, new }
        } else {
            Action::RenameColumn { old, new }
        }]
    } else if noun == "materialized view"
        && let Some(word) = cursor.eat_any(&["pause", "resume"])
    {
        vec![Action::SetOptions(vec![(PAUSED.to_owned(), (word == "pause").then(|| "true".to_owned()))])]
    } else if noun == SEQUENCE && !cursor.is_at("owner") {
        vec![Action::Sequence(sequence_options(cursor)?)]
    } else {
        cursor.list(action)?.into_iter().flatten().collect()
    };
    Ok(Some((tag("ALTER", noun), Command::Alter { noun, name, if_exists, actions })))
}

/// `ALTER SCHEMA s OWNER TO`, and the like.
fn owner_of_other(cursor: &mut Cursor) -> Option<(&'static str, Command)> {
    let noun = cursor.eat_any(&["schema", "database"])?;
    cursor.name().ok()?;
    owner(cursor).map(|_| (tag("ALTER", noun), Command::Nothing))
}

/// The name after `OWNER TO`.
pub(super) fn owner(cursor: &mut Cursor) -> Option<String> {
    let name = cursor.eat("owner to").then(|| cursor.word().ok())??;
    cursor.warnings.push("OWNER TO has no effect: rights come by GRANT".into());
    Some(name)
}

/// `None` if it has no effect.
fn action(cursor: &mut Cursor) -> Result<Option<Action>> {
    let ignored = ["replica identity", "cluster on", "set without", "set logged", "set unlogged", "set tablespace"];
    let of_triggers = ["enable trigger", "disable trigger", "alter constraint", "disable row level security"];
    Ok(Some(if cursor.eat("add") {
        let mut what = Table::default();
        let is_column = cursor.eat("column") || !is_at_constraint(cursor);
        let if_not_exists = is_column && cursor.eat("if not exists");
        if is_column {
            column(cursor, &mut what)?
        } else {
            element(cursor, &mut what)?
        }
        Action::Add { what, if_not_exists }
    } else if let Some(words) = cursor.eat_any(&["drop constraint", "drop column", "drop"]) {
        let (if_exists, name) = (cursor.eat("if exists"), cursor.word()?);
        let cascade = cursor.eat_any(&["cascade", "restrict"]) == Some("cascade");
        match words {
            "drop constraint" => Action::DropConstraint { name, if_exists },
            _ => Action::DropColumn { name, if_exists, cascade },
        }
    } else if cursor.eat("validate constraint") {
        Action::ValidateConstraint(cursor.word()?)
    } else if let Some(words) = cursor.eat_any(&ignored).or_else(|| cursor.eat_any(&of_triggers)) {
        cursor.skip_until(|_| false);
        cursor.ignore(words.to_uppercase());
        return Ok(None);
    } else if cursor.eat_any(&["alter column", "alter"]).is_some() {
        let name = cursor.word()?;
        return Ok(column_action(cursor)?.map(|action| Action::AlterColumn(name, action)));
    } else if cursor.is_at("set (") && cursor.eat("set") {
        Action::SetOptions(options(cursor)?.into_iter().map(|(name, value)| (name, Some(value))).collect())
    } else if cursor.eat("reset") {
        let names = cursor.in_parentheses(|cursor| cursor.list(Cursor::name))?;
        Action::SetOptions(names.into_iter().map(|name| (name.to_string(), None)).collect())
    } else if let Some(name) = owner(cursor) {
        Action::SetOwner(name)
    } else if cursor.is_at("attach partition") || cursor.is_at("detach partition") {
        return Err(Error::unsupported("ATTACH or DETACH PARTITION").with_hint(
            "A partition's rows are not seen in its parent. pg_dump --load-via-partition-root puts them there.",
        ));
    } else if cursor.is_at_end() {
        return Err(cursor.expected("an action"));
    } else {
        return Err(Error::unsupported(format!("ALTER ... {}", cursor.rest())));
    }))
}

fn column_action(cursor: &mut Cursor) -> Result<Option<ColumnAction>> {
    Ok(Some(if cursor.eat("set default") {
        ColumnAction::SetDefault(Some(cursor.expression()?))
    } else if cursor.eat("drop default") {
        ColumnAction::SetDefault(None)
    } else if cursor.eat("had no other default") {
        ColumnAction::HadNoOtherDefault
    } else if let Some(words) = cursor.eat_any(&["set not null", "drop not null"]) {
        ColumnAction::SetNotNull(words == "set not null")
    } else if cursor.eat_any(&["set data type", "type"]).is_some() {
        let data_type = cursor.data_type()?;
        if cursor.eat("collate") {
            collation(cursor)?;
        }
        ColumnAction::SetType { data_type, using: cursor.eat("using").then(|| cursor.expression()).transpose()? }
    } else if cursor.eat("add generated") {
        let (is_always, options) = identity(cursor)?;
        ColumnAction::AddIdentity { is_always, options }
    } else if cursor.eat("drop identity") {
        ColumnAction::DropIdentity { if_exists: cursor.eat("if exists") }
    } else if let Some(words) = cursor.eat_any(&["set statistics", "set storage", "set compression"]) {
        cursor.skip_until(|_| false);
        cursor.ignore(words.to_uppercase());
        return Ok(None);
    } else if cursor.is_at("set") || cursor.is_at("restart") {
        let words = cursor.eat_any(&["set generated always", "set generated by default"]);
        ColumnAction::SetIdentity {
            is_always: words.map(|it| it.ends_with("always")),
            options: sequence_options(cursor)?,
        }
    } else {
        return Err(cursor.expected("what to change of the column"));
    }))
}

/// Each node keeps as many values at hand as its load needs, so `CACHE` is only a hint.
pub fn sequence_options(cursor: &mut Cursor) -> Result<SequenceOptions> {
    let mut options = SequenceOptions::default();
    loop {
        cursor.eat("set");
        if cursor.eat("as") {
            options.data_type = Some(cursor.data_type()?);
        } else if cursor.eat_any(&["increment by", "increment"]).is_some() {
            options.increment = Some(cursor.integer()?);
        } else if let Some(words) = cursor.eat_any(&["minvalue", "no minvalue"]) {
            options.min = Some((words == "minvalue").then(|| cursor.integer()).transpose()?);
        } else if let Some(words) = cursor.eat_any(&["maxvalue", "no maxvalue"]) {
            options.max = Some((words == "maxvalue").then(|| cursor.integer()).transpose()?);
        } else if cursor.eat_any(&["start with", "start"]).is_some() {
            options.start = Some(cursor.integer()?);
        } else if cursor.eat_any(&["restart with", "restart"]).is_some() {
            options.restart = Some(cursor.is_at_number().then(|| cursor.integer()).transpose()?);
        } else if cursor.eat("cache") {
            cursor.integer::<i64>()?;
        } else if let Some(words) = cursor.eat_any(&["cycle", "no cycle"]) {
            options.cycles = Some(words == "cycle");
        } else if cursor.eat("sequence name") {
            options.name = Some(cursor.name()?);
        } else if cursor.eat("owned by none") {
            options.owner = Some(None);
        } else if cursor.eat("owned by") {
            options.owner = Some(Some(column_of_table(cursor)?));
        } else {
            return Ok(options);
        }
    }
}

fn column_of_table(cursor: &mut Cursor) -> Result<(WrittenName, String)> {
    let mut parts = vec![cursor.word()?];
    while cursor.eat(".") {
        parts.push(cursor.word()?);
    }
    let (column, table) = parts.pop().zip(parts.pop()).ok_or_else(|| cursor.expected("table.column"))?;
    Ok((WrittenName { schema: parts.pop(), name: table }, column))
}
