//! A catalog and three workers, driven by SQL. Every change is a tick, and every scan goes through its bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use dataflow::Input;
use dataflow::local::LocalCluster;
use datafusion::common::ScalarValue;
use futures::{StreamExt, TryStreamExt, stream};
use repr::{ArrangementId, Time};
use sql::{Catalog, Error, Prepared, Result, Scan, Session, SignedStream, Source, Statement};
use trace::Updates;

/// 2030-01-01 00:00:00 UTC.
pub const START: Time = Time(1_893_456_000_000);

pub type Rows = Vec<Vec<String>>;

pub struct Engine {
    pub catalog: Arc<Catalog>,
    cluster: LocalCluster,
    pub session: Session,
    /// Who changes the catalog, if not an administrator.
    pub user: Option<Arc<str>>,
    runtime: tokio::runtime::Runtime,
}

struct Contents {
    time: Time,
    catalog: Arc<Catalog>,
    arrangements: BTreeMap<ArrangementId, Result<Vec<Updates>, String>>,
}

impl Source for Contents {
    fn time(&self) -> Time {
        self.time
    }

    fn scan(&self, scan: Arc<Scan>) -> SignedStream {
        let scan = Scan::decode(&self.catalog, &scan.encode().unwrap()).unwrap();
        let apply = |updates: &Updates| {
            let updates = scan.keys().map_or_else(|| updates.clone(), |keys| under(keys, updates));
            let columns = scan.columns().iter().map(|&column| updates.columns[column].clone()).collect();
            scan.apply(&trace::Updates { columns, ..updates })
        };
        stream::iter(match &self.arrangements[&scan.arrangement()] {
            Ok(all) => all.iter().map(apply).collect(),
            Err(text) => vec![Err(Error::from_error_row(&scan.relation().name, text))],
        })
        .boxed()
    }
}

/// The updates that a node would find by probing for `keys`.
fn under(keys: &[arrow::array::ArrayRef], updates: &Updates) -> Updates {
    let key = |columns: &[arrow::array::ArrayRef], row| {
        Vec::from_iter(columns[..keys.len()].iter().map(|column| ScalarValue::try_from_array(column, row).unwrap()))
    };
    let matches = |probe| (0..updates.len()).filter(move |&row| key(&updates.columns, row) == key(keys, probe));
    updates.take(&(0..keys[0].len()).flat_map(matches).map(|row| row as u32).collect()).unwrap()
}

impl Engine {
    pub fn new(setup: &str) -> Self {
        let catalog = Arc::new(Catalog::default());
        let mut engine = Self {
            cluster: LocalCluster::new(3, catalog.plan(), START).unwrap(),
            catalog,
            session: Session::default(),
            user: None,
            runtime: tokio::runtime::Builder::new_current_thread().build().unwrap(),
        };
        engine.run(setup).unwrap();
        engine
    }

    /// Runs statements, and gives the last one's rows.
    pub fn run(&mut self, text: &str) -> Result<Rows> {
        self.run_with(text, &[])
    }

    pub fn run_with(&mut self, text: &str, parameters: &[ScalarValue]) -> Result<Rows> {
        sql::parse(text)?.iter().try_fold(Vec::new(), |_, statement| self.run_one(statement, parameters))
    }

    /// A query's rows, sorted, as `a|b; c|d`.
    pub fn rows(&mut self, query: &str) -> String {
        let mut rows = Vec::from_iter(self.run(query).unwrap().iter().map(|row| row.join("|")));
        rows.sort();
        rows.join("; ")
    }

    /// The SQLSTATE and the message of the error that `text` must give.
    pub fn refusal(&mut self, text: &str) -> String {
        let error = self.run(text).expect_err(text);
        format!("{} {}", error.sqlstate.as_str(), error.message)
    }

    /// A query's rows, with each materialized view computed, as it is after uncommitted writes to its tables.
    pub fn run_computing_views(&mut self, query: &str) -> Result<Rows> {
        let tables = self.catalog.relations().filter(|relation| relation.is_table());
        let catalog = Arc::new(self.catalog.after_writes_to(tables.map(|table| table.id)));
        self.run_prepared(&self.session.prepare(&catalog, &sql::parse(query)?[0], &[])?, &[])
    }

    pub fn prepare(&self, text: &str) -> Result<Prepared> {
        self.session.prepare(&self.catalog, &sql::parse(text)?[0], &[])
    }

    /// All that the workers have read so far to keep views up to date.
    pub fn work_updates(&self) -> u64 {
        self.cluster.workers().iter().flat_map(|worker| worker.stats()).map(|stats| stats.work_updates).sum()
    }

    pub fn advance_to(&mut self, time: Time) {
        self.cluster.tick(time, Vec::new()).unwrap();
    }

    fn tick(&mut self, inputs: Vec<Input>) {
        self.cluster.tick(Time(self.cluster.time().0 + 1), inputs).unwrap();
    }

    fn run_one(&mut self, statement: &Statement, parameters: &[ScalarValue]) -> Result<Rows> {
        match statement {
            Statement::Alter(alter) => {
                let mut alter = alter.within(self.session.zone(), self.session.path());
                alter.user.clone_from(&self.user);
                if let Some(catalog) = self.catalog.alter(&alter)?.catalog {
                    self.catalog = Arc::new(catalog);
                    self.cluster.set_plan(&self.catalog.plan());
                    self.tick(Vec::new());
                }
                Ok(Vec::new())
            }
            Statement::User(change) => {
                let altered = sql::Change::User(change.clone(), String::new()).apply(&self.catalog)?;
                self.catalog = altered.catalog.map_or_else(|| self.catalog.clone(), Arc::new);
                Ok(Vec::new())
            }
            Statement::Explain(subject) => Ok(self
                .catalog
                .explain(subject, &sql::Session::default(), &Default::default())?
                .into_iter()
                .map(|line| vec![line])
                .collect()),
            _ => self.run_prepared(&self.session.prepare(&self.catalog, statement, &[])?, parameters),
        }
    }

    pub fn run_prepared(&mut self, prepared: &Prepared, parameters: &[ScalarValue]) -> Result<Rows> {
        let source = prepared.needs_source().then(|| self.contents(prepared));
        let Some(table) = prepared.target() else {
            let batches = async { prepared.query(source, parameters).await?.try_collect::<Vec<_>>().await };
            return Ok(self.runtime.block_on(batches)?.iter().flat_map(cells).collect());
        };
        let changes = self.runtime.block_on(prepared.write(source, parameters, 64 << 20))?;
        let input = |(index, batch): (usize, &RecordBatch)| Input {
            table: ArrangementId(table.id.0),
            updates: table.updates(batch, START),
            presorted: None,
            producer: "test".into(),
            ordinal: (index as u64) << 32,
        };
        self.tick(changes.batches.iter().enumerate().map(input).collect());
        if prepared.schema().fields().is_empty() {
            return Ok(vec![vec![changes.rows.to_string()]]);
        }
        Ok(changes.returned.iter().flat_map(cells).collect())
    }

    fn contents(&self, prepared: &Prepared) -> Arc<dyn Source> {
        let is_read = |id| prepared.reads().iter().any(|read| read.id == id);
        let read = self.catalog.relations().filter(|relation| match relation.kind {
            sql::Kind::Index { on } => is_read(on),
            _ => is_read(relation.id),
        });
        let ids = read.map(|relation| relation.layout.as_ref().unwrap().arrangement);
        let arrangements = ids.map(|id| (id, self.cluster.read(id))).collect();
        Arc::new(Contents { time: self.cluster.time(), catalog: self.catalog.clone(), arrangements })
    }
}

/// Each value as psql would print it, but for the digits of numbers.
pub fn cells(batch: &RecordBatch) -> Rows {
    let options = FormatOptions::new()
        .with_null("NULL")
        .with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f"))
        .with_timestamp_tz_format(Some("%Y-%m-%d %H:%M:%S%.f+00"));
    let columns =
        Vec::from_iter(batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()));
    let cell = |column: usize, row| match columns[column].value(row).to_string() {
        text if batch.column(column).data_type() == &arrow::datatypes::DataType::Boolean && text != "NULL" => {
            text[..1].to_owned()
        }
        text if batch.column(column).data_type().is_temporal() && text.contains('.') => {
            let (time, zone) = text.split_at(text.find('+').unwrap_or(text.len()));
            format!("{}{zone}", time.trim_end_matches('0'))
        }
        text => text,
    };
    (0..batch.num_rows()).map(|row| (0..columns.len()).map(|column| cell(column, row)).collect()).collect()
}
