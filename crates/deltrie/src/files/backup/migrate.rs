//! `deltrie migrate`: turns the stopped folders of format 1 into a backup. Its manifest is stored last, so a run that
//! fails leaves nothing that could be restored.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::Array;
use arrow::util::display::array_value_to_string;
use backup::{Address, Location, Manifest};
use gateway::Credentials;
use migration::{OldCluster, Rejected};
use serde_json::{Value, json};
use sql::User;

use crate::files::send::first_producer;
use crate::files::{counted, progress_bar};
use crate::output::{remark, say};

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of every node, all stopped, or copies of them. They are only read
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// Where the backup goes: a folder, or s3://bucket/path
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// Those that the new cluster will have. Without them the backup holds no passwords
    #[arg(long, env = "DELTRIE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Leave out the rows with values that this release refuses, and list them in this new file
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
    /// Go on though some nodes' folders or consensus logs are gone for good. The last writes may have been only there
    #[arg(long)]
    accept_loss: bool,
    /// Take in the last writes of a lone node, of which it is unknown whether they were acknowledged
    #[arg(long, conflicts_with = "accept_loss")]
    keep_last_writes: bool,
}

pub async fn run(
    Arguments { folders, to, credentials, rejects, accept_loss, keep_last_writes }: Arguments,
) -> Result<()> {
    let address = super::address(&to)?;
    let credentials = credentials.as_deref().map(Credentials::load).transpose()?;
    let old = OldCluster::open(&folders, accept_loss, keep_last_writes)?;
    if let Address::Folder(path) = &address {
        require_outside(path, &folders)?;
    }
    rejects.iter().try_for_each(|path| require_outside(path, &folders))?;
    let mut rejects = Rejects { path: rejects, file: None, rows: 0 };
    let location = Location::create(&address).await?;
    ensure!(
        Manifest::latest(&location).await?.is_none_or(|(time, _)| time <= old.time().0),
        "{address} has a later backup, which a restore would take for this one. Name another place"
    );

    let mut producers = BTreeMap::new();
    let mut pieces = Vec::new();
    let bar = progress_bar("{wide_bar} {pos} of {len} shards  {eta} left");
    bar.set_length(old.shards().len() as u64);
    for &shard in bar.wrap_iter(old.shards().iter()) {
        let rows = old.read(shard)?;
        producers.extend(rows.producers()?.into_iter().map(|(name, number)| (current_name(name), number)));
        for (piece, object) in rows.into_pieces(&mut |row| rejects.add(row))? {
            location.put(object).await?;
            pieces.push(piece);
        }
    }
    bar.finish_and_clear();
    rejects.finish()?;

    let time = old.time().0;
    let users = old.catalog.users.into_iter().map(|user| sealed(user, credentials.as_ref()));
    let users: Vec<Value> = users.collect::<Result<_>>()?;
    if credentials.is_none() && !users.is_empty() {
        remark!("Without --credentials the backup holds no passwords, so its users will need new ones");
    }
    let relations = old.catalog.relations;
    let manifest = Manifest {
        format: Manifest::FORMAT,
        time,
        relations,
        users,
        connectors: None,
        event_times: None,
        producers,
        pieces,
        cluster: None,
        parity: None,
        version: None,
    };
    manifest.store(&location).await?;
    say!("Backed up time {time} to {address}. Start a new cluster, and give it that with deltrie restore.");
    Ok(())
}

fn require_outside(output: &Path, folders: &[PathBuf]) -> Result<()> {
    let existing = std::path::absolute(output)?.ancestors().find_map(|path| path.canonicalize().ok());
    for folder in folders {
        let real = folder.canonicalize()?;
        ensure!(
            existing.as_ref().is_none_or(|path| !path.starts_with(real)),
            "{} is inside {}, which must stay as it is",
            output.display(),
            folder.display()
        );
    }
    Ok(())
}

/// `deltrie load` called a file's producer `load OID HASH`, and each user had their own.
fn current_name(producer: String) -> String {
    let name = producer.split_once('\t').map_or(&*producer, |(name, _user)| name);
    let is_hash = |word: &str| word.len() == 32 && u128::from_str_radix(word, 16).is_ok();
    match Vec::from_iter(name.split(' '))[..] {
        ["load", oid, hash] if oid.parse::<u32>().is_ok() && is_hash(hash) => first_producer(name),
        _ => producer,
    }
}

fn sealed(user: User, credentials: Option<&Credentials>) -> Result<Value> {
    let verifier = credentials.map(|credentials| credentials.seal(&user.name, &user.verifier)).transpose()?;
    Ok(serde_json::to_value(User { verifier: verifier.unwrap_or_default(), ..user })?)
}

/// The rows that are left out, as lines of JSON.
struct Rejects {
    /// Without one, no row may be left out.
    path: Option<PathBuf>,
    /// Created for the first row.
    file: Option<File>,
    rows: u64,
}

impl Rejects {
    fn add(&mut self, Rejected { table, row, why }: Rejected) -> Result<()> {
        let why = why.message.replace("row 0", "a row");
        let Some(path) = &self.path else {
            bail!("{why}, which this release refuses. --rejects FILE leaves such rows out, and lists them there");
        };
        let failed = || format!("cannot write {}", path.display());
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                none.insert(File::options().write(true).create_new(true).mode(0o600).open(path).with_context(failed)?)
            }
        };
        let mut values = serde_json::Map::new();
        for (field, column) in row.schema_ref().fields().iter().zip(row.columns()) {
            let text = column.is_valid(0).then(|| array_value_to_string(column, 0)).transpose()?;
            values.insert(field.name().clone(), text.into());
        }
        self.rows += 1;
        let line = format!("{}\n", json!({ "table": table, "why": why, "row": values }));
        file.write_all(line.as_bytes()).with_context(failed)
    }

    fn finish(self) -> Result<()> {
        if let Some((path, file)) = self.path.zip(self.file) {
            file.sync_all().with_context(|| format!("cannot write {}", path.display()))?;
            remark!("Left out {} that this release refuses; see {}", counted(self.rows), path.display());
        }
        Ok(())
    }
}
