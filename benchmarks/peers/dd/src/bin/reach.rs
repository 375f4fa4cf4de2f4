//! The job of `benchmarks/reach.py` on differential dataflow: the same graph, changes and pace, and the same check.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::Parser;
use differential_dataflow::input::Input as _;
use differential_dataflow::operators::Iterate;
use timely::dataflow::ProbeHandle;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EDGES_A_NODE: u64 = 4;
const HUB_SHARE: u64 = 100;
const ROOTS: Range<u32> = 1..11;
const SEND_EVERY: Duration = Duration::from_millis(100);

#[derive(Parser, Clone, Copy)]
struct Args {
    #[arg(long, default_value_t = 3)]
    workers: usize,
    #[arg(long, default_value_t = 10_000_000)]
    edges: u64,
    /// Changes a second.
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

fn edge(number: u64, nodes: u64) -> (u32, u32) {
    let end = |end: u64| {
        let mixed = (2 * number + end + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        let mixed = mixed ^ mixed >> 31;
        if mixed % HUB_SHARE == 0 { 0 } else { (mixed / HUB_SHARE % nodes) as u32 }
    };
    (end(0), end(1))
}

/// The count and the sum of the nodes that are reached.
fn searched(numbers: Range<u64>, nodes: u64) -> (i64, i64) {
    let edges = Vec::from_iter(numbers.map(|number| edge(number, nodes)));
    let mut reached = Vec::from_iter((0..nodes as u32).map(|node| ROOTS.contains(&node)));
    let mut has_grown = true;
    while std::mem::take(&mut has_grown) {
        for &(src, dst) in &edges {
            has_grown |= reached[src as usize] && !std::mem::replace(&mut reached[dst as usize], true);
        }
    }
    (0..)
        .zip(reached)
        .filter(|(_, is_reached)| *is_reached)
        .fold((0, 0), |(count, sum), (node, _)| (count + 1, sum + node))
}

/// The process's, in Linux's ticks of 10 ms.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").expect("this runs on Linux");
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().expect("it is a number")).sum::<f64>() / 100.0
}

fn main() {
    static TOTAL: Mutex<(i64, i64)> = Mutex::new((0, 0));
    let args = Args::parse();
    let (nodes, replaced_a_turn) = (args.edges / EDGES_A_NODE, args.rate / 2 * SEND_EVERY.as_millis() as u64 / 1000);
    let turns = args.seconds * 1000 / SEND_EVERY.as_millis() as u32;
    let job = move |worker: &mut timely::worker::Worker| {
        let (probe, total) = (ProbeHandle::<u32>::new(), Rc::new(Cell::new((0, 0))));
        let own = total.clone();
        let (mut roots_in, mut edges_in) = worker.dataflow(|scope| {
            let (roots_in, roots) = scope.new_collection::<u32, isize>();
            let (edges_in, edges) = scope.new_collection::<(u32, u32), isize>();
            let edges = edges.arrange_by_key();
            let reached = roots.clone().iterate(|scope, reached| {
                let next = reached.arrange_by_self().join_core(edges.enter(scope), |_, _, &dst| Some(dst));
                next.concat(roots.enter(scope)).distinct()
            });
            let add = move |&(node, _, diff): &(u32, u32, isize)| {
                own.update(|(count, sum)| (count + diff as i64, sum + i64::from(node) * diff as i64));
            };
            reached.inspect(add).probe_with(&probe);
            (roots_in, edges_in)
        });
        let (me, workers) = (worker.index(), worker.peers());
        let share = move |numbers: Range<u64>| numbers.skip(me).step_by(workers).map(move |it| edge(it, nodes));
        let building = Instant::now();
        ROOTS.filter(|_| me == 0).for_each(|root| roots_in.insert(root));
        roots_in.close();
        share(0..args.edges).for_each(|edge| edges_in.insert(edge));
        let (mut began, mut cpu, mut waits) = (building, 0.0, Vec::new());
        for turn in 0..=turns {
            if turn > 0 {
                std::thread::sleep((began + SEND_EVERY * turn).saturating_duration_since(Instant::now()));
                let old = u64::from(turn - 1) * replaced_a_turn..u64::from(turn) * replaced_a_turn;
                share(args.edges + old.start..args.edges + old.end).for_each(|edge| edges_in.insert(edge));
                share(old).for_each(|edge| edges_in.remove(edge));
            }
            edges_in.advance_to(turn + 1);
            edges_in.flush();
            worker.step_or_park_while(None, || probe.less_than(edges_in.time()));
            match turn {
                0 => (began, cpu) = (Instant::now(), cpu_seconds()),
                _ => waits.push((began + SEND_EVERY * (turn - 1)).elapsed().as_millis()),
            }
        }
        let mut sum = TOTAL.lock().expect("no worker has panicked");
        *sum = (sum.0 + total.get().0, sum.1 + total.get().1);
        if me == 0 {
            waits.sort_unstable();
            let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
            let cpu_us = (cpu_seconds() - cpu) * 1e6 / (2 * replaced_a_turn * u64::from(turns)) as f64;
            let status = std::fs::read_to_string("/proc/self/status").expect("this runs on Linux");
            let resident = status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default();
            let build = began - building;
            println!(
                "build {build:.1?}; ms {} / {} / {}; CPU {cpu_us:.0} µs a change; {resident}",
                at(50),
                at(99),
                at(100)
            );
        }
    };
    timely::execute(timely::Config::process(args.workers), job).expect("the workers start");
    let replaced = replaced_a_turn * u64::from(turns);
    assert_eq!(*TOTAL.lock().expect("no worker has panicked"), searched(replaced..args.edges + replaced, nodes));
}
