//! Measures what many subscribers cost a node on this machine, and checks what each of them adds up.
//!
//!     cargo run --release --example subscribers -- NODE PID RELATION STREAMS KEYS UPDATES_A_SECOND SECONDS
//!
//! Each of the streams follows so many keys of `totals`, a view of 200,000 groups, or of `facts`, its table, of which the group is not
//! the key. Updates fall evenly on all groups. A change's delay runs from when its tick opened.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use client::{Acknowledgements, Changes, Cluster, Failure, Producer, subscribe};

const GROUPS: u64 = 200_000;
const FACTS_A_GROUP: u64 = 25;
const BATCHES_A_SECOND: u64 = 100;

#[derive(Default)]
struct Heard {
    /// For each stream, its last complete time, and how many facts it accounts for.
    streams: Vec<(u64, i64)>,
    delays_ms: Vec<u64>,
}

struct Stream {
    number: usize,
    heard: Arc<Mutex<Heard>>,
    new_facts: i64,
}

impl Changes for Stream {
    fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        let column = |name| rows[name].as_primitive::<Int64Type>().values().iter();
        self.new_facts += column("n").zip(column("_diff")).map(|(facts, diff)| facts * diff).sum::<i64>();
        Ok(())
    }

    fn complete(&mut self, time: u64) -> Result<()> {
        let mut heard = self.heard.lock().expect("nobody panics with it");
        if self.new_facts != 0 {
            heard.delays_ms.push((SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64).saturating_sub(time));
        }
        heard.streams[self.number].0 = time;
        heard.streams[self.number].1 += std::mem::take(&mut self.new_facts);
        Ok(())
    }

    fn interrupted(&mut self, failure: &Failure) {
        self.new_facts = 0;
        eprintln!("{failure}");
    }
}

struct Unheeded;

impl Acknowledgements for Unheeded {
    type Tag = ();

    fn acknowledged(&mut self, (): (), _time: u64) {}

    fn interrupted(&mut self, failure: &Failure) {
        eprintln!("{failure}");
    }
}

fn group_of(id: u64) -> u64 {
    (id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % GROUPS
}

fn facts(ids: std::ops::Range<u64>) -> Result<RecordBatch> {
    let column = |of: fn(u64) -> u64| Arc::new(Int64Array::from_iter_values(ids.clone().map(|id| of(id) as i64)));
    let columns: [(_, ArrayRef); 3] = [("id", column(|id| id)), ("grp", column(group_of)), ("n", column(|_| 1))];
    Ok(RecordBatch::try_from_iter(columns)?)
}

fn cpu_seconds(pid: &str) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [node, pid, relation, counts @ ..] = &arguments[..] else { bail!("give a node, its pid and a relation") };
    let counts = counts.iter().map(|count| count.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [streams, keys, rate, seconds] = counts[..] else { bail!("give the streams, keys, rate and seconds") };
    ensure!(streams * keys <= GROUPS, "there are only {GROUPS} keys");
    let cluster = Cluster::new(std::slice::from_ref(node), None)?;
    let session = cluster.client(0).session().await?;
    for statement in [
        "CREATE TABLE facts (id BIGINT, grp BIGINT, n BIGINT) WITH (key = 'id')",
        &format!("INSERT INTO facts SELECT -g, g % {GROUPS}, 1 FROM generate_series(1, {GROUPS} * {FACTS_A_GROUP}) g"),
        "CREATE MATERIALIZED VIEW totals AS SELECT grp, count(*) AS n, sum(id) AS total FROM facts GROUP BY grp",
    ] {
        session.execute(statement).await?;
    }

    let heard = Arc::new(Mutex::new(Heard { streams: vec![(0, 0); streams as usize], ..Heard::default() }));
    let lock = || heard.lock().expect("nobody panics with it");
    let until_all_are_current = async || {
        let now: u64 = session.execute("SELECT current_tick()").await?[0][0].parse()?;
        while lock().streams.iter().any(|(time, _)| *time < now) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        anyhow::Ok(())
    };
    let began = Instant::now();
    let cpu_before = cpu_seconds(pid)?;
    for number in 0..streams {
        let groups = Vec::from_iter((number * keys..(number + 1) * keys).map(|group| group.to_string()));
        let query = format!("SELECT * FROM {relation} WHERE grp IN ({})", groups.join(", "));
        let stream = Stream { number: number as usize, heard: heard.clone(), new_facts: 0 };
        tokio::spawn(subscribe(cluster.client(0), query, stream));
    }
    until_all_are_current().await?;
    println!("snapshots: {:.1} s, and {:.1} s of CPU", began.elapsed().as_secs_f64(), cpu_seconds(pid)? - cpu_before);
    lock().delays_ms.clear();

    let cpu_before = cpu_seconds(pid)?;
    let (batches, input) = tokio::sync::mpsc::channel(1);
    let producer = Producer::new(cluster.client(0), "facts".into(), "facts", &facts(0..0)?.schema(), Unheeded);
    let source = async move {
        let mut beats = tokio::time::interval(Duration::from_secs(1) / BATCHES_A_SECOND as u32);
        for batch in 0..seconds * BATCHES_A_SECOND {
            beats.tick().await;
            batches.send((facts(batch * rate / BATCHES_A_SECOND..(batch + 1) * rate / BATCHES_A_SECOND)?, ())).await?;
        }
        Ok(())
    };
    tokio::try_join!(producer.run(input), source)?;
    let cores = (cpu_seconds(pid)? - cpu_before) / seconds as f64;
    until_all_are_current().await?;

    let mut expected = vec![(keys * FACTS_A_GROUP) as i64; streams as usize];
    let followed = (0..seconds * rate).map(group_of).filter(|group| *group < streams * keys);
    followed.for_each(|group| expected[(group / keys) as usize] += 1);
    let mut heard = lock();
    ensure!(heard.streams.iter().map(|(_, facts)| *facts).eq(expected), "a stream's changes don't add up");
    heard.delays_ms.sort_unstable();
    let delay_ms = |percent| heard.delays_ms.get(heard.delays_ms.len() * percent / 100).context("nothing changed");
    println!("following: {cores:.2} cores, delay {} ms, p99 {} ms", delay_ms(50)?, delay_ms(99)?);
    Ok(())
}
