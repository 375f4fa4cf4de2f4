//! `pg_stat_activity`, and the functions that stop what it lists.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, StringArray, TimestampMicrosecondArray};
use sql::visit::{visit_expressions, visit_relations};
use sql::{Error, Result, Rights, SqlState, ast};

use super::plan::stop_if;
use super::tables::{Column, column, users};
use super::{Context, function_name, parts};
use crate::activity::{Activity, Backend, Signal, State};

pub const SIGNALS: [(&str, Signal); 2] =
    [("pg_cancel_backend", Signal::Cancel), ("pg_terminate_backend", Signal::Terminate)];

/// The cluster's connections, as of the start of one query.
pub struct Backends {
    activity: Activity,
    all: Vec<Backend>,
}

impl Backends {
    /// Other nodes are asked only if `query` needs them.
    pub async fn for_query(query: &ast::Query, activity: &Activity) -> Self {
        let lists =
            visit_relations(query, |name| stop_if(parts(name).last().is_some_and(|it| it == "pg_stat_activity")));
        let signals = visit_expressions(query, |part| {
            stop_if(function_name(part).is_some_and(|name| SIGNALS.iter().any(|(known, _)| *known == name)))
        });
        let all = if lists.is_break() || signals.is_break() { activity.list().await } else { Vec::new() };
        Self { activity: activity.clone(), all }
    }
}

impl Context {
    fn administers(&self) -> bool {
        users(&self.catalog).any(|(_, name, rights)| *name == *self.user && rights == Rights::Administer)
    }

    /// Says whether there is such a connection.
    pub(super) fn signal(&self, arguments: &[Option<String>], signal: Signal) -> Result<Option<bool>> {
        let pid: i64 = match arguments {
            [None] => return Ok(None),
            [Some(pid)] if let Ok(pid) = pid.parse() => pid,
            _ => {
                return Err(Error::new(
                    SqlState::UNDEFINED_FUNCTION,
                    "a connection is stopped by one integer, its pid",
                ));
            }
        };
        let Some(backend) = self.backends.all.iter().find(|it| i64::from(it.pid) == pid) else {
            return Ok(Some(false));
        };
        if backend.user != *self.user && !self.administers() {
            return Err(Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied to stop another user's connection",
            )
            .with_hint("That takes ADMINISTER."));
        }
        self.backends.activity.signal(backend, signal);
        Ok(Some(true))
    }
}

/// As in PostgreSQL, anybody may see who is connected, but not from where or what they do.
pub fn table(context: &Context) -> Vec<Column> {
    let administers = context.administers();
    let shown = |backend| Some(backend).filter(|it: &&Backend| administers || it.user == *context.user);
    let rows = Vec::from_iter(context.backends.all.iter().map(|backend| (backend, shown(backend))));
    let instant = |name, micros: fn(&Backend) -> Option<i64>| {
        let values = TimestampMicrosecondArray::from_iter(rows.iter().map(|row| micros(row.1?)));
        (name, Arc::new(values.with_timezone("UTC")) as ArrayRef, true)
    };
    let state = |backend: &Backend| match backend.state {
        State::Active => "active",
        State::Idle => "idle",
        State::IdleInTransaction => "idle in transaction",
        State::IdleInFailedTransaction => "idle in transaction (aborted)",
    };
    let oid = |user: &str| users(&context.catalog).find(|(_, name, _)| *name == user).map(|(oid, ..)| oid);
    vec![
        column::<Int32Array, _, _>("pid", &rows, |row| row.0.pid),
        column::<Int32Array, _, _>("usesysid", &rows, |row| oid(&row.0.user)),
        column::<StringArray, _, _>("usename", &rows, |row| row.0.user.as_str()),
        column::<StringArray, _, _>("application_name", &rows, |row| row.0.application.as_str()),
        column::<StringArray, _, _>("client_addr", &rows, |row| row.1.map(|it| it.client.as_str())),
        column::<Int32Array, _, _>("client_port", &rows, |row| row.1.map(|it| i32::from(it.client_port))),
        Ok(instant("backend_start", |it| Some(it.began_at))),
        Ok(instant("xact_start", |it| it.transaction_began_at)),
        Ok(instant("query_start", |it| it.query_began_at)),
        Ok(instant("state_change", |it| Some(it.state_changed_at))),
        column::<StringArray, _, _>("state", &rows, |row| row.1.map(state)),
        column::<StringArray, _, _>("query", &rows, |row| row.1.map_or("<insufficient privilege>", |it| &it.query)),
        column::<StringArray, _, _>("node", &rows, |row| row.0.node.to_string()),
    ]
}
