//! The Larchmont job on differential dataflow.

use clap::Parser;
use differential_dataflow::input::{Input as _, InputSession};
use differential_dataflow::operators::CountTotal;
use differential_dataflow::operators::arrange::TraceAgent;
use differential_dataflow::trace::cursor::cursor_list;
use differential_dataflow::trace::implementations::ValSpine;
use differential_dataflow::trace::{Cursor, TraceReader};
use differential_dataflow::{Data, ExchangeData, VecCollection};
use harness::{Input, Meter, Params};
use larchmont::workload::{Answers, Batch, DELIVERED, Parcel, Relation};
use rustc_hash::FxHashMap;
use std::hash::Hash;
use std::process::ExitCode;
use std::sync::Mutex;
use timely::dataflow::ProbeHandle;
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::{Operator, Probe};
use timely::progress::frontier::AntichainRef;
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
    /// Park idle workers instead of spinning. Needed with more workers than cores.
    #[arg(long)]
    park: bool,
}

type Time = u32;
type Diff = i32;
type Trace<K, V> = TraceAgent<ValSpine<K, V, Time, Diff>>;
/// `count(*)` and one `sum`, carried in the difference.
type Totals = (i64, i64);
/// customer, depot, route, status, weight, charge, promised_at.
type ParcelValue = (i32, i32, i32, i16, i32, i64, i64);

/// One worker's handles on the dataflow.
struct Job {
    parcels_in: InputSession<Time, Parcel, Diff>,
    routes_in: InputSession<Time, (i32, (i32, i64)), Diff>,
    probe: ProbeHandle<Time>,
    parcels: Trace<i64, ParcelValue>,
    depot_inventory: Trace<(i32, i16), Totals>,
    late_parcels: Trace<i64, (i32, i32, i32, i64)>,
    customer_totals: Trace<i32, Totals>,
}

impl Job {
    fn build(worker: &mut Worker, combiner: bool) -> Self {
        worker.dataflow(|scope| {
            let (parcels_in, parcels) = scope.new_collection::<Parcel, Diff>();
            let (routes_in, routes) = scope.new_collection::<(i32, (i32, i64)), Diff>();
            let probe = ProbeHandle::new();

            let table = parcels.clone().map(|p| {
                let value =
                    (p.customer_id, p.depot_id, p.route_id, p.status, p.weight_g, p.charge_cents, p.promised_at);
                (p.parcel_id, value)
            });
            let customer_totals = totals(parcels.clone(), combiner, |p| (p.customer_id, p.charge_cents));
            let pending = parcels.filter(|p| p.status != DELIVERED);
            let depot_inventory = totals(pending.clone(), combiner, |p| ((p.depot_id, p.status), p.weight_g.into()));
            let late_parcels = pending
                .map(|p| (p.route_id, (p.parcel_id, p.customer_id, p.depot_id, p.promised_at)))
                .arrange_by_key()
                .join_core(routes.arrange_by_key(), |&route, &(parcel, customer, depot, promised_at), &(_, eta)| {
                    (eta > promised_at).then_some((parcel, (customer, depot, route, eta - promised_at)))
                });

            Self {
                parcels_in,
                routes_in,
                parcels: keep(table, &probe),
                depot_inventory: keep(depot_inventory, &probe),
                late_parcels: keep(late_parcels, &probe),
                customer_totals: keep(customer_totals, &probe),
                probe,
            }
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

        allow_compaction(&mut self.parcels, next);
        allow_compaction(&mut self.depot_inventory, next);
        allow_compaction(&mut self.late_parcels, next);
        allow_compaction(&mut self.customer_totals, next);
        while self.probe.less_than(&next) {
            if args.park {
                worker.step_or_park(None);
            } else {
                worker.step();
            }
        }
    }

    fn answers(&mut self) -> Answers {
        let mut answers = Answers::default();
        digest(&mut self.parcels, &mut answers, Relation::Parcels, |id, value| {
            let (customer, depot, route, status, weight, charge, promised) = value;
            [id, customer.into(), depot.into(), route.into(), status.into(), weight.into(), charge, promised]
        });
        digest(
            &mut self.depot_inventory,
            &mut answers,
            Relation::DepotInventory,
            |(depot, status), (count, weight)| [depot.into(), status.into(), count, weight],
        );
        digest(&mut self.late_parcels, &mut answers, Relation::LateParcels, |id, (customer, depot, route, late_by)| {
            [id, customer.into(), depot.into(), route.into(), late_by]
        });
        digest(&mut self.customer_totals, &mut answers, Relation::CustomerTotals, |id, (count, charge)| {
            [id.into(), count, charge]
        });
        answers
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

/// Arranges `collection` by key, under `probe`.
fn keep<K: ExchangeData + Hash, V: ExchangeData>(
    collection: VecCollection<'_, Time, (K, V), Diff>,
    probe: &ProbeHandle<Time>,
) -> Trace<K, V> {
    let arranged = collection.arrange_by_key();
    arranged.stream.probe_with(probe);
    arranged.trace
}

fn allow_compaction(trace: &mut impl TraceReader<Time = Time>, time: Time) {
    trace.set_logical_compaction(AntichainRef::new(&[time]));
    trace.set_physical_compaction(AntichainRef::new(&[time]));
}

fn digest<K: Data + Copy, V: Data + Copy, const N: usize>(
    trace: &mut Trace<K, V>,
    answers: &mut Answers,
    relation: Relation,
    row: impl Fn(K, V) -> [i64; N],
) {
    let (mut cursor, batches) = cursor_list(trace.batches_through(AntichainRef::new(&[])).expect("whole trace"));
    while let Some(&key) = cursor.get_key(&batches) {
        while let Some(&value) = cursor.get_val(&batches) {
            cursor.map_times(&batches, |_, &diff| answers.add(relation, &row(key, value), diff.into()));
            cursor.step_val(&batches);
        }
        cursor.step_key(&batches);
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let params = args.params.clone();
    let engine = if args.no_combiner { "dd-stock" } else { "dd" };
    let input: &Input = Box::leak(Box::new(Input::generate(&params)));
    let meter = Mutex::new(Some(Meter::before_preload(&params)));
    let config = if params.workers == 1 { timely::Config::thread() } else { timely::Config::process(params.workers) };

    let guards = timely::execute(config, move |worker| {
        // The probe is global, so one worker's clock times everybody's ticks.
        let mut meter = if worker.index() == 0 { meter.lock().unwrap().take() } else { None };
        let share = &input.shares[worker.index()];
        let mut job = Job::build(worker, !args.no_combiner);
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
