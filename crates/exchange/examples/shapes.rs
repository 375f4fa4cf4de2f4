//! Times an all-to-all over loopback in a given shape, with no other work.
//!
//!     cargo run --release -p exchange --example shapes -- NODES KIB_A_NODE [RADIX...]
//!
//! Each node has one worker thread and one network thread, as on a machine of one core. In each hop
//! a worker sends its bytes on, evenly, as if it had merged what it received for nothing.

use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use exchange::{Member, Mesh, Network, NetworkConfig, Port, Shape};
use repr::{ArrangementId, Exchange, Frame, Generation, Received, RoundId, Stream, Time, WorkerId};

const WARM_UP_STAGES: usize = 20;
const TIMED_STAGES: usize = 100;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<u32> = std::env::args().skip(1).map(|number| number.parse()).collect::<Result<_, _>>()?;
    let [nodes, kib, ref radices @ ..] = numbers[..] else { return Err("give NODES KIB_A_NODE [RADIX...]".into()) };
    let networks: Vec<_> = (0..nodes).map(|_| start_network()).collect::<Result<_, _>>()?;
    let member = |network: &Network| Member { address: network.address().clone(), machine: "".into(), workers: 1 };
    let members: Vec<_> = networks.iter().map(member).collect();
    let (shape, all_done) = (Shape::new(nodes, radices), Arc::new(Barrier::new(networks.len())));
    let workers = networks.iter().zip(0..).map(|(network, me)| {
        let (network, members, shape, all_done) = (network.clone(), members.clone(), shape.clone(), all_done.clone());
        thread::spawn(move || {
            let worker = thread::current();
            let (_mesh, mut ports) =
                Mesh::start_in(&shape, &network, Generation(1), &members, move |_| worker.unpark());
            let times = run(&shape, WorkerId(me), &mut ports[0], vec![1; kib as usize * 1024].into());
            all_done.wait();
            times
        })
    });
    let times = Vec::from_iter(workers).into_iter().map(|worker| worker.join().expect("no worker panics"));
    let mean = times.sum::<Duration>() / nodes / TIMED_STAGES as u32;
    let writes: u64 = networks.iter().map(|network| network.traffic().writes).sum();
    let writes = writes as f64 / f64::from(nodes) / (WARM_UP_STAGES + TIMED_STAGES) as f64;
    println!("{nodes} nodes, {kib} KiB each, radices {radices:?}: {mean:.2?} and {writes:.1} writes a node, a stage");
    Ok(())
}

fn start_network() -> Result<Network, Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let network = runtime.block_on(Network::bind(NetworkConfig::loopback()))?;
    thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    Ok(network)
}

fn run(shape: &Shape, me: WorkerId, port: &mut Port, bytes: Bytes) -> Duration {
    let hops: Vec<_> = (0..shape.hops()).map(|hop| shape.outward(hop, me.0)).collect();
    let mut started = Instant::now();
    for stage in 0..WARM_UP_STAGES + TIMED_STAGES {
        if stage == WARM_UP_STAGES {
            started = Instant::now();
        }
        for (outward, hop) in hops.iter().zip(1..) {
            let stream = Stream { round: RoundId::Tick(Time(stage as u64)), stage: 0, hop };
            for &(_, to) in outward.iter().filter(|&&(_, to)| to != me.0) {
                let chunks = vec![bytes.slice(..bytes.len() / outward.len())];
                port.send(
                    stream,
                    WorkerId(to),
                    Frame { arrangement: ArrangementId(0), part: 0, is_final: false, chunks },
                );
            }
            port.finish(stream, Bytes::new(), false);
            loop {
                match port.receive(stream) {
                    Received::Done => break,
                    Received::Pending => thread::park(),
                    Received::Frame(_) | Received::StageSummary(_) => {}
                }
            }
        }
    }
    started.elapsed()
}
