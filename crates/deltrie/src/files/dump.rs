//! `deltrie dump`: every table at one time, with the schema, or one table or view.
//!
//! A time stays readable only while some reader holds it. So one transaction is kept open, and reading, throughout.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use client::{Client, Cluster, Session};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;

use super::digest::checksum;
use super::restore::{require_none_abandoned, require_none_under_way};
use super::write::{Draft, Writer};
use super::{
    Definition, Format, Manifest, counted, created_name, definitions, progress_bar, require_proved, separate_loads,
    signed_rows,
};
use crate::output::{remark, say};
use crate::remote::Remote;

/// A lone table's file repeats its rows, as other programs expect, unless one would be there more often than this.
const MAX_REPEATS: i64 = 1_000;
/// A table's name may be longer than a file's can be.
const MAX_STEM_CHARACTERS: usize = 64;
/// Each takes a connection, a file and its buffers.
const MAX_TABLES_AT_ONCE: usize = 16;
/// So often a dump takes another time, if a sequence is set just then.
const MAX_HOLDS: usize = 20;
const HOLD_PERIOD: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// An empty folder for the whole cluster, or with --table a file
    path: PathBuf,
    /// Write only the rows of this table or view
    #[arg(long)]
    table: Option<String>,
    /// [default: what the file's name says, or parquet for a folder]
    #[arg(long, value_enum)]
    format: Option<Format>,
    #[command(flatten)]
    remote: Remote,
}

/// One query's answer, on its way to a file.
struct Export {
    client: Client,
    sql: String,
    time: Option<u64>,
    path: PathBuf,
    format: Format,
    bar: ProgressBar,
}

pub async fn run(Arguments { path, table, format, remote }: Arguments) -> Result<()> {
    let cluster = remote.cluster().await?;
    let bar = progress_bar("{spinner} {human_pos} rows, {per_sec:1}, {elapsed}");
    if let Some(table) = table {
        let format = format.map_or_else(|| Format::of(&path), Ok)?;
        // The finished file takes the name, and would so do away with a pipe, a device, or a link such as /dev/stdout.
        ensure!(
            path.symlink_metadata().ok().is_none_or(|found| found.is_file()),
            "{} is not a plain file, and would be replaced. Name a file; a pipe can be filled by COPY",
            path.display()
        );
        dump_one(&cluster, &table, &path, format, &bar).await?;
    } else {
        let time = dump_all(&cluster, &path, format.unwrap_or(Format::Parquet), &bar).await?;
        bar.suspend(|| say!("Every table is as of time {time}."));
    }
    bar.finish_and_clear();
    say!("Wrote {} to {}", counted(bar.position()), path.display());
    Ok(())
}

/// One table or view. It gives counts only if plain rows can't stand for what a table holds.
async fn dump_one(cluster: &Cluster, name: &str, path: &Path, format: Format, bar: &ProgressBar) -> Result<()> {
    let mut client = cluster.client(0);
    let found = definitions(&mut client).await?.into_iter().find(|it| it.name == name && it.noun.is_none());
    let is_table = found.as_ref().is_some_and(|it| it.is_table);
    let qualified = found.and_then(|it| match &sql::parse(&it.statement()).ok()?[..] {
        [sql::Statement::Alter(statement)] => created_name(statement),
        _ => None,
    });
    let in_sql = qualified.unwrap_or_else(|| sql::QualifiedName::new(sql::PUBLIC, name)).sql();
    // The counts are looked at as of the time that is written, since plain rows would leave out one that became negative.
    let held = if is_table { Some(hold_time(&client).await?) } else { None };
    let mut sql = format!("SELECT * FROM {in_sql}");
    let odd_count = format!("SELECT 1 FROM {} WHERE _diff < 0 OR _diff > {MAX_REPEATS} LIMIT 1", signed_rows(name));
    if let Some((holder, _)) = &held
        && !holder.execute(&odd_count).await?.is_empty()
    {
        remark!("Some counts are negative or above {MAX_REPEATS}, so each row is written once, with a column _diff");
        sql = format!("SELECT * FROM {}", signed_rows(name));
    }
    let time = held.as_ref().map(|(_, time)| *time);
    Export { client: cluster.client(0), sql, time, path: path.to_owned(), format, bar: bar.clone() }.run().await
}

/// An open transaction, and the time of its reads.
async fn hold_time(client: &Client) -> Result<(Session, u64)> {
    let holder = client.session().await?;
    let time = holder.execute_unless_silent("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT current_tick()").await?;
    Ok((holder, time.concat().concat().parse().context("the cluster gave no time")?))
}

/// The same, and definitions in which sequences have passed all the values that the rows have, and enums have all their labels.
async fn hold_time_with_objects(client: &mut Client) -> Result<(Session, u64, Vec<Definition>)> {
    // The cluster may be of a release that does not say.
    let epochs = async |client: &mut Client| client.act_anywhere("sequence epochs", ().into()).await.ok();
    for _ in 0..MAX_HOLDS {
        let first = epochs(client).await;
        let (holder, time) = hold_time(client).await?;
        let definitions = definitions(client).await?;
        // Otherwise one may have been set back since that time.
        if epochs(client).await == first {
            return Ok((holder, time, definitions));
        }
    }
    bail!("sequences were set or altered all the while; start again")
}

async fn dump_all(cluster: &Cluster, dir: &Path, format: Format, bar: &ProgressBar) -> Result<u64> {
    let names_a_file = dir.is_file() || !dir.is_dir() && Format::of(dir).is_ok();
    ensure!(!names_a_file, "a dump is a folder. To write one table to {}, give --table", dir.display());
    create_durably(dir, |parent| File::open(parent)?.sync_all())
        .with_context(|| format!("cannot create {}", dir.display()))?;
    // It is made before looking, so that of two dumps into one folder at least one sees the other.
    let draft = Draft::new(&dir.join(Manifest::FILE))?;
    ensure!(draft.claim_folder()?, "{} is not empty; a dump needs a folder of its own", dir.display());
    let mut client = cluster.client(0);
    require_none_under_way(&mut client).await?;
    let before = definitions(&mut client).await?;
    let proof = prove(&mut client).await;
    let (holder, time, objects) = hold_time_with_objects(&mut client).await?;
    // The cluster may be of a release that has none.
    let may_have_one = |it: &&Definition| it.is_table && it.sql.to_ascii_lowercase().contains("watermark");
    let event_times =
        match before.iter().filter(may_have_one).flat_map(Definition::table).any(|it| it.watermark.is_some()) {
            true => client.act_anywhere("event times", time.into()).await.context("cannot read the watermarks")?.pop(),
            false => None,
        };

    let dump = async |(index, mut relation): (usize, Definition)| {
        if !relation.is_table {
            return Ok(relation);
        }
        let plain = |character: char| if character.is_ascii_alphanumeric() { character } else { '_' };
        let stem = String::from_iter(relation.name.chars().take(MAX_STEM_CHARACTERS).map(plain));
        let file = format!("{index}-{stem}.{}", format.extension());
        let export = Export {
            client: cluster.client(index),
            sql: format!("SELECT * FROM {}", signed_rows(&relation.name)),
            time: Some(time),
            path: dir.join(&file),
            format,
            bar: bar.clone(),
        };
        let failed = || format!("cannot dump {}, so the dump is not whole; start again", relation.name);
        export.run().await.with_context(failed)?;
        relation.files.push(file);
        anyhow::Ok(relation)
    };
    let dumps = stream::iter(before.iter().cloned().enumerate()).map(dump).buffered(MAX_TABLES_AT_ONCE);
    let reading = async {
        let producers = client.dump_producers(time, true).await.context("cannot begin the dump")?;
        anyhow::Ok((producers, dumps.try_collect::<Vec<_>>().await?))
    };
    let (mut producers, mut relations) = tokio::select! {
        read = reading => read?,
        never = keep_holding(holder, before.iter().find(|it| it.is_table)) => match never {},
    };
    require_none_abandoned(&mut client, &producers).await?;
    // Views and indexes have no rows in a dump, so they are those of its beginning, whatever has become of them.
    let after = definitions(&mut client).await?;
    let tables_are_the_same = before.iter().filter(|it| it.is_table).eq(after.iter().filter(|it| it.is_table));
    ensure!(tables_are_the_same, "a table was created or dropped during the dump; start again");

    for object in relations.iter_mut().filter(|it| matches!(it.noun.as_deref(), Some("sequence" | "type"))) {
        let later = objects.iter().find(|it| it.oid == object.oid && it.name == object.name);
        object.sql =
            later.with_context(|| format!("{} was changed during the dump; start again", object.name))?.sql.clone();
    }
    let lacks = proof.as_ref().map_or_else(|_| Vec::new(), |proof| proof.lacks.clone());
    for (name, noun, unproved) in proof.iter().flat_map(|proof| &proof.unproved) {
        if let Some(relation) = relations.iter_mut().find(|it| it.name == *name && it.noun == *noun) {
            relation.unproved = Some(unproved.clone());
        }
    }
    separate_loads(&mut producers, &mut relations);

    let mut checksums = BTreeMap::new();
    for file in relations.iter().flat_map(|relation| &relation.files) {
        checksums.insert(file.clone(), checksum(&dir.join(file))?);
    }
    let version = proof.as_ref().ok().map(|proof| proof.version);
    let manifest = Manifest {
        format: Manifest::FORMAT,
        time,
        version,
        relations,
        checksums,
        producers: Some(producers),
        event_times,
        lacks,
    };
    serde_json::to_writer_pretty(draft.file(), &manifest)?;
    draft.publish()?;
    bar.finish_and_clear();
    report_lacks(&manifest.lacks);
    require_proved(manifest.relations, "dump")?;
    proof.map(|_| time).context("the dump is saved, but the cluster could not prove its definitions")
}

async fn prove(client: &mut Client) -> Result<backup::Proof> {
    Ok(serde_json::from_value(client.act_anywhere("prove definitions", ().into()).await?.pop().unwrap_or_default())?)
}

pub(super) fn report_lacks(lacks: &[String]) {
    if !lacks.is_empty() {
        remark!("The dump lacks the cluster's {}. deltrie backup keeps those", lacks.join(", "));
    }
}

/// Makes `dir` and any folders above it, and has `sync` save each one's name in its parent.
fn create_durably(dir: &Path, sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|folder| !folder.exists()).count();
    std::fs::create_dir_all(&dir)?;
    dir.ancestors().skip(1).take(missing).try_for_each(sync)
}

/// A transaction keeps its time only while it goes on reading. If this fails, the tables' own readers may hold the time
/// for long enough, and they say so if not.
async fn keep_holding(holder: Session, table: Option<&Definition>) -> Infallible {
    if let Some(table) = table {
        let any_row = format!("SELECT 1 FROM {} LIMIT 1", signed_rows(&table.name));
        while holder.execute(&any_row).await.is_ok() {
            tokio::time::sleep(HOLD_PERIOD).await;
        }
    }
    std::future::pending().await
}

impl Export {
    /// It runs as a task of its own, so that tables are encoded side by side.
    async fn run(mut self) -> Result<()> {
        let export = async move {
            let (schema, mut answer) = self.client.read(&self.sql, self.time).await?;
            let mut writer = Writer::new(&self.path, self.format, &schema)?;
            while let Some(rows) = answer.next().await? {
                self.bar.inc(rows.num_rows() as u64);
                for rows in with_writable_counts(rows)? {
                    tokio::task::block_in_place(|| writer.write(&rows))?;
                }
            }
            tokio::task::block_in_place(|| writer.finish())
        };
        tokio::spawn(export).await?
    }
}

/// Writes can add up to the lowest count, which no single write may have. Such a row is given twice, with half each.
pub(super) fn with_writable_counts(rows: RecordBatch) -> Result<Vec<RecordBatch>> {
    let Some((position, _)) = rows.schema_ref().column_with_name(sql::DIFF) else { return Ok(vec![rows]) };
    let counts = rows.column(position).as_primitive::<Int64Type>();
    if !counts.values().contains(&i64::MIN) {
        return Ok(vec![rows]);
    }
    let is_lowest = BooleanArray::from_unary(counts, |count| count == i64::MIN);
    let halved: Int64Array = counts.unary(|count| if count == i64::MIN { count / 2 } else { count });
    let mut columns = rows.columns().to_vec();
    columns[position] = Arc::new(halved);
    let all = RecordBatch::try_new(rows.schema(), columns)?;
    let again = arrow::compute::filter_record_batch(&all, &is_lowest)?;
    Ok(vec![all, again])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_folder_that_gets_a_new_entry_is_synced() {
        let top = tempfile::tempdir().unwrap();
        let mut synced = Vec::new();
        let note = |folder: &Path| {
            synced.push(folder.to_owned());
            Ok(())
        };
        create_durably(&top.path().join("backups/monday"), note).unwrap();
        assert_eq!(synced, [&top.path().join("backups"), top.path()]);
    }
}
