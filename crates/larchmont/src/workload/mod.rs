//! Larchmont's tables, the updates to them, and what its views must then hold.
//!
//! Everything here is a pure function of a [`Workload`] and the [`Order`]s given to its
//! generators, so a run can be split over producers and machines, and replayed by its oracle.

mod digest;
mod draw;
mod format;
mod generator;
mod oracle;
mod relation;
mod rows;
mod versions;
mod wide;

pub use digest::{Digest, GroupCounts};
pub use format::{Format, NULL};
pub use generator::{Batch, Generator, Order};
pub use oracle::{Answers, Etas, Oracle};
pub use relation::{Relation, depots, statements};

use serde::{Deserialize, Serialize};

/// How many depots there are.
pub const DEPOTS: u32 = 400;
/// The status of a parcel that is waiting in a depot, and so is on its worklist.
pub const WAITING: i16 = 1;
/// The status of a parcel that has been delivered.
pub const DELIVERED: i16 = 4;

const PARCELS_PER_ROUTE: u64 = 500;
const PARCELS_PER_CUSTOMER: u64 = 300;

/// A row of `parcels`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Parcel {
    pub parcel_id: i64,
    pub customer_id: i32,
    pub depot_id: i32,
    pub route_id: i32,
    pub status: i16,
    pub weight_g: i32,
    pub charge_cents: i64,
    pub promised_at: i64,
}

/// A row of `routes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub route_id: i32,
    pub dest_depot: i32,
    pub eta: i64,
}

impl Route {
    /// The columns, widened, in the table's order.
    pub fn columns(&self) -> [i64; 3] {
        [self.route_id.into(), self.dest_depot.into(), self.eta]
    }
}

/// What a stream of updates is made of. A correction is two updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// Of 100 updates: 24 inserts, 4 deletes and 36 corrections. The table grows.
    Standard,
    /// Of 100 updates: 14 inserts, 14 deletes and 36 corrections. The size holds.
    Steady,
    /// As steady, but the hot depot moves every minute, and most of its updates are soon taken back.
    Hot,
    /// As steady, but a depot with few parcels takes 30% of the updates, and all are taken back after 300 ms.
    Tenfold,
}

impl Mix {
    /// Whether it comes with the statements that keep rows by depot.
    pub fn is_hot(self) -> bool {
        matches!(self, Self::Hot | Self::Tenfold)
    }
}

impl std::fmt::Display for Mix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Standard => "standard",
            Self::Steady => "steady",
            Self::Hot => "hot",
            Self::Tenfold => "tenfold",
        })
    }
}

/// The size and shape of a run, which all its generators must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    pub seed: u64,
    /// Parcels at the start, over all shares.
    pub parcels: u64,
    /// How many generators divide the parcels and routes between them.
    pub shares: u32,
    /// Spreads parcels evenly over depots, instead of giving one of them 30%.
    pub even_depots: bool,
}

impl Workload {
    /// How many customers there are. Customer 0 has the most parcels.
    pub fn customers(&self) -> u32 {
        (self.parcels / PARCELS_PER_CUSTOMER).max(1) as u32
    }
}
