//! `deltrie load`: files into a table, or a dump into a cluster. Running it again finishes it, and doubles nothing.
//!
//! `identity` names each file's load, `check` finds its bad rows, and `cuts` says where a load that was interrupted goes on.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use client::{Client, Cluster, OutOfSequence};
use connectors::format::position_of;
use node::Time;

use super::check::check;
use super::cuts::Cuts;
use super::fit::Fitter;
use super::flag::Register;
use super::folders;
use super::identity::contents::{Contents, SameBytes};
use super::identity::earlier::Earlier;
use super::identity::{self, File, Labels};
use super::options::Options;
use super::refills::Refills;
use super::send::{self, Changed, Conversion, Tally, send, stopped};
use super::{
    Definition, Format, Manifest, counted, current_time, definitions, is_empty, read, report_loaded, restore,
    retractions, time,
};
use crate::output::{remark, say};
use crate::remote::Remote;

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
    /// Names the load. The same bytes under it add nothing, and others are refused. It says that the rows are new [default: each file's name]
    #[arg(long, default_value = "", hide_default_value = true)]
    label: String,
    /// Finish an interrupted load though rows were deleted or changed since it began, and leave those as they are
    #[arg(long, requires = "table")]
    keep_deletions: bool,
    /// Restore a dump though some producers are ahead of it, as their later batches went to other tables
    #[arg(long, conflicts_with = "table")]
    keep_producers: bool,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { paths, table, format, label, keep_deletions, keep_producers, options, remote } = arguments;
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
        return restore::dump::run(&cluster, version, dir, &label, keep_producers).await;
    };
    let table = known.iter().find(|it| it.name == name && it.noun.is_none());
    let table = table.with_context(|| format!("there is no table \"{name}\"; create it first"))?;
    ensure!(table.is_table, "\"{name}\" is a view or an index; load the table that it is made from");
    let files = identity::files(folders::inputs(&paths, format)?, Some(&*label).filter(|it| !it.is_empty()), &options)?;
    let mut labels = Labels::of(cluster.client(0), table, &files).await?;
    // A table that is slow to read can still be loaded, and rows that are passed over are reported in any case.
    let emptied = time_if_empty(&cluster, &name).await.unwrap_or(None);
    let mut last_emptied = Register::read(&mut cluster.client(0), format!("emptied {}", table.oid)).await?;
    if let Some(time) = emptied {
        last_emptied.write(&mut cluster.client(0), time).await?;
        labels.release(time).await?;
    }
    let truncated = last_truncated(&mut cluster.client(0), table).await?;
    let last_emptied = last_emptied.value.max(truncated);
    // A restore may have brought back what was loaded before then.
    let refills = Refills::of(&mut cluster.client(0), table).await?;
    let all_gone_at = last_emptied.filter(|time| !refills.any_after(*time));
    let earlier = Earlier::of(cluster.client(0), table, &label, &options, &files, all_gone_at).await;
    let earlier = earlier.context("cannot list the loads of earlier releases")?;
    let contents = Contents { client: cluster.client(0), table, last_emptied: all_gone_at };
    let mut run = Run {
        cluster: &cluster,
        definition: table,
        options: &options,
        keep_deletions,
        labels,
        contents,
        earlier,
        emptied,
        truncated,
        last_emptied,
    };
    run.note_contents(&files).await?;
    // A key's later row replaces its earlier, and a watermark makes the earlier late.
    let order_matters = table.table().map(|it| it.kind != sql::Kind::Table || it.watermark.is_some())?;
    let (mut has_repeat, mut copies) = (false, 0);
    for file in &files {
        let path = file.input.path.display();
        let tally = match run.load(file).await.with_context(|| format!("cannot load {path}")) {
            Err(error) if error.is::<SameBytes>() && files.len() > 1 && order_matters => {
                remark!("{error:#}");
                bail!("the files after that one were not loaded, as their order matters. {LEAVE_OUT}");
            }
            // It need not keep a folder's later files out.
            Err(error) if error.is::<SameBytes>() && files.len() > 1 => {
                remark!("{error:#}");
                copies += 1;
                continue;
            }
            outcome => outcome?,
        };
        has_repeat |= tally.is_none_or(|tally| tally.before > 0);
        match tally {
            Some(tally) => report_loaded(&tally, path, &name),
            None => say!("Added nothing to {name}, as {path} was loaded before"),
        }
    }
    if has_repeat {
        remark!("Rows are not added twice, even if they were deleted since. {AGAIN}");
    }
    ensure!(copies == 0, "all is loaded but the {copies} named above. {LEAVE_OUT}");
    Ok(())
}

/// If the table is empty, a time such that nothing is left of what was loaded up to it.
async fn time_if_empty(cluster: &Cluster, table: &str) -> Result<Option<u64>> {
    let time = current_time(&mut cluster.client(0)).await?;
    Ok(is_empty(cluster, table).await?.then_some(time))
}

/// When a statement last emptied the table. The cluster keeps that from the first time that this is asked.
async fn last_truncated(client: &mut Client, table: &Definition) -> Result<Option<u64>> {
    let record = node::Node::emptying_record(&table.oid);
    let last = client.last_batch(&record).await?;
    if last.is_none() {
        restore::set_numbers(client, &[(record, 1)].into(), true).await?;
    }
    Ok(last.filter(|(number, _)| *number > 1).map(|(_, time)| time))
}

const LEAVE_OUT: &str = "Leave out a file that is a copy, or start its name with _ in its folder";
const AGAIN: &str = "To load a file again, name it with a --label that it has not had, such as --label again";

struct Run<'a> {
    cluster: &'a Cluster,
    definition: &'a Definition,
    options: &'a Options,
    keep_deletions: bool,
    labels: Labels<'a>,
    contents: Contents<'a>,
    earlier: Earlier<'a>,
    /// A time at which the table was empty, before this run's files filled it.
    emptied: Option<u64>,
    /// The last at which a statement has made it so.
    truncated: Option<u64>,
    /// That, or the last at which any run has found it so. A load from before then can't go on, as its first rows are gone.
    last_emptied: Option<u64>,
}

impl Run<'_> {
    /// Earlier releases did not record the bytes of the files that they loaded, and a copy may come first among `files`.
    async fn note_contents(&mut self, files: &[File]) -> Result<()> {
        for file in files {
            let loaded_at = self.labels.finished_at(file).await?.or(self.earlier.finished_at(file).await?);
            if loaded_at > self.contents.last_emptied {
                self.contents.record(file).await?;
            }
        }
        Ok(())
    }

    /// None if all of the file had been loaded.
    async fn load(&mut self, file: &File) -> Result<Option<Tally>> {
        if let Some(loaded_at) = self.labels.finished_at(file).await? {
            return self.require_rows(file, loaded_at, self.emptied).await.map(|()| None);
        }
        if let Some(loaded_at) = self.earlier.finished_at(file).await? {
            self.labels.record(file).await?;
            return self.require_rows(file, loaded_at, self.emptied).await.map(|()| None);
        }
        self.labels.require_free(file)?;

        let (client, input, options) = (&mut self.cluster.client(0), &file.input, self.options);
        let (table, mut load) = (self.definition.table()?, file.load_name(self.definition));
        // In this order, since a load's cuts are stored before its first batch.
        let (batches, mut cuts) = (send::saved_batches(client, &load).await?, Cuts::read(client, &load).await?);
        ensure!(batches == 0 || cuts.is_some(), file.may_double("a part of it came in with a restore"));
        if cuts.is_none() && self.emptied.is_none() {
            self.labels.require_not_begun(file).await?;
        }
        let before = cuts.iter().flat_map(Cuts::batches).take(batches as usize).sum();
        let sent = Tally { before, batches, ..Tally::default() };
        self.require_rows_of(file, &load).await?;
        if batches > 0 && cuts.iter().flat_map(Cuts::batches).count() as u64 > batches && !self.keep_deletions {
            ensure!(
                !retractions::any_since(client, self.definition, &load).await?,
                file.may_double(&format!(
                    "its first {} were loaded before, and rows of the table have been deleted or changed since. \
                     --keep-deletions loads only the rest. That was not given",
                    counted(sent.before)
                ))
            );
        }

        let now = Time(current_time(client).await?);
        let Some((first, own_cuts)) = check(input, &table, options, now, sent.before).map_err(stopped)? else {
            file.require_unchanged()?;
            if batches > 0 {
                self.finish(file).await?;
            }
            return Ok((batches == 0).then_some(sent));
        };
        let mut is_earlier = false;
        if cuts.is_none()
            && let Some(earlier) = self.earlier.load_of(file, &first, self.emptied.is_some()).await?
        {
            self.require_rows_of(file, &earlier).await?;
            (load, is_earlier) = (earlier, true);
        }
        let outdated = time::outdated_rows(client, &load, &table, &first.given, sent).await?;
        let needs_one_time =
            time::has_retractions(input, &table, options, &first.given, now, outdated).map_err(stopped)?;
        file.require_unchanged().map_err(stopped)?;
        // A file that goes on with an earlier release's load may yet prove to differ from it.
        if !is_earlier {
            if cuts.is_none() {
                self.contents.require_new(file).await?;
            }
            // The cuts come first. They tell a run that finds the table empty that this one's rows are yet to come.
            if cuts.is_none() {
                cuts = Some(own_cuts.store(client, &load).await?);
            }
            self.labels.claim(file).await?;
            if batches == 0 {
                self.contents.claim(file).await?;
            }
            if cuts.iter().flat_map(Cuts::batches).nth(1).is_some() {
                retractions::begin(client, self.definition, &load).await?;
            }
        }

        let options = Options { is_quiet: true, ..options.clone() };
        let parts = read::parts(&input.path, input.format, &input.partitions, &table, &options)?;
        let parts = read::without_first(sent.before, file.while_unchanged(parts).map_err(stopped)?);
        let parts = Fitter::new(&input.path, &table, &options, input.partitions.clone()).fit_all(parts);
        let now = time::of_load(self.cluster, &load, &table, needs_one_time).await?;
        let conversion = Conversion {
            table: &table,
            given: Some(&first.given),
            now,
            rounding: options.rounding(),
            cuts: cuts.as_ref(),
        };
        let tally = match send(self.cluster, &load, self.definition, parts, conversion, sent).await {
            Err(error) if is_earlier && error.is::<Changed>() => bail!(file.may_double(
                "a file with this name and first row was loaded before, and went on differently or can't be compared"
            )),
            Err(error) if error.is::<OutOfSequence>() => bail!("another run has loaded more of it. Run this again"),
            outcome => outcome?,
        };
        if is_earlier {
            self.labels.record(file).await?;
        }
        self.finish(file).await?;
        Ok((tally.now > 0).then_some(tally))
    }

    async fn finish(&mut self, file: &File) -> Result<()> {
        self.contents.record(file).await?;
        self.labels.finish(file).await
    }

    async fn require_rows_of(&self, file: &File, load: &str) -> Result<()> {
        let client = &mut self.cluster.client(0);
        let Some((_, loaded_at)) = client.last_batch(&send::first_producer(load)).await? else { return Ok(()) };
        ensure!(self.truncated < Some(loaded_at), self.emptied_since());
        self.require_rows(file, loaded_at, self.last_emptied).await?;
        let began = Cuts::stored_at(client, load).await?.unwrap_or(loaded_at);
        ensure!(
            self.last_emptied.is_none_or(|time| time < began || time >= loaded_at),
            file.may_double("its load is unfinished, and the table was emptied while that ran")
        );
        Ok(())
    }

    fn emptied_since(&self) -> String {
        let table = &self.definition.name;
        format!("it was loaded before, so this added nothing, but \"{table}\" has been emptied since. {AGAIN}")
    }

    /// Fails if the rows that were loaded at that time are known to be gone, since to go on would report success for them.
    async fn require_rows(&self, File { input, .. }: &File, loaded_at: u64, emptied: Option<u64>) -> Result<()> {
        let table = self.definition.table()?;
        // The file itself may have removed them.
        let retracts = || {
            let parts = read::parts(&input.path, input.format, &input.partitions, &table, self.options);
            matches!(parts.map(|mut parts| parts.next()), Ok(Some(Ok(it))) if retracts(&it.rows))
        };
        if (emptied >= Some(loaded_at) || is_empty(self.cluster, &table.name).await?) && !retracts() {
            bail!(self.emptied_since());
        }
        ensure!(
            !Refills::of(&mut self.cluster.client(0), self.definition).await?.any_after(loaded_at),
            "it was loaded before \"{}\" was emptied for a restore, which may not have brought it back. {AGAIN}",
            table.name
        );
        Ok(())
    }
}

pub(super) fn retracts(rows: &RecordBatch) -> bool {
    let counts = position_of(rows.schema_ref(), sql::DIFF)
        .and_then(|at| sql::convert(rows.column(at), &sql::SqlType::Int64).ok());
    counts.is_some_and(|counts| counts.as_primitive::<Int64Type>().iter().flatten().any(|count| count < 0))
}
