//! Times a store on a real disk: ticks alone and beside a snapshot, then opening, loading and scrubbing.
//!
//!     cargo run --release -p store --example disk -- FOLDER
//!
//! It writes about 3 GB to a temporary directory in FOLDER.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use repr::{Generation, HashRange, HashRanges, Time};
use store::{Description, Entry, Page, Part, Result, SnapshotId, Store, TickRecord};

const GENERATION: Generation = Generation(1);
const SHARDS: usize = 3;
const CHUNK_BYTES: usize = 64_000;
const SNAPSHOT_CHUNKS: usize = 600_000_000 / CHUNK_BYTES;
const PAGE_CHUNKS: usize = 16;
const TICK_PAUSE: Duration = Duration::from_millis(5);

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).ok_or("give a folder")?)?;
    let store = Store::open(directory.path())?;
    store.enter(GENERATION, Time::MIN, &Default::default(), |_| Time::MIN)?;
    let (chunk, mut time) = (Bytes::from(vec![7; CHUNK_BYTES]), Time::MIN);
    tick("empty ticks", &store, &mut time, &[], |ticks| ticks < 300)?;
    let batch = vec![chunk.clone(); 5];
    tick("ticks of 1 MB", &store, &mut time, &batch, |ticks| ticks < 300)?;
    let (writer, through) = (store.clone(), time);
    let snapshots = thread::spawn(move || {
        timed("three snapshots of 600 MB", || {
            HashRange::ALL.split(SHARDS).try_for_each(|range| {
                let since = BTreeMap::new();
                let base = Description { id: SnapshotId(0), range, parent: None, through, since, views: Bytes::new() };
                let mut snapshot = writer.begin_snapshot(base)?;
                for chunks in vec![chunk.clone(); SNAPSHOT_CHUNKS].chunks(PAGE_CHUNKS) {
                    snapshot.write(Page { spine: 1, chunks: chunks.to_vec(), summaries: Vec::new(), last: true })?;
                }
                snapshot.finish()?;
                writer.promote(through).map(drop)
            })
        })
    });
    tick("ticks of 1 MB beside them", &store, &mut time, &batch, |_| !snapshots.is_finished())?;
    snapshots.join().expect("writing does not panic")?;
    tick("ticks of 1 MB afterwards", &store, &mut time, &batch, |ticks| ticks < 300)?;
    let store = timed("open", || Store::open(directory.path()))?;
    store.enter(GENERATION.next(), time, &Default::default(), |_| time)?;
    let shard = HashRange::ALL.split(SHARDS).next().ok_or("no shard")?;
    let read = || store.read(GENERATION, shard, Time::MIN, time)?.collect::<Result<Vec<Entry>>>();
    drop(timed("load one shard into fresh memory", read)?);
    timed("scrub", || store.scrub(u64::MAX))?;
    println!("{:?}", store.usage()?);
    Ok(())
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    println!("{name}: {:.2?}", started.elapsed());
    result
}

fn tick(name: &str, store: &Store, time: &mut Time, batch: &[Bytes], goes_on: impl Fn(usize) -> bool) -> Result<()> {
    let mut waits = Vec::new();
    while waits.is_empty() || goes_on(waits.len()) {
        let parts = HashRange::ALL.split(SHARDS).map(|range| Part { range, spine: 1, batch: batch.to_vec() }).collect();
        let previous = std::mem::replace(time, Time(time.0 + 1));
        let started = Instant::now();
        store.append(&TickRecord { generation: GENERATION, previous, time: *time, held: HashRanges::all(), parts })?;
        waits.push(started.elapsed());
        thread::sleep(TICK_PAUSE);
    }
    waits.sort();
    let [median, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{} {name}: median {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}", waits.len());
    Ok(())
}
