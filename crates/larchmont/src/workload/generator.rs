//! One share of the stream of updates.
//!
//! Every retraction is of a row that this generator inserted earlier and has not retracted since,
//! and both halves of a correction are in one batch. The same orders always give the same batches.

use std::collections::VecDeque;

use super::draw::{Dice, nth};
use super::rows::Rows;
use super::versions::{Origin, VERSIONS, Versions};
use super::{DEPOTS, Mix, PARCELS_PER_ROUTE, Parcel, Route, Workload};

/// Inserts, deletes and corrections in 100 updates.
const EVENTS: u64 = 64;
const EVENTS_PER_ROUTE_CORRECTION: u64 = 2_000 * EVENTS / 100;
const YOUNG_RETRACTION_PERCENT: u64 = 80;
/// A detour is two corrections, half of whose updates are the hot depot's. With three corrections
/// in four spent on them, that makes 27% of all updates; new parcels bring it to about 30%.
const DETOUR_EIGHTHS: u64 = 3;
const DETOUR_MS: u64 = 3_000;
/// Five corrections in six are spent on detours, which makes 30% of all updates.
const TENFOLD_TWELFTHS: u64 = 5;
const TENFOLD_DETOUR_MS: u64 = 300;
const HOT_DEPOT_MS: u64 = 60_000;
/// Slots that are drawn ahead at one go.
const DRAWS: usize = 64;

/// What the next batch is to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub mix: Mix,
    /// The batch may have one more, to finish a correction.
    pub updates: u32,
    /// When the batch is due, counted from the start of the run. Only the hot mixes depend on it.
    pub due_ms: u64,
}

/// Signed rows, in no particular order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub parcels: Vec<(Parcel, i8)>,
    pub routes: Vec<(Route, i8)>,
}

impl Batch {
    pub fn updates(&self) -> usize {
        self.parcels.len() + self.routes.len()
    }

    /// Leaves out the retraction of each correction, which a table with a primary key makes by itself.
    pub fn drop_replaced_parcels(&mut self) {
        self.parcels.dedup_by(|next, earlier| {
            let replaces = earlier.1 < 0 && next.0.parcel_id == earlier.0.parcel_id;
            if replaces {
                *earlier = *next;
            }
            replaces
        });
    }
}

/// A parcel that was sent to the hot depot and will be taken back. Until then its slot reads as
/// empty, so that nothing else happens to it.
#[derive(Clone, Copy)]
struct Detour {
    slot: u64,
    version: u8,
    depot_id: i32,
    until_ms: u64,
}

/// Makes one share's updates, and knows what they add up to.
#[derive(Clone)]
pub struct Generator {
    workload: Workload,
    rows: Rows,
    dice: Dice,
    preloaded: u64,
    parcels: Versions,
    live: u64,
    /// The newest tenth of the live parcels, `young` in number, is in this slot and those after it.
    first_young: u64,
    young: u64,
    /// Drawn ahead, and live when they were.
    young_slots: Vec<u64>,
    any_slots: Vec<u64>,
    route_versions: Vec<u8>,
    detours: VecDeque<Detour>,
}

impl Generator {
    /// Share number `share` of `workload`, as it is once its [`preload`](Self::preload) is in.
    pub fn new(workload: Workload, share: u32) -> Self {
        assert!(share < workload.shares, "there is no share {share} of {}", workload.shares);
        let live = (workload.parcels + u64::from(workload.shares - 1 - share)) / u64::from(workload.shares);
        let routes = first_routes(&workload);
        Self {
            workload,
            rows: Rows::new(workload, share),
            dice: Dice::new(nth(workload.seed, 2 + u64::from(share))),
            preloaded: live,
            parcels: Versions::new(live, Origin { routes: routes as u32 * workload.shares, hot_depot: 0 }),
            live,
            first_young: live - live / 10,
            young: live / 10,
            young_slots: Vec::new(),
            any_slots: Vec::new(),
            route_versions: vec![0; routes as usize],
            detours: VecDeque::new(),
        }
    }

    /// The rows at the start: one batch of routes, then batches of at most `batch_rows` parcels.
    pub fn preload(&self, batch_rows: usize) -> impl Iterator<Item = Batch> + Send + '_ {
        let routes = (0..first_routes(&self.workload)).map(|slot| (self.rows.route(slot, 0), 1)).collect();
        let parcels = (0..self.preloaded).step_by(batch_rows).map(move |first| {
            let slots = first..self.preloaded.min(first + batch_rows as u64);
            Batch { parcels: slots.map(|slot| (self.parcel(slot, 0), 1)).collect(), routes: Vec::new() }
        });
        std::iter::once(Batch { parcels: Vec::new(), routes }).chain(parcels)
    }

    pub fn batch(&mut self, order: Order) -> Batch {
        let updates = order.updates as usize;
        let mut batch = Batch { parcels: Vec::with_capacity(updates + 1), routes: Vec::new() };
        let (inserts, deletes) = if order.mix == Mix::Standard { (24, 4) } else { (14, 14) };
        while batch.updates() < updates
            && let Some(detour) = self.detours.pop_front_if(|detour| detour.until_ms <= order.due_ms)
        {
            self.end_detour(detour, &mut batch);
        }
        while batch.updates() < updates {
            let event = self.dice.below(EVENTS * (EVENTS_PER_ROUTE_CORRECTION + 1));
            match event / EVENTS_PER_ROUTE_CORRECTION {
                EVENTS.. => self.correct_route(&mut batch),
                _ if self.live >= (self.route_versions.len() as u64 + 1) * PARCELS_PER_ROUTE => {
                    self.insert_route(&mut batch)
                }
                event if event < inserts => self.insert(order, &mut batch),
                event if event < inserts + deletes => self.delete(&mut batch),
                _ if !order.mix.is_hot() => self.correct(&mut batch),
                _ => {
                    match if order.mix == Mix::Hot { event % 8 / DETOUR_EIGHTHS } else { event % 12 / TENFOLD_TWELFTHS }
                    {
                        0 => self.start_detour(order, &mut batch),
                        1 => {} // The share of the detours' ends, which come when they are due.
                        _ => self.correct(&mut batch),
                    }
                }
            }
        }
        batch
    }

    /// The share's live parcels.
    pub fn parcels(&self) -> impl Iterator<Item = Parcel> + '_ {
        let settled = (0..self.parcels.slots()).filter_map(|slot| Some(self.parcel(slot, self.parcels.get(slot)?)));
        settled.chain(self.detours.iter().map(|detour| self.detoured(detour)))
    }

    /// The share's routes.
    pub fn routes(&self) -> impl Iterator<Item = Route> + '_ {
        (0..).zip(&self.route_versions).map(|(slot, &version)| self.rows.route(slot, version))
    }

    #[inline]
    fn parcel(&self, slot: u64, version: u8) -> Parcel {
        self.rows.parcel(slot, version, self.parcels.origin(slot))
    }

    fn detoured(&self, detour: &Detour) -> Parcel {
        Parcel { depot_id: detour.depot_id, ..self.parcel(detour.slot, detour.version) }
    }

    fn insert(&mut self, order: Order, batch: &mut Batch) {
        let routes = self.route_versions.len() as u32 * self.workload.shares;
        let slot = self.parcels.push(Origin { routes, hot_depot: hot_depot(order) });
        batch.parcels.push((self.parcel(slot, 0), 1));
        self.count_in(slot);
        while self.young > self.live.div_ceil(10) {
            self.young -= u64::from(self.parcels.get(self.first_young).is_some());
            self.first_young += 1;
        }
    }

    fn delete(&mut self, batch: &mut Batch) {
        let Some((slot, version)) = self.pick() else { return };
        batch.parcels.push((self.parcel(slot, version), -1));
        self.take_out(slot);
    }

    fn correct(&mut self, batch: &mut Batch) {
        let Some((slot, version)) = self.pick() else { return };
        let old = self.parcel(slot, version);
        for version in (1..VERSIONS).map(|step| (version + step) % VERSIONS) {
            let new = self.parcel(slot, version);
            if new != old {
                self.parcels.set(slot, Some(version));
                return batch.parcels.extend([(old, -1), (new, 1)]);
            }
        }
    }

    fn start_detour(&mut self, order: Order, batch: &mut Batch) {
        let Some((slot, version)) = self.pick() else { return };
        let (hot, lasts_ms) = match order.mix {
            Mix::Tenfold => (DEPOTS - 1, TENFOLD_DETOUR_MS),
            _ => (hot_depot(order), DETOUR_MS),
        };
        let depot = if self.workload.even_depots { self.dice.below(DEPOTS.into()) as u32 } else { hot };
        let detour = Detour { slot, version, depot_id: depot as i32, until_ms: order.due_ms + lasts_ms };
        let old = self.parcel(slot, version);
        if old.depot_id != detour.depot_id {
            batch.parcels.extend([(old, -1), (self.detoured(&detour), 1)]);
            self.take_out(slot);
            self.detours.push_back(detour);
        }
    }

    fn end_detour(&mut self, detour: Detour, batch: &mut Batch) {
        batch.parcels.extend([(self.detoured(&detour), -1), (self.parcel(detour.slot, detour.version), 1)]);
        self.parcels.set(detour.slot, Some(detour.version));
        self.count_in(detour.slot);
    }

    fn insert_route(&mut self, batch: &mut Batch) {
        batch.routes.push((self.rows.route(self.route_versions.len() as u64, 0), 1));
        self.route_versions.push(0);
    }

    fn correct_route(&mut self, batch: &mut Batch) {
        let slot = self.dice.below(self.route_versions.len() as u64);
        let version = &mut self.route_versions[slot as usize];
        batch.routes.push((self.rows.route(slot, *version), -1));
        *version = version.wrapping_add(1);
        batch.routes.push((self.rows.route(slot, *version), 1));
    }

    /// A live parcel: usually one of the newest tenth, and otherwise any. If the draw fails, the event is skipped.
    fn pick(&mut self) -> Option<(u64, u8)> {
        let young = self.dice.below(100) < YOUNG_RETRACTION_PERCENT && self.young > 0;
        let (first, candidates) =
            if young { (self.first_young, &mut self.young_slots) } else { (0, &mut self.any_slots) };
        if candidates.is_empty() && self.live > 0 {
            // Many at once and with no branch on the outcome, so that the cache misses overlap.
            candidates.resize(DRAWS, 0);
            let mut found = 0;
            for _ in 0..DRAWS {
                candidates[found] = first + self.dice.below(self.parcels.slots() - first);
                found += usize::from(self.parcels.get(candidates[found]).is_some());
            }
            candidates.truncate(found);
        }
        let slot = candidates.pop()?;
        Some((slot, self.parcels.get(slot)?))
    }

    fn count_in(&mut self, slot: u64) {
        self.live += 1;
        self.young += u64::from(slot >= self.first_young);
    }

    fn take_out(&mut self, slot: u64) {
        self.parcels.set(slot, None);
        self.live -= 1;
        self.young -= u64::from(slot >= self.first_young);
    }
}

/// How many routes each share starts with.
fn first_routes(workload: &Workload) -> u64 {
    (workload.parcels / u64::from(workload.shares) / PARCELS_PER_ROUTE).max(1)
}

/// Depot 0, except in the hot mix, which visits the quieter half of the depots, one a minute.
fn hot_depot(order: Order) -> u32 {
    match order.mix {
        Mix::Standard | Mix::Steady | Mix::Tenfold => 0,
        Mix::Hot => DEPOTS - 1 - (order.due_ms / HOT_DEPOT_MS % u64::from(DEPOTS / 2)) as u32,
    }
}
