//! `pg_stat_activity`, and the functions that stop what it lists.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, StringArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use sql::visit::{visit_expressions, visit_relations};
use sql::{Error, Result, Rights, SqlState, ast};

use super::tables::{Column, column, users};
use super::{Context, function_name, parts};
use crate::activity::{Activity, Backend, Signal, State};

const SIGNALS: [(&str, Signal); 2] =
    [("pg_cancel_backend", Signal::Cancel), ("pg_terminate_backend", Signal::Terminate)];

/// The cluster's connections, as of the start of one query.
pub struct Backends {
    activity: Activity,
    all: Vec<Backend>,
}

impl Backends {
    /// Other nodes are asked only if `query` needs them.
    pub async fn for_query(query: &ast::Query, activity: &Activity) -> Self {
        let stop_if = |found| if found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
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
    fn signal(&self, pid: i64, signal: Signal) -> Result<bool> {
        let Some(backend) = self.backends.all.iter().find(|it| i64::from(it.pid) == pid) else { return Ok(false) };
        if backend.user != *self.user && !self.administers() {
            return Err(Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied to stop another user's connection",
            )
            .with_hint("That takes ADMINISTER."));
        }
        self.backends.activity.signal(backend, signal);
        Ok(true)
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
        instant("backend_start", |it| Some(it.began_at)),
        instant("xact_start", |it| it.transaction_began_at),
        instant("query_start", |it| it.query_began_at),
        instant("state_change", |it| Some(it.state_changed_at)),
        column::<StringArray, _, _>("state", &rows, |row| row.1.map(state)),
        column::<StringArray, _, _>("query", &rows, |row| row.1.map_or("<insufficient privilege>", |it| &it.query)),
        column::<StringArray, _, _>("node", &rows, |row| row.0.node.to_string()),
    ]
}

pub fn functions(context: Arc<Context>) -> impl Iterator<Item = (String, (Arc<ScalarUDF>, sql::SqlType))> {
    SIGNALS.into_iter().map(move |(name, signal)| {
        // Being volatile, it is called only when the query runs, and only for the rows that reach it.
        let signature =
            Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], Volatility::Volatile);
        let function = Signalling { name, signal, signature, context: context.clone() };
        (name.to_owned(), (Arc::new(function.into()), sql::SqlType::Boolean))
    })
}

struct Signalling {
    name: &'static str,
    signal: Signal,
    signature: Signature,
    context: Arc<Context>,
}

impl ScalarUDFImpl for Signalling {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        let [pids] = &arguments.args[..] else {
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, format!("{}() takes one integer", self.name)).raise());
        };
        let pids = pids.to_array(arguments.number_rows)?;
        let pids = sql::convert(&pids, &sql::SqlType::Int64).map_err(Error::raise)?;
        let signal = |pid: Option<i64>| pid.map(|pid| self.context.signal(pid, self.signal)).transpose();
        let found = pids.as_primitive::<Int64Type>().iter().map(signal).collect::<Result<BooleanArray>>();
        Ok(ColumnarValue::Array(Arc::new(found.map_err(Error::raise)?)))
    }
}

impl std::fmt::Debug for Signalling {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.name)
    }
}

impl PartialEq for Signalling {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Signalling {}

impl std::hash::Hash for Signalling {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
