//! A client that reads by the short path for lookups. It asks for every key at once, so its answers are checked as any others.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use node::Node;
use sql::{Result, Session};
use tokio::time::sleep;

use super::{Clients, each_once};
use crate::context::{count, ms, pick, up_to};
use crate::history::CUSTOMERS;

const KEYED: [(&str, &str); 3] = [("customers", "id"), ("totals", "region"), ("largest", "customer")];
const LOOKUPS_A_SESSION: usize = 20;

impl Clients {
    pub(super) async fn look_up(&self, node: &Node) -> Result<()> {
        let (relation, key) = pick(&KEYED);
        let keys = Vec::from_iter((0..CUSTOMERS).map(|key| key.to_string())).join(", ");
        let query = sql::parse(&format!("SELECT * FROM {relation} WHERE {key} IN ({keys})"))?.remove(0);
        let session = Session::default();
        for _ in 0..LOOKUPS_A_SESSION {
            sleep(up_to(ms(300))).await;
            let known = self.state().history.latest;
            let Some(point) = node.read_point().await else { continue };
            let time = point.time;
            assert!(time >= known, "a lookup is at {time}, though {known} was complete before it began");
            let lookup = session.prepare(&point.catalog, &query, &[])?.lookup(&[], time, time).expect("it fixes a key");
            let Some(answer) = node.look_up(&point, &lookup).await else { continue };
            let counts: ArrayRef = Arc::new(Int64Array::from_value(1, answer.num_rows()));
            let columns = answer.columns().iter().cloned().chain([counts]);
            let rows = each_once(&[RecordBatch::try_from_iter(columns.map(|column| ("", column)))?]);
            self.record(|state| state.history.answer(time, relation, rows));
            count("lookups", 1);
        }
        Ok(())
    }
}
