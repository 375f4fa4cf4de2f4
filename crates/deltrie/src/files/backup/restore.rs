//! `deltrie restore`: checks every piece of a backup before it changes anything, and then restores it as a dump is.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use backup::{Location, Manifest, Piece};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::descent::ancestors;
use super::rows::Tables;
use crate::files::restore::{Contents, Source, restore, set_numbers};
use crate::files::{Definition, definitions, progress_bar, separate_loads};
use crate::output::{remark, say};
use crate::remote::Remote;

const PIECES_CHECKED_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder on this machine, or s3://bucket/path
    location: String,
    /// Which of the backups there to restore [default: the latest]
    #[arg(long)]
    time: Option<u64>,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Arguments { location, time, remote }: Arguments) -> Result<()> {
    let address = super::address(&location)?;
    let location = Location::open(&address).await?;
    let location = location.with_context(|| format!("{address} has no backups. A dump is restored by deltrie load"))?;
    let manifest = Manifest::load(&location, time).await?;
    let identity = xxh3_128(&serde_json::to_vec(&manifest)?);
    let ancestors = ancestors(&manifest).map(|name| (name, 1)).collect();
    let original = json!({ "cluster": manifest.cluster, "parity": manifest.parity });
    let Manifest { time, version, relations, mut users, connectors, event_times, mut producers, pieces, .. } = manifest;

    let cluster = remote.cluster().await?;
    let mut client = cluster.client(0);
    require_administer(&mut client).await?;
    crate::files::restore::require_version(version, remote.version().await?)?;
    let is_foreign = |present: &Definition| relations.iter().all(|relation| relation.name != present.name);
    if let Some(Definition { name, .. }) = definitions(&mut client).await?.into_iter().find(is_foreign) {
        bail!("the cluster is not empty, as it has \"{name}\", so nothing was restored");
    }
    check(&location, &pieces).await.with_context(|| format!("nothing of the backup of time {time} was restored"))?;
    // Before any table is created, so that none has a time at which a subscriber of the original could resume.
    client.act_anywhere("restore times", original).await.context("cannot set this cluster's times apart")?;

    let mut definitions = Vec::from_iter(relations.iter().map(definition));
    separate_loads(&mut producers, &mut definitions);
    let source = Source::Backup(Tables::new(location, &relations, pieces));
    let restored = restore(
        &cluster,
        Contents {
            relations: definitions,
            version,
            time,
            numbers: Some(producers),
            event_times,
            keeps_producers: false,
            identity,
            source,
        },
    )
    .await?;
    // A run that follows a finished one must not bring back what has been revoked or dropped since.
    if restored.is_repeat {
        say!("This backup was restored here before, so users, rights, sources and sinks stay as they are.");
    } else {
        if restored.needs_another_run() {
            users = users.into_iter().map(|user| without_rights_on_schemas(user, &relations)).collect::<Result<_>>()?;
        }
        // Once a table has its source, no run can fill it.
        let connectors = connectors.filter(|_| restored.has_all_rows);
        restore_the_rest(&mut client, &relations, &users, connectors).await?;
        set_numbers(&mut client, &ancestors, true).await.context("cannot record whose backup this was")?;
    }
    restored.finish(&mut client).await?;
    say!("Restored the backup of time {time}.");
    Ok(())
}

/// Those are also the user's default privileges, which would go to all that a later run creates.
fn without_rights_on_schemas(user: Value, relations: &[backup::Relation]) -> Result<Value> {
    let mut user: sql::User = serde_json::from_value(user)?;
    let others =
        BTreeSet::from_iter(relations.iter().filter(|it| it.noun.as_deref() != Some("schema")).map(|it| it.id));
    user.privileges.retain(|id, _| others.contains(&id.0));
    Ok(serde_json::to_value(user)?)
}

/// Adds the sources, sinks, secrets, users and grants that the cluster lacks.
async fn restore_the_rest(
    client: &mut Client,
    relations: &[backup::Relation],
    users: &[Value],
    connectors: Option<Value>,
) -> Result<()> {
    let names: BTreeMap<_, _> =
        relations.iter().filter(|it| it.noun.is_none()).map(|relation| (relation.id, relation.name.as_str())).collect();
    if let Some(sealed) = connectors {
        let restored = client.act_anywhere("restore connectors", json!({ "sealed": sealed, "relations": names })).await;
        let remarks = restored.context("cannot restore the sources and sinks")?.pop().unwrap_or_default();
        serde_json::from_value::<Vec<String>>(remarks)?.iter().for_each(|line| remark!("{line}"));
    }
    let objects = relations.iter().filter_map(|it| Some((it.id, (it.noun.as_deref()?, it.name.as_str())))).collect();
    for user in restore_users(client, users, names, objects).await.context("cannot restore the users")? {
        let user = sql::quote_identifier(&user);
        remark!(
            "{user} needs a new password, as the backup has none for these credentials: ALTER USER {user} PASSWORD '...'"
        );
    }
    Ok(())
}

/// To restore no users takes that right, and changes nothing.
pub async fn require_administer(client: &mut Client) -> Result<()> {
    restore_users(client, &[], BTreeMap::new(), BTreeMap::new()).await.map(drop)
}

/// Gives those whose passwords are lost.
async fn restore_users(
    client: &mut Client,
    users: &[Value],
    relations: BTreeMap<u64, &str>,
    objects: BTreeMap<u64, (&str, &str)>,
) -> Result<Vec<String>> {
    let mut answers = client
        .act_anywhere("restore users", json!({ "users": users, "relations": relations, "objects": objects }))
        .await?;
    Ok(serde_json::from_value(answers.pop().unwrap_or_default())?)
}

async fn check(location: &Location, pieces: &[Piece]) -> Result<()> {
    let bar = progress_bar("Checking {wide_bar} {bytes} of {total_bytes}  {eta} left");
    bar.set_length(pieces.iter().map(|piece| piece.size_bytes).fold(0, u64::saturating_add));
    let check = async |piece: &Piece| piece.chunks(location).await.map(|_| bar.inc(piece.size_bytes));
    let outcome = stream::iter(pieces).map(check).buffer_unordered(PIECES_CHECKED_AT_ONCE).try_collect().await;
    bar.finish_and_clear();
    outcome
}

pub(super) fn definition(relation: &backup::Relation) -> Definition {
    Definition {
        oid: relation.oid.unwrap_or_default().to_string(),
        name: relation.name.clone(),
        noun: relation.noun.clone(),
        surroundings: Default::default(),
        is_table: relation.table.is_some(),
        is_set_aside: relation.oid.is_none(),
        sql: relation.sql.clone(),
        edition: relation.edition,
        files: Vec::new(),
        loaded: Vec::new(),
        labels: BTreeMap::new(),
        unproved: relation.unproved.clone(),
    }
}
