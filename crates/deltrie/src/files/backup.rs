//! `deltrie backup`: the nodes store the tables' pieces, and this command then stores the manifest.
//!
//! After a failure it asks again, of another node. That attempt is of a later time, and sends only what is still lacking.

mod descent;
pub mod migrate;
pub mod restore;
pub(super) mod rows;

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use backup::{Address, Bucket, Location, Manifest, Progress, Report, Request};
use client::{Client, Failure};
use futures::TryStreamExt;
use indicatif::{HumanBytes, ProgressBar};

use super::restore::{require_none_abandoned, require_none_under_way};
use super::{progress_bar, require_proved};
use crate::local_paths::refuse_url;
use crate::output::{remark, say};
use crate::remote::Remote;

const MAX_ATTEMPTS: usize = 20;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder that all nodes and this machine share, or s3://bucket/path. Earlier backups there are kept and built on
    location: String,
    /// Says that the latest backup there, of this time, is this cluster's. Only one that names no cluster can need that
    #[arg(long, value_name = "TIME")]
    follows: Option<u64>,
    /// Every backup does this. To refuse the flag would stop scheduled ones
    #[arg(long, hide = true)]
    verify: bool,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Arguments { location, follows, verify: _, remote }: Arguments) -> Result<()> {
    let address = address(&location)?;
    let mut client = remote.cluster().await?.client(0);
    restore::require_administer(&mut client).await?;
    let is_current = remote.version().await? >= repr::Version::OLDEST;
    anyhow::ensure!(is_current, "the cluster runs an earlier release; back it up with that release's deltrie");
    require_none_under_way(&mut client).await?;
    let location = Location::create(&address).await?;
    // Whatever is there by now is older than this backup.
    let latest = Manifest::latest(&location).await?;
    let mut request = serde_json::to_value(Request { address: address.clone() })?;
    request["version"] = repr::Version::NEWEST.0.into();
    let request = request.to_string();
    let bar = progress_bar("{wide_bar} {bytes} of {total_bytes}, {msg}  {elapsed}");
    let mut sent_bytes = 0;
    for attempts in 1.. {
        let mut progress = Progress::default();
        let outcome = attempt(&mut client, &request, &mut progress, &bar).await;
        sent_bytes += progress.sent_bytes;
        match outcome {
            Ok(mut manifest) => {
                bar.finish_and_clear();
                require_none_abandoned(&mut client, &manifest.producers).await?;
                if let Some((time, latest)) = &latest {
                    let descent = latest.as_ref().map_or(Ok(()), |it| descent::require(&manifest, it, follows));
                    descent.with_context(|| format!("no backup was made in {address}"))?;
                    // A cluster's time can be ahead of the clocks, and that of its restored copy is not.
                    manifest.time = manifest.time.max(time.saturating_add(1));
                }
                manifest.store(&location).await?;
                say!("Backed up time {} to {address}", manifest.time);
                say!(
                    "Its tables take {}, of which {} had to be sent.",
                    HumanBytes(progress.total_bytes),
                    HumanBytes(sent_bytes)
                );
                return require_proved(manifest.relations.iter().map(restore::definition).collect(), "backup");
            }
            Err(failure) if attempts == MAX_ATTEMPTS || matches!(failure, Failure::Fatal(_)) => {
                bail!("no backup was made: {failure}")
            }
            Err(failure) => bar.suspend(|| remark!("{failure}; going on with another node")),
        }
        client.move_on().await;
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    unreachable!("the last attempt returns")
}

async fn attempt(
    client: &mut Client,
    request: &str,
    progress: &mut Progress,
    bar: &ProgressBar,
) -> Result<Manifest, Failure> {
    let mut reports = client.act_at_length("backup", request.to_owned()).await?;
    while let Some(report) = reports.try_next().await? {
        match serde_json::from_value(report).map_err(|error| anyhow!("the cluster is of another release: {error}"))? {
            Report::Progress(latest) => *progress = latest,
            Report::Done(manifest) => return Ok(*manifest),
        }
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.found_bytes + progress.sent_bytes);
        bar.set_message(format!("{} sent", HumanBytes(progress.sent_bytes)));
    }
    Err(Failure::Broken("a node's answer was cut short".to_owned()))
}

fn address(location: &str) -> Result<Address> {
    if let Some(path) = location.strip_prefix("s3://") {
        return Ok(Address::S3(Bucket::from_environment(path)?));
    }
    let folder = refuse_url(location.into());
    let folder = folder.map_err(|_| anyhow!("{location} is neither a folder nor like s3://bucket/path"))?;
    Ok(Address::Folder(std::path::absolute(folder)?))
}
