//! The actions behind `deltrie backup` and `deltrie restore`.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use session::Frontend;
use session::access::Caller;
use sql::Result;

use super::from_json;

pub fn require_current_command(body: &[u8]) -> Result<()> {
    from_json::<session::backups::Saver>("the action's body", body)?.require_current()
}

pub fn back_up(
    frontend: Arc<Frontend>,
    caller: Caller,
    body: &[u8],
) -> Result<BoxStream<'static, Result<arrow_flight::Result>>> {
    let reports = frontend.back_up(caller, from_json("the action's body", body)?);
    Ok(reports
        .map_ok(|report| arrow_flight::Result::new(serde_json::to_vec(&report).expect("a report is JSON")))
        .boxed())
}

/// The answer's stream opens at once, since a large catalog takes longer than a client waits for that.
pub fn prove_definitions(frontend: Arc<Frontend>, caller: Caller) -> BoxStream<'static, Result<arrow_flight::Result>> {
    let proof = async move { frontend.prove_definitions(&caller).await };
    stream::once(proof).map_ok(|proof| arrow_flight::Result::new(json!(proof).to_string())).boxed()
}

pub async fn restore_connectors(frontend: &Frontend, caller: &Caller, body: &[u8]) -> Result<Value> {
    Ok(json!(frontend.restore_connectors(caller, from_json("the action's body", body)?).await?))
}

pub async fn restore_users(frontend: &Frontend, caller: &Caller, body: &[u8]) -> Result<Value> {
    Ok(json!(frontend.restore_users(caller, from_json("the action's body", body)?).await?))
}
