//! A client that reads by the short path for lookups. It asks for every key at once, so its answers are checked as any others.
//! It also reads for the outcome of each insert that ended with SQLSTATE 40003. One that it does not find must never appear.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use node::{Node, ReadPoint};
use sql::{Result, Session};
use tokio::time::sleep;

use super::{Clients, each_once};
use crate::context::{count, ms, pick, up_to};
use crate::history::{CUSTOMERS, Insert};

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
            let in_doubt = self.state().history.in_doubt.clone();
            let Some(point) = node.read_point().await else { continue };
            let time = point.time;
            assert!(time >= known, "a lookup is at {time}, though {known} was complete before it began");
            for id in in_doubt {
                self.settle(node, &point, id).await?;
            }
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

    async fn settle(&self, node: &Node, point: &ReadPoint, id: i64) -> Result<()> {
        let query = sql::parse(&format!("SELECT id FROM notes WHERE id = {id}"))?.remove(0);
        let plan = Session::default().prepare(&point.catalog, &query, &[])?;
        let lookup = plan.lookup(&[], point.time, point.time).expect("it fixes a key");
        let Some(answer) = node.look_up(point, &lookup).await else { return Ok(()) };
        self.record(|state| {
            state.history.in_doubt.remove(&id);
            if answer.num_rows() == 0 {
                state.history.end_insert(id, Insert::Refused);
            }
            count("doubts settled", 1);
        });
        Ok(())
    }
}
