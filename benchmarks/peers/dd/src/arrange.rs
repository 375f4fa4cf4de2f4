//! The table, the join and its result, in either of differential dataflow's spines.

use differential_dataflow::columnar::collection::{Builder, Pact};
use differential_dataflow::columnar::trace::{Batcher, Spine};
use differential_dataflow::operators::arrange::Arranged;
use differential_dataflow::operators::arrange::arrangement::arrange_core;
use differential_dataflow::trace::cursor::cursor_list;
use differential_dataflow::trace::{BatchCursor, BatchKey, BatchVal, Cursor, Navigable, TraceReader};
use differential_dataflow::{Hashable, VecCollection};
use larchmont::workload::{Answers, Relation};
use std::cell::RefCell;
use std::rc::Rc;
use timely::dataflow::ProbeHandle;
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::{Operator, Probe};
use timely::progress::frontier::AntichainRef;

use crate::{Diff, Time};

/// By parcel: customer, depot, route, status, weight, charge, promised_at.
type Table<'s> = VecCollection<'s, Time, (i64, (i32, i32, i32, i16, i32, i64, i64)), Diff>;
/// By route: parcel, customer, depot, promised_at.
type Pending<'s> = VecCollection<'s, Time, (i32, (i64, i32, i32, i64)), Diff>;
/// By route: destination, eta.
type Routes<'s> = VecCollection<'s, Time, (i32, (i32, i64)), Diff>;

/// An arrangement that is kept for reading, whatever its type.
pub struct Kept {
    pub allow_compaction: Box<dyn FnMut(Time)>,
    pub digest: Box<dyn FnOnce() -> Answers>,
}

impl Kept {
    /// Puts `arranged` under `probe`. `add` adds one of its rows to the answers.
    pub fn new<Tr>(
        arranged: Arranged<'_, Tr>,
        probe: &ProbeHandle<Time>,
        add: impl Fn(&mut Answers, BatchKey<'_, Tr>, BatchVal<'_, Tr>, i64) + 'static,
    ) -> Self
    where
        Tr: TraceReader<Time = Time, Batch: Navigable> + Clone + 'static,
        BatchCursor<Tr>: Cursor<Time = Time, Diff = Diff>,
    {
        arranged.stream.probe_with(probe);
        let compacted = Rc::new(RefCell::new(arranged.trace));
        let read = Rc::clone(&compacted);
        let allow_compaction = move |time| {
            let mut trace = compacted.borrow_mut();
            trace.set_logical_compaction(AntichainRef::new(&[time]));
            trace.set_physical_compaction(AntichainRef::new(&[time]));
        };
        let digest = move || {
            let mut answers = Answers::default();
            let batches = read.borrow_mut().batches_through(AntichainRef::new(&[])).expect("whole trace");
            let (mut cursor, batches) = cursor_list(batches);
            while let Some(key) = cursor.get_key(&batches) {
                while let Some(value) = cursor.get_val(&batches) {
                    let owned = <BatchCursor<Tr> as Cursor>::owned_diff;
                    cursor.map_times(&batches, |_, diff| add(&mut answers, key, value, owned(diff).into()));
                    cursor.step_val(&batches);
                }
                cursor.step_key(&batches);
            }
            answers
        };
        Self { allow_compaction: Box::new(allow_compaction), digest: Box::new(digest) }
    }
}

/// The usual spine.
pub fn in_rows<'s>(table: Table<'s>, pending: Pending<'s>, routes: Routes<'s>, probe: &ProbeHandle<Time>) -> [Kept; 2] {
    let late = pending.arrange_by_key().join_core(
        routes.arrange_by_key(),
        |&route, &(parcel, customer, depot, promised_at), &(_, eta)| {
            (eta > promised_at).then_some((parcel, (customer, depot, route, eta - promised_at)))
        },
    );
    [
        Kept::new(table.arrange_by_key(), probe, |answers, &id, v, diff| {
            let row = [id, v.0.into(), v.1.into(), v.2.into(), v.3.into(), v.4.into(), v.5, v.6];
            answers.add(Relation::Parcels, &row, diff)
        }),
        Kept::new(late.arrange_by_key(), probe, |answers, &id, v, diff| {
            answers.add(Relation::LateParcels, &[id, v.0.into(), v.1.into(), v.2.into(), v.3], diff)
        }),
    ]
}

/// Turns a collection into columns, exchanges it so, and arranges it by its key of type `$key`.
macro_rules! arrange_in_columns {
    ($collection:expr, $key:ty, $value:ty) => {{
        let columns =
            $collection.inner.unary::<Builder<($key, $value, Time, Diff)>, _, _, _>(Pipeline, "Columns", |_, _| {
                |input, output| {
                    input.for_each_stamp(|capability, chunks| {
                        let mut session = output.session_with_builder(&capability);
                        for ((key, value), time, diff) in chunks.flat_map(|chunk| chunk.drain(..)) {
                            session.give((key, value, time, diff));
                        }
                    });
                }
            });
        let pact = Pact { hashfunc: |key: &$key| key.hashed() };
        arrange_core::<_, _, _, Spine<$key, $value, Time, Diff>>(columns, pact, "Arrange", Batcher::new)
    }};
}

/// The experimental columnar spine.
pub fn in_columns<'s>(
    table: Table<'s>,
    pending: Pending<'s>,
    routes: Routes<'s>,
    probe: &ProbeHandle<Time>,
) -> [Kept; 2] {
    let late = arrange_in_columns!(pending, i32, (i64, i32, i32, i64)).join_core(
        arrange_in_columns!(routes, i32, (i32, i64)),
        |&route, (&parcel, &customer, &depot, &promised_at), (_, &eta)| {
            (eta > promised_at).then_some((parcel, (customer, depot, route, eta - promised_at)))
        },
    );
    let table = arrange_in_columns!(table, i64, (i32, i32, i32, i16, i32, i64, i64));
    [
        Kept::new(
            table,
            probe,
            |answers, &id, (&customer, &depot, &route, &status, &weight, &charge, &promised), diff| {
                let row =
                    [id, customer.into(), depot.into(), route.into(), status.into(), weight.into(), charge, promised];
                answers.add(Relation::Parcels, &row, diff)
            },
        ),
        Kept::new(
            arrange_in_columns!(late, i64, (i32, i32, i32, i64)),
            probe,
            |answers, &id, (&customer, &depot, &route, &late_by), diff| {
                answers.add(Relation::LateParcels, &[id, customer.into(), depot.into(), route.into(), late_by], diff)
            },
        ),
    ]
}
