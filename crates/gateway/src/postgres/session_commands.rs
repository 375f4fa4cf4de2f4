//! The statements that concern a connection and not the data: transactions, settings and cursors.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::ScalarValue;
use session::transaction::{Isolation, Mode};
use sql::ast::{self, Statement as Ast, TransactionAccessMode, TransactionIsolationLevel, TransactionMode};
use sql::{Error, Result, SqlState, SqlType, Statement, identifier};

use super::connection::{Connection, Portal, Progress, no_such_portal, no_such_statement};
use super::execute::{Outcome, text_schema};
use super::rows::{Lifetime, Rows};
use super::settings::Settings;
use super::statement::Parsed;
use super::wire::{Formats, kept_name};

const DEFAULT_ISOLATION: &str = "default_transaction_isolation";
const DEFAULT_READ_ONLY: &str = "default_transaction_read_only";
const ISOLATIONS: [(Isolation, &str); 4] = [
    (Isolation::ReadCommitted, "read committed"),
    (Isolation::ReadUncommitted, "read uncommitted"),
    (Isolation::RepeatableRead, "repeatable read"),
    (Isolation::Serializable, "serializable"),
];

impl Connection {
    pub fn command_types(&mut self, command: &Ast) -> Result<(Vec<SqlType>, Option<SchemaRef>)> {
        Ok(match command {
            Ast::Fetch { name, .. } => (Vec::new(), self.cursor(&identifier(name))?.parsed.schema.clone()),
            Ast::ShowVariable { variable } => {
                (Vec::new(), Some(text_schema(self.show(variable)?.into_iter().map(|(name, _)| name))))
            }
            Ast::Execute { name: Some(name), .. } => (Vec::new(), self.statement_called(name)?.schema.clone()),
            _ => (Vec::new(), None),
        })
    }

    pub async fn command(&mut self, command: &Ast) -> Result<Outcome> {
        if let Some(tag) = self.end_transaction(command).await? {
            return Ok(Outcome::Done(tag.into()));
        }
        self.begin_statement(false)?;
        let tag = match command {
            Ast::StartTransaction { modes, statements, .. } if statements.is_empty() => {
                self.transaction.set_mode(with_modes(self.transaction.mode(), modes))?;
                self.transaction.begin();
                "BEGIN"
            }
            Ast::Savepoint { name } => {
                self.transaction.savepoint(kept_name(identifier(name))?)?;
                self.settings.savepoint();
                "SAVEPOINT"
            }
            Ast::ReleaseSavepoint { name } => {
                self.transaction.release(&identifier(name))?;
                self.settings.keep_savepoints(self.transaction.open_savepoints());
                "RELEASE"
            }
            Ast::Set(set) => self.set(set).map(|()| "SET")?,
            Ast::Reset(ast::ResetStatement { reset: ast::Reset::ConfigurationParameter(name) }) => {
                self.set_value(&name.to_string(), None).map(|()| "RESET")?
            }
            Ast::Reset(_) => {
                self.settings.reset_all();
                "RESET"
            }
            Ast::Prepare { name, data_types, statement } => {
                self.prepare(kept_name(identifier(name))?, data_types, statement).await.map(|()| "PREPARE")?
            }
            Ast::Execute { name: Some(name), parameters, into, using, .. } if into.is_empty() && using.is_empty() => {
                return self.execute_prepared(name, parameters).await;
            }
            Ast::ShowVariable { variable } => return Rows::text("SHOW", self.show(variable)?).map(Outcome::Rows),
            Ast::Fetch { name, direction, into: None, .. } => {
                return Ok(Outcome::Fetch { cursor: identifier(name), row_limit: fetch_limit(direction)? });
            }
            // There are no statistics to gather, and merges need no asking.
            Ast::Analyze(_) => "ANALYZE",
            Ast::Vacuum(_) => "VACUUM",
            // Pools send it to reset a connection.
            Ast::UNLISTEN { .. } => "UNLISTEN",
            _ => self.let_go(command)?,
        };
        Ok(Outcome::Done(tag.into()))
    }

    /// The commands that even a failed transaction takes.
    async fn end_transaction(&mut self, command: &Ast) -> Result<Option<&'static str>> {
        let failed = self.transaction.has_failed();
        match command {
            Ast::Rollback { savepoint: Some(name), .. } => {
                let number = self.transaction.roll_back_to(&identifier(name))?;
                self.portals
                    .retain(|_, portal| portal.savepoints_made < number || portal.lifetime() == Lifetime::Session);
                self.settings.keep_savepoints(self.transaction.open_savepoints());
                self.settings.roll_back_to_last_savepoint();
            }
            Ast::Commit { chain: false, .. } if !failed => {
                self.portals.retain(|_, portal| portal.lifetime() > Lifetime::Transaction);
                self.settings.undo_local();
                self.commit().await?;
                self.commit_portals();
                self.settings.commit();
                return Ok(Some("COMMIT"));
            }
            Ast::Commit { chain: false, .. } | Ast::Rollback { chain: false, .. } => {
                self.roll_back_portals();
                self.settings.roll_back();
                self.transaction.roll_back();
            }
            _ => return Ok(None),
        }
        Ok(Some("ROLLBACK"))
    }

    /// Closes all but the cursors `WITH HOLD`.
    pub fn commit_portals(&mut self) {
        for portal in self.portals.values_mut() {
            if let Progress::Suspended(Rows { lifetime: lifetime @ Lifetime::SessionIfCommitted, .. }) =
                &mut portal.progress
            {
                *lifetime = Lifetime::Session;
            }
        }
        self.roll_back_portals();
    }

    pub fn roll_back_portals(&mut self) {
        self.portals.retain(|_, portal| portal.lifetime() == Lifetime::Session);
    }

    /// The commands that free what a connection keeps. Anything else is not supported.
    fn let_go(&mut self, command: &Ast) -> Result<&'static str> {
        match command {
            Ast::Close { cursor: ast::CloseCursor::Specific { name } } => {
                let name = identifier(name);
                self.portals.remove(&name).ok_or_else(|| no_such_portal(&name))?;
            }
            Ast::Close { cursor: ast::CloseCursor::All } => {
                self.portals.clear();
                return Ok("CLOSE CURSOR ALL");
            }
            Ast::Deallocate { name, .. } if name.quote_style.is_none() && identifier(name) == "all" => {
                self.statements.clear();
                return Ok("DEALLOCATE ALL");
            }
            Ast::Deallocate { name, .. } => {
                let name = identifier(name);
                self.statements.remove(&name).ok_or_else(|| no_such_statement(&name))?;
            }
            Ast::Discard { object_type: ast::DiscardObject::ALL } => {
                // A pool would take the connection for a fresh one, and its next user's writes would never be committed.
                self.transaction.refuse_in_block("DISCARD ALL")?;
                self.statements.clear();
                self.portals.clear();
                self.settings.reset_all();
                self.transaction.forget_sequences();
                self.temporary = None;
            }
            Ast::Discard { object_type: ast::DiscardObject::TEMP } => {
                self.transaction.refuse_in_block("DISCARD TEMP")?;
                self.temporary = None;
                return Ok("DISCARD TEMP");
            }
            // Only the first words, since the rest may hold a secret.
            _ => return Err(Error::unsupported(command.to_string().split(' ').take(2).collect::<Vec<_>>().join(" "))),
        }
        Ok(match command {
            Ast::Close { .. } => "CLOSE CURSOR",
            Ast::Deallocate { .. } => "DEALLOCATE",
            _ => "DISCARD ALL",
        })
    }

    pub fn default_mode(&self) -> Mode {
        let isolation = self.settings.chosen(DEFAULT_ISOLATION).and_then(isolation_named);
        let read_only = self.settings.chosen(DEFAULT_READ_ONLY) == Some("on");
        Mode { isolation: isolation.unwrap_or_default(), read_only }
    }

    fn set(&mut self, set: &ast::Set) -> Result<()> {
        match set {
            ast::Set::SingleAssignment { scope, hivevar: _, variable, values } => {
                let is_path = variable.to_string().eq_ignore_ascii_case("search_path");
                let item = |value: &ast::Expr| match value {
                    ast::Expr::Identifier(word) if is_path => sql::spelled(&sql::identifier(word)),
                    _ => setting_value(value),
                };
                let value = values.iter().map(item).collect::<Vec<_>>().join(", ");
                let is_default = matches!(&values[..], [only] if only.to_string().eq_ignore_ascii_case("default"));
                let value = (!is_default).then_some(&*value);
                self.change_setting(&variable.to_string(), value, *scope == Some(ast::ContextModifier::Local))
            }
            ast::Set::SetTimeZone { local, value: ast::Expr::Interval(interval) } => {
                let unit = interval.leading_field.as_ref().filter(|_| interval.last_field.is_none());
                let text = format!(
                    "{} {}",
                    setting_value(&interval.value),
                    unit.map_or_else(String::new, ToString::to_string)
                );
                self.change_setting("timezone", Some(sql::Zone::of_interval(&text)?.name()), *local)
            }
            ast::Set::SetTimeZone { local, value } => {
                let is_default = ["default", "local"].iter().any(|word| value.to_string().eq_ignore_ascii_case(word));
                self.change_setting("timezone", (!is_default).then_some(&*setting_value(value)), *local)
            }
            ast::Set::SetNames { charset_name, .. } => self.set_value("client_encoding", Some(&charset_name.value)),
            ast::Set::SetTransaction { modes, snapshot: None, session: false } => {
                self.transaction.set_mode(with_modes(self.transaction.mode(), modes))
            }
            ast::Set::SetTransaction { modes, snapshot: None, session: true } => {
                let Mode { isolation, read_only } = with_modes(self.default_mode(), modes);
                modes.iter().try_for_each(|named| match named {
                    TransactionMode::IsolationLevel(_) => self.set_value(DEFAULT_ISOLATION, isolation_name(isolation)),
                    TransactionMode::AccessMode(_) => {
                        self.set_value(DEFAULT_READ_ONLY, Some(if read_only { "on" } else { "off" }))
                    }
                })
            }
            other => Err(Error::unsupported(other)),
        }
    }

    fn set_value(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        self.change_setting(name, value, false)
    }

    pub fn change_setting(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        if name.trim_matches('"').eq_ignore_ascii_case("transaction_isolation") {
            let isolation = value.map_or(Some(self.default_mode().isolation), isolation_named).ok_or_else(|| {
                Error::new(SqlState::INVALID_PARAMETER_VALUE, "invalid value for parameter \"transaction_isolation\"")
            })?;
            return self.transaction.set_mode(Mode { isolation, ..self.transaction.mode() });
        }
        let set = if is_local { Settings::set_local } else { Settings::set };
        set(&mut self.settings, name.trim_matches('"'), value)
    }

    /// The settings that the transaction keeps.
    pub fn transaction_settings<'a>(&self) -> [(&'static str, &'a str); 2] {
        let Mode { isolation, read_only } = self.transaction.mode();
        [
            ("transaction_isolation", isolation_name(isolation).unwrap_or("read committed")),
            ("transaction_read_only", if read_only { "on" } else { "off" }),
        ]
    }

    /// Columns, each with its name.
    fn show(&self, words: &[ast::Ident]) -> Result<Vec<(String, Vec<String>)>> {
        let name = words.iter().map(identifier).collect::<Vec<_>>().join("_");
        let [isolation, read_only] = self.transaction_settings();
        let (name, value) = match name.as_str() {
            "all" => {
                let (names, values) = self.settings.all().map(|(name, value)| (name.into(), value.into())).unzip();
                return Ok(vec![("name".into(), names), ("setting".into(), values)]);
            }
            "transaction_isolation" | "transaction_isolation_level" => isolation,
            "transaction_read_only" => read_only,
            "timezone" | "time_zone" => ("TimeZone", self.settings.get("timezone")?),
            name => (name, self.settings.get(name)?),
        };
        Ok(vec![(name.into(), vec![value.into()])])
    }

    fn cursor(&self, name: &str) -> Result<&Portal> {
        self.portals.get(name).ok_or_else(|| no_such_portal(name))
    }

    pub async fn declare(&mut self, parsed: &Parsed, cursor: &sql::Declare, parameters: &[ScalarValue]) -> Result<()> {
        self.begin_statement(false)?;
        if !self.transaction.is_explicit() && !cursor.is_held {
            return Err(Error::unsupported("a cursor outside a transaction"));
        }
        let name = kept_name(cursor.name.clone())?;
        let mut rows = self.open(parsed, &cursor.rows, parameters).await?.for_cursor();
        if cursor.is_held {
            rows = self.interrupt.guard(&mut self.wire, rows.held(self.frontend.charge(0)?)).await?;
        }
        let mut parsed = Parsed::new(Some(Statement::clone(&cursor.rows)), &[]);
        parsed.schema = Some(rows.schema().clone());
        let (parsed, progress) = (Arc::new(parsed), Progress::Suspended(rows));
        let savepoints_made = self.transaction.savepoints_made();
        self.open_portal(
            name,
            Portal {
                parsed,
                parameters: Vec::new(),
                formats: Formats::default(),
                progress,
                savepoints_made,
                _memory: None,
            },
        )
    }
}

impl Portal {
    fn lifetime(&self) -> Lifetime {
        if let Progress::Suspended(rows) = &self.progress { rows.lifetime } else { Lifetime::Transaction }
    }
}

pub fn isolation_named(text: &str) -> Option<Isolation> {
    ISOLATIONS.into_iter().find(|(_, name)| name.eq_ignore_ascii_case(text)).map(|(isolation, _)| isolation)
}

fn isolation_name(isolation: Isolation) -> Option<&'static str> {
    ISOLATIONS.into_iter().find(|(named, _)| *named == isolation).map(|(_, name)| name)
}

fn with_modes(mode: Mode, changes: &[TransactionMode]) -> Mode {
    changes.iter().fold(mode, |mode, change| match change {
        TransactionMode::AccessMode(access) => Mode { read_only: *access == TransactionAccessMode::ReadOnly, ..mode },
        TransactionMode::IsolationLevel(level) => {
            let isolation = match level {
                TransactionIsolationLevel::Serializable => Isolation::Serializable,
                TransactionIsolationLevel::RepeatableRead | TransactionIsolationLevel::Snapshot => {
                    Isolation::RepeatableRead
                }
                TransactionIsolationLevel::ReadCommitted => Isolation::ReadCommitted,
                TransactionIsolationLevel::ReadUncommitted => Isolation::ReadUncommitted,
            };
            Mode { isolation, ..mode }
        }
    })
}

fn setting_value(value: &ast::Expr) -> String {
    match value {
        ast::Expr::Identifier(word) => word.value.clone(),
        ast::Expr::Value(literal) => literal.value.clone().into_string().unwrap_or_else(|| literal.to_string()),
        other => other.to_string(),
    }
}

fn fetch_limit(direction: &ast::FetchDirection) -> Result<Option<u64>> {
    let unsupported = || Error::unsupported(format!("FETCH {direction}"));
    match direction {
        ast::FetchDirection::All | ast::FetchDirection::ForwardAll => Ok(None),
        ast::FetchDirection::Next | ast::FetchDirection::Forward { limit: None } => Ok(Some(1)),
        ast::FetchDirection::Count { limit } | ast::FetchDirection::Forward { limit: Some(limit) } => {
            // A count of 0 asks for the last row again.
            limit.to_string().parse().ok().filter(|&count| count > 0).map(Some).ok_or_else(unsupported)
        }
        _ => Err(unsupported()),
    }
}
