//! Whether a restore is under way, and which.
//!
//! From before it creates anything until it has brought all that it can, a restore holds back the producer [`MARK`]. No dump
//! or backup is made of a time at which a producer is held back, so half a restore never passes for a whole cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use client::{Client, Failure, OutOfSequence};

use super::numbers::{set_numbers, spelled};
use crate::files::definitions;
use crate::files::flag::Register;
use crate::files::send::{first_producer, load_of};

/// It is the same producer for every user, and sends no batches.
pub(super) const MARK: &str = "deltrie load: restore";

/// The restore that began last. Its number is odd until it has created a table.
pub(super) struct LastBegun(Register);

impl LastBegun {
    pub async fn read(client: &mut Client) -> Result<Self> {
        Register::read(client, "last restore".to_owned()).await.map(Self)
    }

    pub fn is_other_than(&self, identity: u128) -> bool {
        self.0.value.is_some_and(|number| number | 1 != number_of(identity))
    }

    pub fn has_created_tables(&self) -> bool {
        self.0.value.is_some_and(|number| number % 2 == 0)
    }

    /// Fails if another restore has begun since this was read, and has not ended. Of two that begin at once, one goes on.
    pub async fn begin(&mut self, client: &mut Client, identity: u128) -> Result<()> {
        let latest = Self::read(client).await?;
        let is_news = latest.0.value != self.0.value && latest.is_other_than(identity);
        ensure!(!is_news || !is_under_way(client).await?, another_under_way());
        *self = latest;
        let recording = async {
            set_numbers(client, &[(MARK.to_owned(), 1)].into(), false).await?;
            self.0.write(client, number_of(identity)).await
        };
        recording.await.context("cannot record that the restore has begun")?;
        ensure!(!self.is_other_than(identity), another_under_way());
        Ok(())
    }

    pub async fn note_tables(&mut self, client: &mut Client, identity: u128) -> Result<()> {
        *self = Self::read(client).await?;
        self.require(identity)?;
        self.0.write(client, number_of(identity) - 1).await.context("cannot record that the restore has its tables")?;
        self.require(identity)
    }

    /// Only the last to have begun may end what is under way.
    pub fn require(&self, identity: u128) -> Result<()> {
        ensure!(!self.is_other_than(identity), "the restore of another dump or backup has begun, and has taken over");
        Ok(())
    }
}

pub(super) fn another_under_way() -> String {
    format!(
        "the restore of another dump or backup has not finished, so nothing was restored. Let it finish, or run that \
         again. To give it up, DROP PRODUCER {}",
        spelled(MARK)
    )
}

fn number_of(identity: u128) -> u64 {
    identity as u64 >> 1 | 1
}

/// Whether a restore has begun, and has neither ended nor been given up.
pub(super) async fn is_under_way(client: &mut Client) -> Result<bool> {
    match client.last_saved(MARK).await {
        Err(error) if is_held_back(&error) => Ok(true),
        outcome => outcome.map(|_| false),
    }
}

/// Whether a question about producers has failed because one waits for a restore.
pub fn is_held_back(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Failure::Fatal(it)) if it.is::<OutOfSequence>())
}

/// Fails while a restore is under way. Nodes refuse too, but only once the work is done.
pub async fn require_none_under_way(client: &mut Client) -> Result<()> {
    ensure!(
        !is_under_way(client).await?,
        "a restore into this cluster has not finished. Let it finish, or run it again. To give it up, DROP PRODUCER {}",
        spelled(MARK)
    );
    Ok(())
}

/// The releases up to format 3 set no mark. If the cluster's `producers` show that one of them began to fill a table, and
/// left no receipt after that, this sets the mark for it, and fails.
pub async fn require_none_abandoned(client: &mut Client, producers: &BTreeMap<String, u64>) -> Result<()> {
    let loads = || producers.keys().filter_map(|name| load_of(name));
    if !loads().any(|load| load.starts_with("restore ")) || LastBegun::read(client).await?.0.value.is_some() {
        return Ok(());
    }
    let tables = definitions(client).await?;
    let (mut last_receipt, mut last_fill) = (None, None);
    for load in loads() {
        let mut time = async || anyhow::Ok(client.last_batch(&first_producer(load)).await?.map(|(_, time)| time));
        match Vec::from_iter(load.split(' '))[..] {
            ["restored", _] => last_receipt = last_receipt.max(time().await?),
            ["restore", oid, identity, _] if tables.iter().any(|table| table.oid == oid) => {
                last_fill = last_fill.max(time().await?.zip(u128::from_str_radix(identity, 16).ok()));
            }
            _ => {}
        }
    }
    if let Some((_, identity)) = last_fill.filter(|(time, _)| Some(*time) > last_receipt) {
        LastBegun::read(client)
            .await?
            .begin(client, identity)
            .await
            .context("a restore into this cluster has not finished")?;
    }
    require_none_under_way(client).await
}
