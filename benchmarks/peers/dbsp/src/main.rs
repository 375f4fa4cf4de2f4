//! The Larchmont job on DBSP, with in-memory storage.

use clap::Parser;
use dbsp::circuit::{CircuitConfig, StepSize};
use dbsp::typed_batch::IndexedZSetReader;
use dbsp::utils::{Tup2, Tup4, Tup7};
use dbsp::{DBData, OrdIndexedZSet, RootCircuit, Runtime, Stream, ZWeight};
use harness::{Input, Meter, Params};
use larchmont::workload::{Answers, Batch, DELIVERED, Digest, Parcel, Relation};
use rustc_hash::FxHashMap;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser, Clone)]
struct Args {
    #[command(flatten)]
    params: Params,
    /// Use the stock `map_index` + `aggregate_linear`, without a hash combiner in front.
    #[arg(long)]
    no_combiner: bool,
    /// Split operator outputs into microsteps, as DBSP does by default.
    #[arg(long)]
    microsteps: bool,
    /// Background merger threads (DBSP's default is one per worker).
    #[arg(long)]
    merger_threads: Option<u16>,
    /// DBSP's bias toward merging retractions sooner.
    #[arg(long)]
    negative_weight_multiplier: Option<u16>,
}

type Indexed<K, V> = Stream<RootCircuit, OrdIndexedZSet<K, V>>;
/// `count(*)` and one `sum`.
type Totals = Tup2<i64, i64>;

/// Names a tick. Each worker reads its own share of it, so that no single thread copies all input.
#[derive(Clone, Copy, Debug)]
enum TickId {
    Preload(usize),
    Timed(usize),
}

/// The calling worker's view of the input.
#[derive(Clone)]
struct Source {
    input: &'static Input,
    ticks: Stream<RootCircuit, Option<TickId>>,
}

impl Source {
    /// A stream of the batches that `rows` makes from each tick.
    fn batches<K: DBData, V: DBData>(
        &self,
        rows: impl Fn(&Batch) -> Vec<Tup2<Tup2<K, V>, ZWeight>> + 'static,
    ) -> Indexed<K, V> {
        let share = &self.input.shares[Runtime::worker_index()];
        self.ticks.apply(move |id| match *id {
            Some(TickId::Preload(index)) => OrdIndexedZSet::from_tuples((), rows(&share.preload[index])),
            Some(TickId::Timed(index)) => OrdIndexedZSet::from_tuples((), rows(&share.timed[index])),
            None => OrdIndexedZSet::empty(),
        })
    }

    /// Per-tick, per-worker totals by key, where `project` gives `(key, amount)`.
    fn combined<K: DBData>(&self, project: impl Fn(&Parcel) -> Option<(K, i64)> + 'static) -> Indexed<K, Totals> {
        self.batches(move |tick| {
            let mut groups = FxHashMap::<K, Totals>::default();
            for (parcel, diff) in &tick.parcels {
                if let Some((key, amount)) = project(parcel) {
                    let group = groups.entry(key).or_default();
                    *group = Tup2(group.0 + i64::from(*diff), group.1 + i64::from(*diff) * amount);
                }
            }
            groups.into_iter().map(|(key, totals)| Tup2(Tup2(key, totals), 1)).collect()
        })
    }
}

/// Where workers leave their digests. They do so only while it is `Some`.
type Readout = Arc<Mutex<Option<Answers>>>;

fn build(source: &Source, readout: &Readout, combiner: bool) {
    let parcels = source.batches(|tick| {
        let row = |&(p, diff): &(Parcel, i8)| {
            let value =
                Tup7(p.customer_id, p.depot_id, p.route_id, p.status, p.weight_g, p.charge_cents, p.promised_at);
            Tup2(Tup2(p.parcel_id, value), diff.into())
        };
        tick.parcels.iter().map(row).collect()
    });
    let routes = source.batches(|tick| {
        tick.routes.iter().map(|&(r, diff)| Tup2(Tup2(r.route_id, Tup2(r.dest_depot, r.eta)), diff.into())).collect()
    });

    let (depot_inventory, customer_totals) = if combiner {
        let depots =
            source.combined(|p| (p.status != DELIVERED).then_some((Tup2(p.depot_id, p.status), p.weight_g.into())));
        let customers = source.combined(|p| Some((p.customer_id, p.charge_cents)));
        (depots.aggregate_linear(|&totals| totals), customers.aggregate_linear(|&totals| totals))
    } else {
        let depots = parcels.flat_map_index(|(_, &Tup7(_, depot, _, status, weight, _, _))| {
            (status != DELIVERED).then_some((Tup2(depot, status), weight))
        });
        let customers = parcels.map_index(|(_, &Tup7(customer, _, _, _, _, charge, _))| (customer, charge));
        (
            depots.aggregate_linear(|&weight| Tup2(1i64, i64::from(weight))),
            customers.aggregate_linear(|&charge| Tup2(1i64, charge)),
        )
    };
    let late_parcels = parcels
        .flat_map_index(|(&id, &Tup7(customer, depot, route, status, _, _, promised_at))| {
            (status != DELIVERED).then_some((route, Tup4(id, customer, depot, promised_at)))
        })
        .join_index(&routes, |&route, &Tup4(id, customer, depot, promised_at), &Tup2(_, eta)| {
            (eta > promised_at).then_some((id, Tup4(customer, depot, route, eta - promised_at)))
        });

    keep(&parcels, readout, Relation::Parcels, |id, Tup7(customer, depot, route, status, weight, charge, promised)| {
        [id, customer.into(), depot.into(), route.into(), status.into(), weight.into(), charge, promised]
    });
    keep(&depot_inventory, readout, Relation::DepotInventory, |Tup2(depot, status), Tup2(count, weight)| {
        [depot.into(), status.into(), count, weight]
    });
    keep(&late_parcels, readout, Relation::LateParcels, |id, Tup4(customer, depot, route, late_by)| {
        [id, customer.into(), depot.into(), route.into(), late_by]
    });
    keep(&customer_totals, readout, Relation::CustomerTotals, |id, Tup2(count, charge)| [id.into(), count, charge]);
}

/// Keeps `stream` arranged by key, and digests that trace as `relation` once `readout` is open.
fn keep<K: DBData, V: DBData, const N: usize>(
    stream: &Indexed<K, V>,
    readout: &Readout,
    relation: Relation,
    row: fn(K, V) -> [i64; N],
) {
    let readout = Arc::clone(readout);
    let mut done = false;
    stream.shard_accumulate_integrate_trace().apply_mut(move |trace| {
        if done || readout.lock().unwrap().is_none() {
            return;
        }
        let mut digest = Digest::default();
        for (key, value, weight) in trace.ro_snapshot().iter() {
            digest.add(relation, &row(key, value), weight);
        }
        readout.lock().unwrap().as_mut().expect("readout stays open")[relation] += digest;
        done = true;
    });
}

fn main() -> Result<ExitCode, dbsp::Error> {
    let args = Args::parse();
    let input: &Input = Box::leak(Box::new(Input::generate(&args.params)));
    let mut meter = Meter::before_preload(&args.params);

    let step_size = if args.microsteps { StepSize::Microsteps } else { StepSize::FullSteps };
    let mut config = CircuitConfig::with_workers(args.params.workers).with_step_size(step_size);
    config.dev_tweaks.merger_threads = args.merger_threads;
    config.dev_tweaks.negative_weight_multiplier = args.negative_weight_multiplier;
    let readout = Readout::default();
    let (mut circuit, next_tick) = Runtime::init_circuit(config, {
        let readout = Arc::clone(&readout);
        move |circuit| {
            let (ticks, next_tick) = circuit.add_input_stream::<Option<TickId>>();
            build(&Source { input, ticks }, &readout, !args.no_combiner);
            Ok(next_tick)
        }
    })?;
    let mut run_tick = |id| {
        next_tick.set_for_all(id);
        circuit.transaction()
    };

    for index in 0..input.shares[0].preload.len() {
        run_tick(Some(TickId::Preload(index)))?;
    }
    meter.preload_done();
    for index in 0..input.shares[0].timed.len() {
        run_tick(Some(TickId::Timed(index)))?;
        meter.tick_done();
    }
    let usage = meter.finish();

    *readout.lock().unwrap() = Some(Answers::default());
    run_tick(None)?;
    let answers = readout.lock().unwrap().expect("readout is open");
    let engine = if args.no_combiner { "dbsp-stock" } else { "dbsp" };
    Ok(harness::report(engine, &args.params, input, usage, answers))
}
