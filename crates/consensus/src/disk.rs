//! Raft's log store: the contents in memory, and a thread that makes each change durable in order.
//!
//! Changes that arrive together share one write and one sync. The first failure ends the thread and fails everything
//! after it. Only a new [`Disk`], which starts by writing a new file, can report success again.

use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::{
    LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{
    folder::{Contents, Edit, Folder, LoadId, Snapshot},
    frames::{Synced, Writer},
    raft::{Entry, Position, Types, Vote},
    trim,
};

/// A disk this far behind counts as failed.
const QUEUED_JOBS: usize = 4096;

/// How often a running node reads its files back.
pub(crate) const SCRUB_PERIOD: Duration = Duration::from_secs(10);

/// After a vote, its winner is heard within this many syncs: the others' votes for it, and for two rivals before that.
const SYNCS_AN_ELECTION: u32 = 3;
const LONGEST_ELECTION: Duration = Duration::from_secs(5);

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

enum Work {
    Edit(Edit),
    Rewrite(Box<Contents>),
    /// Only waits for what came before.
    Flush,
    Close,
}

#[derive(Clone)]
pub(crate) struct Disk {
    pub contents: Arc<Mutex<Contents>>,
    jobs: mpsc::Sender<(Work, Done)>,
    election_ends: Arc<Mutex<Instant>>,
    synced: Arc<Mutex<Synced>>,
}

impl Disk {
    /// Writes the contents to a new file. What was read from the old one may never have been synced.
    pub(crate) async fn create(folder: Folder, contents: Arc<Mutex<Contents>>) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel(QUEUED_JOBS);
        let first = contents.lock().clone();
        let thread = std::thread::Builder::new().name("consensus-log".into());
        let disk = Self { contents, jobs, election_ends: Arc::new(Mutex::new(Instant::now())), synced: Arc::default() };
        let synced = disk.synced.clone();
        host::spawn_thread(thread, async move { write(&folder, &first, queue, &synced).await })?;
        disk.flush().await?;
        Ok(disk)
    }

    pub(crate) async fn flush(&self) -> io::Result<()> {
        synced(|done| self.submit(Work::Flush, done)).await
    }

    async fn edit(&self, edit: Edit) -> io::Result<()> {
        synced(|done| self.start_edit(edit, done)).await
    }

    /// The caller has made sure that the log holds a confirmed entry that was written after `load`.
    pub(crate) fn warm_up(&self, load: LoadId) {
        let mut contents = self.contents.lock();
        if contents.load == load && !contents.is_warm && self.submit(Work::Edit(Edit::Warm), Box::new(drop)).is_ok() {
            contents.apply(Edit::Warm);
        }
    }

    /// Saves that the log of `load` is a new cluster's. It has lost nothing, though no leader has filled it yet.
    pub(crate) fn mark_new(&self, load: LoadId) {
        let mut contents = self.contents.lock();
        if contents.load == load && !contents.is_whole {
            let whole = Box::new(Contents { is_whole: true, ..contents.clone() });
            contents.is_whole = self.submit(Work::Rewrite(whole), Box::new(drop)).is_ok();
        }
    }

    /// Keeps the snapshot unless a later one is kept already. This is when trimmed entries leave the file.
    pub(crate) async fn keep(&self, snapshot: Snapshot) -> io::Result<()> {
        synced(|done| {
            let mut contents = self.contents.lock();
            if contents.snapshot.as_ref().is_some_and(|kept| kept.last >= snapshot.last) {
                return self.submit(Work::Flush, done);
            }
            let mut next = contents.clone();
            next.note_confirmed(snapshot.last.clone());
            next.snapshot = Some(snapshot);
            self.submit(Work::Rewrite(Box::new(next.clone())), done)?;
            *contents = next;
            Ok(())
        })
        .await
    }

    /// Replaces the file by one with only what is in memory.
    pub(crate) async fn rewrite(&self) -> io::Result<()> {
        synced(|done| {
            let contents = self.contents.lock();
            self.submit(Work::Rewrite(Box::new(contents.clone())), done)
        })
        .await
    }

    /// Reads the file back now and then, and writes it again from memory if it is damaged or gone. Returns if that fails.
    pub(crate) async fn scrub(&self, folder: &Folder) -> io::Result<()> {
        let is_damaged = async || {
            self.flush().await?;
            let (folder, synced) = (folder.clone(), *self.synced.lock());
            io::Result::Ok(host::spawn_blocking(move || folder.log_lacks(synced)).await.unwrap_or(false))
        };
        loop {
            tokio::time::sleep(SCRUB_PERIOD).await;
            // A file that is replaced while it is being read looks damaged once.
            if is_damaged().await? && is_damaged().await? {
                tracing::warn!("the consensus log is damaged, and is written again");
                self.rewrite().await?;
            }
        }
    }

    /// Whether the election last voted in may still be under way, if other disks are as slow as this one. Raft's
    /// timeouts are fixed, so on slow disks each election would be cut short by the next.
    pub(crate) fn election_needs_time(&self) -> bool {
        Instant::now() < *self.election_ends.lock()
    }

    /// Returns once nothing more will be written, through any clone.
    pub(crate) async fn close(self) {
        let _ = self.jobs.send((Work::Close, Box::new(drop))).await;
        self.jobs.closed().await;
    }

    fn start_edit(&self, edit: Edit, done: Done) -> io::Result<()> {
        let mut contents = self.contents.lock();
        self.submit(Work::Edit(edit.clone()), done)?;
        contents.apply(edit);
        Ok(())
    }

    fn submit(&self, work: Work, done: Done) -> io::Result<()> {
        self.jobs.try_send((work, done)).map_err(|_| failed())
    }
}

fn failed() -> io::Error {
    io::Error::other("the consensus log cannot be written")
}

async fn synced(start: impl FnOnce(Done) -> io::Result<()>) -> io::Result<()> {
    let (done, result) = oneshot::channel();
    start(Box::new(move |outcome| drop(done.send(outcome))))?;
    result.await.map_err(|_| failed())?
}

async fn write(folder: &Folder, first: &Contents, mut queue: mpsc::Receiver<(Work, Done)>, synced: &Mutex<Synced>) {
    let mut writer = folder.write_log(first);
    let (mut jobs, mut closing) = (Vec::new(), false);
    while !closing && queue.recv_many(&mut jobs, QUEUED_JOBS).await > 0 {
        host::take_time().await;
        let (works, dones): (Vec<_>, Vec<_>) = jobs.drain(..).unzip();
        closing = works.iter().any(|work| matches!(work, Work::Close));
        writer = writer.and_then(|writer| perform(folder, writer, works));
        writer.iter().for_each(|writer| *synced.lock() = writer.synced);
        if let Err(error) = &writer {
            tracing::error!(%error, "cannot write the consensus log");
            queue.close();
            closing = true;
            while let Some((_, done)) = queue.recv().await {
                done(Err(failed()));
            }
        }
        dones.into_iter().for_each(|done| done(writer.as_ref().map(drop).map_err(|_| failed())));
    }
}

fn perform(folder: &Folder, mut writer: Writer, works: Vec<Work>) -> io::Result<Writer> {
    let mut edits = Vec::new();
    for work in works {
        match work {
            Work::Edit(edit) => edits.push(edit),
            Work::Rewrite(contents) => {
                edits.clear();
                writer = folder.write_log(&contents)?;
            }
            Work::Flush | Work::Close => {}
        }
    }
    if edits.is_empty() {
        return Ok(writer);
    }
    writer.append(&postcard::to_stdvec(&edits).map_err(io::Error::other)?)
}

impl RaftLogReader<Types> for Disk {
    async fn try_get_log_entries<R: RangeBounds<u64> + Debug + Send>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let entries = &self.contents.lock().entries;
        let first = match range.start_bound() {
            Bound::Included(start) | Bound::Excluded(start) => entries.partition_point(|e| e.log_id.index < *start),
            Bound::Unbounded => 0,
        };
        Ok(entries.range(first..).filter(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        entries.truncate(trim::count_within(trim::MAX_APPEND_BYTES, &entries).max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents.lock().vote.clone())
    }
}

impl RaftLogStorage<Types> for Disk {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents.lock();
        Ok(LogState { last_purged_log_id: contents.trimmed.clone(), last_log_id: contents.last().cloned() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let started = Instant::now();
        // That the election was won needs no sync, since a node that reads its disk drops it anyway.
        if let Some(saved) = self.contents.lock().vote.as_mut().filter(|saved| saved.leader_id == vote.leader_id) {
            saved.committed = vote.committed;
            *self.election_ends.lock() = started;
            return Ok(());
        }
        self.edit(Edit::Vote(vote.clone())).await?;
        *self.election_ends.lock() = Instant::now() + LONGEST_ELECTION.min(started.elapsed() * SYNCS_AN_ELECTION);
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry>>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()> {
        let (entries, confirmed) = (entries.into_iter().collect(), self.contents.lock().confirmed.clone());
        self.start_edit(Edit::Append { entries, confirmed }, Box::new(|outcome| done.io_completed(outcome)))
    }

    // Neither of these waits for its sync, which comes no later than that of the next entry or vote.
    async fn truncate_after(&mut self, last: Option<Position>) -> io::Result<()> {
        self.start_edit(Edit::DropAfter(last), Box::new(drop))
    }

    async fn purge(&mut self, last: Position) -> io::Result<()> {
        self.start_edit(Edit::TrimThrough(last), Box::new(drop))
    }
}
