//! `deltrie load`: files into a table, or a dump into a cluster. Running it again finishes it, and doubles nothing.
//!
//! `identity` gives each file's load a name. See `send` for what that name is good for.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use client::{Cluster, OutOfSequence};
use connectors::format::position_of;
use node::Time;

use super::fit::Fitter;
use super::folders;
use super::identity::{File, FirstRow, Likenesses, Loads};
use super::options::Options;
use super::refills::Refills;
use super::send::{self, Conversion, Tally, send, stopped};
use super::{Definition, Format, Manifest, current_time, definitions, is_empty, read, report_loaded, restore, time};
use crate::output::remark;
use crate::remote::Remote;

/// The rows of a file, beside the first, that are looked for in its table to tell whether an earlier release loaded it.
const PROBED_ROWS: [usize; 9] = [1, 2, 4, 8, 16, 32, 64, 128, 256];

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder that `deltrie dump` made, or with --table any number of files, and folders of them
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
    options: Options,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Arguments { paths, table, format, label, options, remote }: Arguments) -> Result<()> {
    for path in &paths {
        let is_folder = path.metadata().with_context(|| format!("cannot find {}", path.display()))?.is_dir();
        match (is_folder, &table) {
            (true, Some(_)) if path.join(Manifest::FILE).exists() => {
                bail!("{} is a dump. Name one of its files, or to restore it leave --table out", path.display())
            }
            (false, None) => bail!("{} is a file; give --table to say where its rows go", path.display()),
            _ => {}
        }
    }
    let cluster = remote.cluster().await?;
    let known = definitions(&mut cluster.client(0)).await?;
    // A node that has answered knows its cluster's version.
    let version = remote.version().await?;
    let Some(name) = table else {
        let [dir] = &paths[..] else { bail!("only one dump can be restored at a time") };
        return restore::dump::run(&cluster, version, dir, &label).await;
    };
    let table = known.iter().find(|it| it.name == name && it.noun.is_none());
    let table = table.with_context(|| format!("there is no table \"{name}\"; create it first"))?;
    ensure!(table.is_table, "\"{name}\" is a view or an index; load the table that it is made from");
    let (mut loads, files) =
        Loads::of(&cluster, version, table, &label, &options, folders::inputs(&paths, format)?).await?;
    // A table that is slow to read can still be loaded, and rows that are passed over are reported in any case.
    let emptied = time_if_empty(&cluster, &name).await.unwrap_or(None);
    for file in files {
        let path = file.input.path.display();
        let tally = load(&cluster, table, &file, &options, &mut loads, emptied).await;
        let tally = tally.with_context(|| format!("cannot load {path}"))?;
        report_loaded(&tally, path, &name);
        if tally.before > 0 {
            remark!("Those are not added again, even if they were deleted since. A new --label loads the whole file.");
        }
    }
    Ok(())
}

/// If the table is empty, a time such that nothing is left of what was loaded up to it.
async fn time_if_empty(cluster: &Cluster, table: &str) -> Result<Option<u64>> {
    let time = current_time(&mut cluster.client(0)).await?;
    Ok(is_empty(cluster, table).await?.then_some(time))
}

/// `emptied` is a time at which the table was empty, before this run's other files filled it.
async fn load(
    cluster: &Cluster,
    definition: &Definition,
    file: &File,
    options: &Options,
    loads: &mut Loads<'_>,
    emptied: Option<u64>,
) -> Result<Tally> {
    let (table, input) = (definition.table()?, &file.input);
    let open = |options| read::parts(&input.path, input.format, &input.partitions, &table, options);
    // Finishing a load whose rows are gone would report success for them.
    let require_rows = async |loaded_at: u64| {
        let advice = "To load all of it again, give it a --label, and leave out the files that are in";
        // The file itself may have removed them.
        let retracts = || matches!(open(options).map(|mut parts| parts.next()), Ok(Some(Ok(it))) if retracts(&it.rows));
        if (emptied >= Some(loaded_at) || is_empty(cluster, &table.name).await?) && !retracts() {
            bail!("it was loaded before, but \"{}\" has been emptied since. {advice}", table.name);
        }
        ensure!(
            !Refills::of(&mut cluster.client(0), definition).await?.any_after(loaded_at),
            "it was loaded before \"{}\" was emptied for a restore, which may not have brought it back. {advice}",
            table.name
        );
        Ok(())
    };
    if let Some((rows, loaded_at)) = loads.finished(file).await? {
        require_rows(loaded_at).await?;
        return Ok(Tally { before: rows.context(send::CHANGED)?, ..Tally::default() });
    }
    let mut parts = open(options)?;
    let mut fitter = Fitter::new(&input.path, &table, options, input.partitions.clone());
    let Some(first) = parts.next().transpose().map_err(stopped)? else { return Ok(Tally::default()) };
    let spelled = first.rows.slice(0, 1);
    let first = fitter.fit(first).map_err(stopped)?;
    let (mut now, rounding) = (Time(0), options.rounding());
    if table.has_default_of_now() || loads.can_go_back() {
        now = Time(current_time(&mut cluster.client(0)).await?);
        // A run that can load nothing must neither settle the load's time, nor bar the last release.
        send::signed(&table, &first.rows, 0, Some(now), rounding).map_err(stopped)?;
    }
    let signed_at = |row, time| send::signed(&table, &first.rows.slice(row, 1), 0, Some(time), rounding);
    // Earlier releases named a load by its first row at time 0, which a `CHECK` may refuse.
    let signed_row = |row| signed_at(row, Time(0)).or_else(|_| signed_at(row, now));
    let given = Vec::from_iter(first.rows.schema_ref().fields().iter().map(|field| field.name().clone()));
    let (signed, again) = (signed_row(0).map_err(stopped)?, signed_row(0).map_err(stopped)?);
    let followers = PROBED_ROWS.into_iter().filter(|row| *row < first.rows.num_rows()).flat_map(signed_row).collect();
    let mut key = table.layout.iter().flat_map(|layout| &layout.key);
    let gives_key =
        table.kind == sql::Kind::UpsertTable && key.all(|&column| given.contains(table.schema.field(column).name()));
    let first_row = FirstRow { spelled, is_partly_random: signed != again, signed, given, followers, gives_key };
    let load = loads.load_of(file, &first_row).await?;
    let mut has_stopped = loads.stopped(input).await?;
    if let Some(loaded_at) = loads.began_at(&load.name).await? {
        require_rows(loaded_at).await?;
    } else if has_stopped.is_set() && !is_empty(cluster, &table.name).await? {
        bail!(
            "a load of a file with this name stopped half way, and this one has another first row. If it is that \
             file, its first rows would be doubled. To load all of it even so, give it a --label"
        );
    }
    let likenesses = match gives_key {
        true => Likenesses::default(),
        false => Likenesses::of(input, &table, options, loads.label, loads.fragments(input).await?)?,
    };
    loads.begin(file, &first_row, &load, likenesses, emptied).await?;
    let sent = loads.sent_before_stop(file, &load).await?;
    let sent = loads.sent_before_alter(cluster, file, &first_row, &load, sent).await?;
    let outdated = time::outdated_rows(&mut cluster.client(0), &load.name, &table, &first_row.given, sent).await?;
    let needs_one_time =
        time::has_retractions(input, &table, options, &first_row.given, now, outdated).map_err(stopped)?;
    loads.bar_last_release(file, &first_row, &load).await?;
    let parts = read::without_first(sent.before, Box::new(std::iter::once(Ok(first)).chain(fitter.fit_all(parts))));
    let now = time::of_load(cluster, &load.name, &table, needs_one_time).await?;
    let conversion = Conversion { table: &table, given: Some(&first_row.given), now, rounding, last_batch: None };
    let outcome = send(cluster, &load.name, definition, parts, conversion, sent).await;
    match &outcome {
        Ok(tally) => {
            has_stopped.set(&mut cluster.client(0), false).await?;
            loads.finish(file, &load, tally.before + tally.now).await?;
        }
        Err(error)
            if let Some(stop) = error.downcast_ref::<send::Stopped>()
                && loads.began_at(&load.name).await?.is_some() =>
        {
            loads.note_stop(file, &first_row, &load, stop.sent).await?;
            has_stopped.set(&mut cluster.client(0), true).await?;
        }
        Err(error) if file.load.is_some() && error.is::<OutOfSequence>() => bail!(
            "some of it is in, but can't be compared with it, as \"{}\" has been altered or another version of the file \
             has been loaded since. Delete its rows, and then give it a --label",
            table.name
        ),
        Err(_) => {}
    }
    outcome
}

pub(super) fn retracts(rows: &RecordBatch) -> bool {
    let counts = position_of(rows.schema_ref(), sql::DIFF)
        .and_then(|at| sql::convert(rows.column(at), &sql::SqlType::Int64).ok());
    counts.is_some_and(|counts| counts.as_primitive::<Int64Type>().iter().flatten().any(|count| count < 0))
}
