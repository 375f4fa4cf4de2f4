//! Larchmont's tables and views, planned from their SQL.

use arrow::array::RecordBatch;
use dataflow::{Input, Worker};
use larchmont::workload::{self, Answers, Batch, Format, Relation};
use repr::Time;
use sql::{Catalog, Statement};
use trace::Read;

pub struct Job {
    pub catalog: Catalog,
    format: Format,
}

impl Job {
    pub fn new(format: Format, hot: bool) -> sql::Result<Job> {
        let mut catalog = Catalog::default();
        for statement in sql::parse(&workload::statements(format, hot).join(";"))? {
            if let Statement::Alter(alter) = statement {
                catalog = catalog.alter(&alter)?.catalog.unwrap_or(catalog);
            }
        }
        Ok(Job { catalog, format })
    }

    /// A batch as the gateway would hand it over.
    pub fn inputs(&self, batch: &Batch) -> Vec<Input> {
        let tables = [("parcels", self.format.parcels(&batch.parcels)), ("routes", self.format.routes(&batch.routes))];
        tables.iter().filter_map(|(table, rows)| self.input(table, rows)).collect()
    }

    /// The rows of `depots`, if the job has that table.
    pub fn depots(&self) -> Option<Input> {
        self.input("depots", &self.format.depots(&workload::depots()))
    }

    fn input(&self, table: &str, rows: &RecordBatch) -> Option<Input> {
        let table = self.catalog.table(table).ok()?;
        let updates = table.updates(&table.check(rows).expect("the generator's rows fit"), Time::MIN);
        Some(Input {
            table: table.layout.as_ref()?.arrangement,
            updates,
            presorted: None,
            producer: "".into(),
            ordinal: 0,
        })
    }

    /// The digests of one worker's shards.
    pub fn answers(&self, worker: &Worker, time: Time) -> Answers {
        let mut answers = Answers::default();
        for relation in Relation::ALL {
            let Some(layout) = self.catalog.relation(relation.name()).ok().and_then(|found| found.layout.as_ref())
            else {
                continue;
            };
            let reader = worker.reader(layout.arrangement).expect("every view is built");
            assert_eq!(reader.error_at(time), None);
            for updates in reader.read(Read::contents(time).project(layout.columns.clone())) {
                let updates = updates.expect("counts fit");
                let columns =
                    Vec::from_iter(updates.columns.iter().map(|each| Format::numbers(each).expect("numbers")));
                for (at, &diff) in updates.diffs.iter().enumerate() {
                    answers.add(relation, &Vec::from_iter(columns.iter().map(|column| column[at])), diff);
                }
            }
        }
        answers
    }
}
