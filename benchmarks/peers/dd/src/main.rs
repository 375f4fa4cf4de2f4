//! The Larchmont job on differential dataflow.

mod arrange;

use arrange::Kept;
use clap::Parser;
use differential_dataflow::input::{Input as _, InputSession};
use differential_dataflow::operators::CountTotal;
use differential_dataflow::{ExchangeData, VecCollection};
use harness::{Input, Meter, Params};
use larchmont::workload::{Answers, Batch, DELIVERED, Parcel, Relation};
use rustc_hash::FxHashMap;
use std::hash::Hash;
use std::process::ExitCode;
use std::sync::Mutex;
use timely::dataflow::ProbeHandle;
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::Operator;
use timely::worker::Worker;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser, Clone)]
struct Args {
    #[command(flatten)]
    params: Params,
    /// Step the worker after this many input rows, so that they are processed while in cache.
    #[arg(long, default_value_t = 16_384)]
    step_every: usize,
    /// Use the stock `explode` + `count_total`, without a hash combiner before the exchange.
    #[arg(long)]
    no_combiner: bool,
    /// Keep the large arrangements in the experimental columnar spine.
    #[arg(long)]
    columnar: bool,
    /// Park idle workers instead of spinning. Needed with more workers than cores.
    #[arg(long)]
    park: bool,
}

type Time = u32;
type Diff = i32;
/// `count(*)` and one `sum`, carried in the difference.
type Totals = (i64, i64);

/// One worker's handles on the dataflow.
struct Job {
    parcels_in: InputSession<Time, Parcel, Diff>,
    routes_in: InputSession<Time, (i32, (i32, i64)), Diff>,
    probe: ProbeHandle<Time>,
    /// The table and the three views.
    kept: Vec<Kept>,
}

impl Job {
    fn build(worker: &mut Worker, args: &Args) -> Self {
        worker.dataflow(|scope| {
            let (parcels_in, parcels) = scope.new_collection::<Parcel, Diff>();
            let (routes_in, routes) = scope.new_collection::<(i32, (i32, i64)), Diff>();
            let (probe, combiner) = (ProbeHandle::new(), !args.no_combiner);

            let table = parcels.clone().map(|p| {
                let value =
                    (p.customer_id, p.depot_id, p.route_id, p.status, p.weight_g, p.charge_cents, p.promised_at);
                (p.parcel_id, value)
            });
            let customer_totals = totals(parcels.clone(), combiner, |p| (p.customer_id, p.charge_cents));
            let pending = parcels.filter(|p| p.status != DELIVERED);
            let depot_inventory = totals(pending.clone(), combiner, |p| ((p.depot_id, p.status), p.weight_g.into()));
            let by_route = pending.map(|p| (p.route_id, (p.parcel_id, p.customer_id, p.depot_id, p.promised_at)));

            let large = if args.columnar { arrange::in_columns } else { arrange::in_rows };
            let mut kept = Vec::from(large(table, by_route, routes, &probe));
            kept.push(Kept::new(depot_inventory.arrange_by_key(), &probe, |answers, key, totals, diff| {
                answers.add(Relation::DepotInventory, &[key.0.into(), key.1.into(), totals.0, totals.1], diff)
            }));
            kept.push(Kept::new(customer_totals.arrange_by_key(), &probe, |answers, &id, totals, diff| {
                answers.add(Relation::CustomerTotals, &[id.into(), totals.0, totals.1], diff)
            }));
            Self { parcels_in, routes_in, probe, kept }
        })
    }

    /// Feeds one tick, and returns once all four arrangements reflect it on every worker.
    fn run_tick(&mut self, worker: &mut Worker, tick: &Batch, args: &Args) {
        let next = self.parcels_in.time() + 1;
        for &(route, diff) in &tick.routes {
            self.routes_in.update((route.route_id, (route.dest_depot, route.eta)), diff.into());
        }
        self.routes_in.advance_to(next);
        self.routes_in.flush();
        for (index, chunk) in tick.parcels.chunks(args.step_every).enumerate() {
            if index > 0 {
                worker.step();
            }
            for &(parcel, diff) in chunk {
                self.parcels_in.update(parcel, diff.into());
            }
        }
        self.parcels_in.advance_to(next);
        self.parcels_in.flush();

        self.kept.iter_mut().for_each(|kept| (kept.allow_compaction)(next));
        while self.probe.less_than(&next) {
            if args.park {
                worker.step_or_park(None);
            } else {
                worker.step();
            }
        }
    }

    fn answers(self) -> Answers {
        self.kept.into_iter().map(|kept| (kept.digest)()).sum()
    }
}

/// `SELECT key, count(*), sum(amount) GROUP BY key`, where `project` gives `(key, amount)`.
fn totals<'s, K: ExchangeData + Hash>(
    parcels: VecCollection<'s, Time, Parcel, Diff>,
    combiner: bool,
    project: impl Fn(&Parcel) -> (K, i64) + 'static,
) -> VecCollection<'s, Time, (K, Totals), Diff> {
    // `explode`, spelled out because it cannot multiply an i64 sum by an i32 difference.
    let exploded = parcels.inner.unary(Pipeline, "Explode", |_, _| {
        let mut groups = FxHashMap::<K, Totals>::default();
        move |input, output| {
            input.for_each_stamp(|capability, chunks| {
                // An input session sends each update under a capability for exactly its time.
                let mut session = output.session(&capability);
                let mut now = 0;
                for (parcel, time, diff) in chunks.flat_map(|chunk| chunk.drain(..)) {
                    let (key, amount) = project(&parcel);
                    let (count, sum) = (i64::from(diff), i64::from(diff) * amount);
                    if combiner {
                        let group = groups.entry(key).or_default();
                        *group = (group.0 + count, group.1 + sum);
                        now = time;
                    } else {
                        session.give((key, time, (count, sum)));
                    }
                }
                session.give_iterator(groups.drain().map(|(key, totals)| (key, now, totals)));
            });
        }
    });
    VecCollection::<Time, K, Totals>::new(exploded).count_total_core()
}

fn main() -> ExitCode {
    let args = Args::parse();
    let params = args.params.clone();
    let engine = if args.columnar { "dd-columnar" } else { "dd" };
    let input: &Input = Box::leak(Box::new(Input::generate(&params)));
    let meter = Mutex::new(Some(Meter::before_preload(&params)));
    let config = if params.workers == 1 { timely::Config::thread() } else { timely::Config::process(params.workers) };

    let guards = timely::execute(config, move |worker| {
        // The probe is global, so one worker's clock times everybody's ticks.
        let mut meter = if worker.index() == 0 { meter.lock().unwrap().take() } else { None };
        let share = &input.shares[worker.index()];
        let mut job = Job::build(worker, &args);
        for tick in &share.preload {
            job.run_tick(worker, tick, &args);
        }
        meter.iter_mut().for_each(Meter::preload_done);
        for tick in &share.timed {
            job.run_tick(worker, tick, &args);
            meter.iter_mut().for_each(Meter::tick_done);
        }
        let usage = meter.map(Meter::finish);
        // Nobody starts reading answers, or exits, while the last tick is still being timed.
        job.run_tick(worker, &Batch::default(), &args);
        (usage, job.answers())
    });

    let results = guards.expect("timely starts").join().into_iter().map(|result| result.expect("worker finishes"));
    let (usages, answers): (Vec<_>, Vec<_>) = results.unzip();
    let usage = usages.into_iter().flatten().next().expect("worker 0 measures");
    harness::report(engine, &params, input, usage, answers.into_iter().sum())
}
