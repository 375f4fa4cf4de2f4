//! `deltrie load`: files into a table, or a dump into a cluster. Running it again finishes it, and doubles nothing.
//!
//! A file's load is named after its table, its own name and its first row. See `send` for what that name is good for.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use client::Cluster;
use xxhash_rust::xxh3::Xxh3;

use super::refills::Refills;
use super::send::{Tally, first_producer, send};
use super::{Definition, Format, definitions, is_empty, read, report_loaded, restore};
use crate::output::remark;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder that `deltrie dump` made, or with --table any number of files
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// The table that the files' rows go into. Columns are matched by name, and _diff is a row's signed count
    #[arg(long)]
    table: Option<String>,
    /// [default: what each file's name says]
    #[arg(long, value_enum, requires = "table")]
    format: Option<Format>,
    /// A file is loaded once. To load it again on purpose, give a label that it has not been loaded with
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Arguments { paths, table, format, label, remote }: Arguments) -> Result<()> {
    for path in &paths {
        let is_folder = path.metadata().with_context(|| format!("cannot find {}", path.display()))?.is_dir();
        match (is_folder, &table) {
            (true, Some(_)) => {
                bail!("{} is a folder. Name its files, or to restore a dump leave --table out", path.display())
            }
            (false, None) => bail!("{} is a file; give --table to say where its rows go", path.display()),
            _ => {}
        }
    }
    let cluster = remote.cluster().await?;
    let Some(name) = table else {
        let [dir] = &paths[..] else { bail!("only one dump can be restored at a time") };
        return restore::run(&cluster, dir, &label).await;
    };
    let known = definitions(&mut cluster.client(0)).await?;
    let table = known.iter().find(|it| it.name == name);
    let table = table.with_context(|| format!("there is no table \"{name}\"; create it first"))?;
    ensure!(table.is_table, "\"{name}\" is a view or an index; load the table that it is made from");
    // A table that is slow to read can still be loaded, and rows that are passed over are reported in any case.
    let emptied = if paths.len() > 1 { time_if_empty(&cluster, &name).await.unwrap_or(None) } else { None };
    for path in paths {
        let format = format.map_or_else(|| Format::of(&path), Ok)?;
        let tally = load(&cluster, table, &path, format, &label, emptied).await;
        let tally = tally.with_context(|| format!("cannot load {}", path.display()))?;
        report_loaded(&tally, &path, &name);
        if tally.before > 0 {
            remark!("Those are not added again, even if they were deleted since. A new --label loads the whole file.");
        }
    }
    Ok(())
}

/// If the table is empty, a time such that nothing is left of what was loaded up to it.
async fn time_if_empty(cluster: &Cluster, table: &str) -> Result<Option<u64>> {
    let time = cluster.client(0).execute_anywhere("SELECT current_tick()").await?;
    let time = time.concat().concat().parse().context("the cluster gave no time")?;
    Ok(is_empty(cluster, table).await?.then_some(time))
}

/// `emptied` is a time at which the table was empty, before this run's other files filled it.
async fn load(
    cluster: &Cluster,
    definition: &Definition,
    path: &Path,
    format: Format,
    label: &str,
    emptied: Option<u64>,
) -> Result<Tally> {
    let table = definition.table()?;
    let mut parts = read::parts(path, format, &table)?;
    let Some(first) = parts.next().transpose()? else { return Ok(Tally::default()) };
    let first_row = first.rows.slice(0, first.rows.num_rows().min(1));
    let name = definition.load_name(&format!("{:032x}", identity(path, label, &first_row)?));
    let mut client = cluster.client(0);
    // Finishing a load whose rows are gone would report success for them.
    if let Some((_, loaded_at)) = client.last_batch(&first_producer(&name)).await? {
        let advice = "To load all of it again, give it a --label, and leave out the files that are in";
        // The file itself may have removed them.
        if !retracts(&first.rows) && (emptied >= Some(loaded_at) || is_empty(cluster, &table.name).await?) {
            bail!("it was loaded before, but \"{}\" has been emptied since. {advice}", table.name);
        }
        if Refills::of(&mut client, definition).await?.any_after(loaded_at) {
            bail!(
                "it was loaded before \"{}\" was emptied for a restore, which may not have brought it back. {advice}",
                table.name
            );
        }
    }
    send(cluster, &name, definition, Box::new(std::iter::once(Ok(first)).chain(parts)), None).await
}

fn retracts(rows: &RecordBatch) -> bool {
    let counts = rows.column_by_name(sql::DIFF).and_then(|counts| sql::convert(counts, &sql::SqlType::Int64).ok());
    counts.is_some_and(|counts| counts.as_primitive::<Int64Type>().iter().flatten().any(|count| count < 0))
}

/// Tells one file from another, wherever it is kept, and though rows further on have been corrected or added.
fn identity(path: &Path, label: &str, first_rows: &RecordBatch) -> Result<u128> {
    let (mut hash, mut text) = (Xxh3::new(), bytes::BytesMut::new());
    hash.update(format!("{:?} {label:?}", path.file_name()).as_bytes());
    let columns = first_rows.columns().iter().map(gateway::text::Column::new).collect::<Result<Vec<_>, _>>()?;
    for row in 0..first_rows.num_rows() {
        gateway::text::Dialect::csv().put_row(&columns, row, 0, &mut bytes::BytesMut::new(), &mut text);
    }
    hash.update(&text);
    Ok(hash.digest128())
}
