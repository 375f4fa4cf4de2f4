//! `EXPLAIN ANALYZE`: runs a query, drops its rows, and says where the time went.
//!
//! All is timed on the query's own node. A scan's time runs from its request to its last row, so it includes the owners' work,
//! the network, and any wait for this node to take the rows.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::ScalarValue;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use repr::Time;

use super::Prepared;
use crate::{Result, Scan, SignedStream, Source};

/// A query may scan once for each of thousands of branches.
const MAX_LISTED_SCANS: usize = 100;

struct Timed {
    source: Arc<dyn Source>,
    scans: Arc<Mutex<Vec<ScanTiming>>>,
}

#[derive(Default)]
struct ScanTiming {
    what: String,
    rows: usize,
    first_row: Option<Duration>,
    all: Duration,
}

impl Timed {
    fn timed(&self, what: String, mut batches: SignedStream) -> SignedStream {
        let scans = self.scans.clone();
        let batches = async_stream::stream! {
            let began = Instant::now();
            let index = {
                let mut scans = scans.lock();
                scans.push(ScanTiming { what, ..ScanTiming::default() });
                scans.len() - 1
            };
            loop {
                let batch = batches.next().await;
                let rows = batch.iter().flatten().map(|batch| batch.num_rows()).sum();
                scans.lock()[index].note(rows, began.elapsed());
                let Some(batch) = batch else { break };
                yield batch;
            }
        };
        batches.boxed()
    }
}

impl ScanTiming {
    fn note(&mut self, rows: usize, elapsed: Duration) {
        self.rows += rows;
        self.first_row = self.first_row.or((rows > 0).then_some(elapsed));
        self.all = elapsed;
    }

    fn line(&self) -> String {
        let first = self.first_row.map(|first| format!(", the first after {}", millis(first))).unwrap_or_default();
        format!("  {}: {} row(s) in {}{first}", self.what, self.rows, millis(self.all))
    }
}

impl Source for Timed {
    fn time(&self) -> Time {
        self.source.time()
    }

    fn now(&self) -> Time {
        self.source.now()
    }

    fn in_use(&self) -> Box<dyn Send> {
        self.source.in_use()
    }

    fn scan(&self, scan: Arc<Scan>) -> SignedStream {
        self.timed(scan.describe(), self.source.scan(scan))
    }

    fn probe(&self, scan: Arc<Scan>) -> SignedStream {
        let what = match scan.filters_by_count() {
            true => format!("Check for negative counts in {}", scan.relation().name),
            false => format!("{}, for the keys of a join", scan.describe()),
        };
        self.timed(what, self.source.probe(scan))
    }
}

impl Prepared {
    /// The lines that follow the plan. It has taken `before` to get a time to read and a plan.
    pub async fn analyze(
        &self,
        source: Option<Arc<dyn Source>>,
        parameters: &[ScalarValue],
        before: Duration,
    ) -> Result<Vec<String>> {
        let scans = Arc::<Mutex<Vec<ScanTiming>>>::default();
        let source = source.map(|source| Arc::new(Timed { source, scans: scans.clone() }) as _);
        let mut run = pin!(async {
            let batches = self.query(source, parameters).await?;
            batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await
        });
        let began = Instant::now();
        let mut computing = Duration::ZERO;
        let rows = poll_fn(|context| {
            let polled = Instant::now();
            let outcome = run.as_mut().poll(context);
            computing += polled.elapsed();
            outcome
        });
        let rows = rows.await?;
        let all = began.elapsed();
        let mut lines = vec![format!("Waiting for the owners: {}", millis(all.saturating_sub(computing)))];
        let scans = scans.lock();
        lines.extend(scans.iter().take(MAX_LISTED_SCANS).map(ScanTiming::line));
        lines.extend(scans.get(MAX_LISTED_SCANS).map(|_| format!("  and {} more", scans.len() - MAX_LISTED_SCANS)));
        lines.push(format!("Computing on this node: {} row(s) in {}", rows, millis(computing)));
        lines.push(format!("Planning Time: {}", millis(before)));
        lines.push(format!("Execution Time: {}", millis(all)));
        Ok(lines)
    }
}

fn millis(duration: Duration) -> String {
    format!("{:.3} ms", duration.as_secs_f64() * 1e3)
}
