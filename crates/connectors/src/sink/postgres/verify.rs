//! Compares a sink's table with its relation, at the time that the table has in one of PostgreSQL's snapshots.
//!
//! Our rows go to a temporary table, and the server compares. So they get the types that the sink's writes give them.
//! A repair compares again while it has locked the sink's time, and changes only the rows that differ.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use futures::{SinkExt, StreamExt, TryStreamExt};
use sql::{DIFF, Result, Source};

use super::owner::{Contents, Owner};
use super::statements::Statements;
use super::{Table, put_fields};
use crate::postgres::describe;
use crate::sink::pairs::Pairs;
use crate::sink::{DIVERGED, NOT_UNIQUE, diffs};
use crate::task::Task;
use crate::verify::{Findings, SinkPoint};

/// Each may be large, and few differ as a rule.
const ROWS_AT_ONCE: usize = 64;

pub async fn verify(task: &Task, repairs: bool) -> Result<Findings> {
    let (held, began) = (task.node.read(None).await?, Instant::now());
    let in_use = held.in_use();
    let mut table = Table::connect(&task.options, &SinkPoint::columns(task, held.time())?).await?;
    let watch = table.watch.clone();
    let work = async {
        let begin = table.ownership.begin_reading();
        let delivered = loop {
            table.run(&begin).await?;
            let delivered = table.ownership.owner(&table.client).await?.as_ref().map(Owner::delivered);
            if !SinkPoint::is_worth_waiting(task, &held, delivered.as_ref(), began).await {
                break delivered;
            }
            table.run("ROLLBACK").await?;
        };
        let point = SinkPoint::at(task, delivered.as_ref()).await?;
        drop((held, in_use));
        let mut findings = table.compare(point, None).await?;
        table.run("ROLLBACK").await?;
        if repairs && findings.differs() {
            table.repair(task).await.map_err(|error| match error.sqlstate {
                NOT_UNIQUE | DIVERGED => error.with_hint("ALTER SINK ... SET (replace = true) fills the table again."),
                _ => error,
            })?;
            findings.remarks.push("repaired".to_owned());
        }
        Ok(findings)
    };
    watch.over(Box::pin(work)).await
}

impl Table {
    async fn repair(&mut self, task: &Task) -> Result<()> {
        self.run(&format!("BEGIN; {}", self.ownership.lock())).await?;
        let delivered = self.ownership.owner(&self.client).await?.as_ref().map(Owner::delivered);
        let mut corrections = Pairs::default();
        self.compare(SinkPoint::at(task, delivered.as_ref()).await?, Some(&mut corrections)).await?;
        self.run(Statements::FORGET_CHANGES).await?;
        self.ownership.contents = Contents::measure(&self.client, &self.statements.measure()).await?;
        self.apply(corrections).await?;
        self.run("COMMIT").await.map(drop)
    }

    async fn compare(&self, point: SinkPoint, mut corrections: Option<&mut Pairs>) -> Result<Findings> {
        let (mut findings, mut stored) = (point.findings(), point.reading.scan(point.columns.scan.clone()));
        let mut copy = self.copy(Statements::COPY_CHANGES).await?;
        while let Some(rows) = stored.try_next().await? {
            findings.count(&rows);
            let (texts, mut lines) = (self.texts_of(&rows)?, Vec::new());
            for (row, diff) in diffs(&rows).iter().enumerate() {
                lines.extend(diff.to_string().bytes().chain([b'\t']));
                put_fields(&texts, row, &mut lines);
                lines.push(b'\n');
            }
            copy.send(lines.into()).await.map_err(|error| describe(&error))?;
        }
        copy.as_mut().finish().await.map_err(|error| describe(&error))?;
        let SinkPoint { reading, columns, .. } = point;
        drop((stored, reading));

        let found = self.client.query_raw(&self.statements.differences(), [0_i32; 0]).await;
        let mut found = std::pin::pin!(found.map_err(|error| describe(&error))?.chunks(ROWS_AT_ONCE));
        while let Some(rows) = found.next().await {
            let rows = rows.into_iter().collect::<Result<Vec<_>, _>>().map_err(|error| describe(&error))?;
            let column = |at: usize| StringArray::from_iter(rows.iter().map(|row| row.get::<_, Option<&str>>(at)));
            let texts = Vec::from_iter((0..self.width).map(column));
            let surpluses = Int64Array::from_iter_values(rows.iter().map(|row| row.get(self.width)));
            if let Some(pairs) = &mut corrections {
                for (row, &surplus) in surpluses.values().iter().enumerate() {
                    let (mut key, mut line) = (Vec::new(), Vec::new());
                    put_fields(self.key.iter().map(|&column| &texts[column]), row, &mut key);
                    put_fields(&texts, row, &mut line);
                    pairs.push(&key, &line, surplus)?;
                }
            }
            let names = columns.schema.fields().iter().map(|field| field.name().as_str()).chain([DIFF]);
            let columns = texts.into_iter().map(|it| Arc::new(it) as ArrayRef).chain([Arc::new(surpluses) as _]);
            findings.note_all(&RecordBatch::try_from_iter(names.zip(columns))?)?;
        }
        Ok(findings)
    }
}
