//! A row as a function of its slot and version.

use super::draw::{Zipf, below, nth, scramble};
use super::versions::{Origin, VERSIONS};
use super::{DEPOTS, Parcel, Route, Workload};

const HOT_DEPOT_PERCENT: u64 = 30;
const STATUSES: u64 = 5;

// A parcel is late with probability ETA_SPAN / 2 / PROMISE_SPAN, or 7.5%.
const EPOCH: i64 = 1_800_000_000;
const ETA_SPAN: u64 = 60_000;
const PROMISE_SPAN: u64 = 400_000;

/// The rows of one share. Share `s` of `n` has the ids that equal `s` modulo `n`; its parcels
/// refer to every share's routes, depots and customers.
#[derive(Clone)]
pub struct Rows {
    workload: Workload,
    share: u32,
    parcel_seed: u64,
    route_seed: u64,
    customers: Zipf,
    other_depots: Zipf,
}

impl Rows {
    pub fn new(workload: Workload, share: u32) -> Self {
        Self {
            workload,
            share,
            parcel_seed: nth(workload.seed, 0),
            route_seed: nth(workload.seed, 1),
            customers: Zipf::new(workload.customers()),
            other_depots: Zipf::new(DEPOTS - 1),
        }
    }

    /// Consecutive versions draw one of the depot, the route and the status afresh, in turn.
    #[inline(always)]
    pub fn parcel(&self, slot: u64, version: u8, origin: Origin) -> Parcel {
        let id = self.id(slot);
        let seed = nth(self.parcel_seed, id);
        let fixed = scramble(seed);
        let turn = u32::from(version) + (seed as u32 & 0xffff) % 3;
        let field = |index: u32| nth(seed, u64::from((turn + index) / 3 % u32::from(VERSIONS / 3) * 3 + index));
        Parcel {
            parcel_id: id as i64,
            customer_id: self.customers.rank((seed >> 32) as u32) as i32,
            depot_id: self.depot(field(0), origin.hot_depot),
            route_id: below(field(1), origin.routes.into()) as i32,
            status: below(field(2), STATUSES) as i16,
            weight_g: 50 + below(fixed, 30_000) as i32,
            charge_cents: 300 + below(fixed << 20, 20_000) as i64,
            promised_at: EPOCH + below(fixed << 40, PROMISE_SPAN) as i64,
        }
    }

    /// Each version has another time of arrival.
    pub fn route(&self, slot: u64, version: u8) -> Route {
        let id = self.id(slot);
        let seed = nth(self.route_seed, id);
        let eta = EPOCH + below(nth(seed, version.into()), ETA_SPAN) as i64;
        Route { route_id: id as i32, dest_depot: self.depot(seed, 0), eta }
    }

    fn id(&self, slot: u64) -> u64 {
        slot * u64::from(self.workload.shares) + u64::from(self.share)
    }

    #[inline]
    fn depot(&self, word: u64, hot_depot: u32) -> i32 {
        if self.workload.even_depots {
            return below(word, DEPOTS.into()) as i32;
        }
        let other = 1 + self.other_depots.rank(word as u32);
        std::hint::select_unpredictable(below(word, 100) < HOT_DEPOT_PERCENT, hot_depot, other) as i32
    }
}
