//! A client that reads by the short path for lookups. It asks for every key at once, so its answers are checked as any others.
//! It also reads for the outcome of each insert that ended with SQLSTATE 40003. One that it does not find must never appear.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use node::{Node, ReadPoint, Time};
use sql::{Result, Session, Statement};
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
        for _ in 0..LOOKUPS_A_SESSION {
            sleep(up_to(ms(300))).await;
            let in_doubt = self.state().history.in_doubt.clone();
            for id in in_doubt {
                self.settle(node, id).await?;
            }
            let known = self.state().history.latest;
            // A node that is cut off may reach no owner, and still must not take its own time for the latest.
            let (point, answer) = tokio::join!(node.read_point(), answer(node, &query));
            assert!(
                point.is_none_or(|point| point.time >= known),
                "a read misses {known}, which was complete before it"
            );
            let Some((answer, time)) = answer else { continue };
            assert!(time >= known, "a lookup is at {time}, though {known} was complete before it began");
            let counts: ArrayRef = Arc::new(Int64Array::from_value(1, answer.num_rows()));
            let columns = answer.columns().iter().cloned().chain([counts]);
            let rows = each_once(&[RecordBatch::try_from_iter(columns.map(|column| ("", column)))?]);
            self.record(|state| state.history.answer(time, relation, rows));
            count("lookups", 1);
        }
        Ok(())
    }

    async fn settle(&self, node: &Node, id: i64) -> Result<()> {
        let query = sql::parse(&format!("SELECT id FROM notes WHERE id = {id}"))?.remove(0);
        let Some((answer, _)) = answer(node, &query).await else { return Ok(()) };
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

async fn answer(node: &Node, query: &Statement) -> Option<(RecordBatch, Time)> {
    let plan = |point: &ReadPoint| {
        let plan = Session::default().prepare(&point.catalog, query, &[]).ok()?;
        Some(plan.lookup(&[], point.time, point.time).expect("it fixes a key"))
    };
    node.look_up(plan).await
}
