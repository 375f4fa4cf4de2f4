//! `deltrie drain`: moves everything off a node, and returns only once that node can be stopped without loss.

use std::time::Duration;

use anyhow::Context;
use node::Address;
use serde_json::{Value, json};

use crate::remote::{self, Remote};
use crate::status;

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node that is to leave. One that is down is forgotten
    #[arg(value_name = "H:P")]
    node: Address,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (leaving, login) = (arguments.node.to_string(), arguments.remote.login()?);
    let login = login.as_ref();
    // The node that leaves stops hearing of the cluster, so another is asked.
    let first = status::fetch(&arguments.remote.at, login).await?;
    let mut others = nodes(&first).filter(|node| node["up"] == true).filter_map(|node| node["address"].as_str());
    let at = others.find(|address| *address != leaving).context("no other node is up")?;

    let request = json!({ "node": leaving });
    remote::call(at, login, "/drain", Some(&request)).await?;
    println!("Draining {leaving}. Ctrl-C stops the waiting, and not the drain.");
    loop {
        let status = status::fetch(at, login).await?;
        match nodes(&status).find(|node| node["address"] == *leaving) {
            None if status["ready"] == true => break,
            // A failure can call a drain off. Asking again either resumes it or says why not.
            Some(node) if node["draining"] != true => drop(remote::call(at, login, "/drain", Some(&request)).await?),
            _ => {}
        }
        tokio::time::sleep(POLL).await;
    }
    println!("{leaving} has left the cluster, and can be stopped. If it is started again, it joins again.");
    Ok(())
}

fn nodes(status: &Value) -> impl Iterator<Item = &Value> {
    status["nodes"].as_array().into_iter().flatten()
}
