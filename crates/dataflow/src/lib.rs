//! The plan, its operators, and one worker's step.
//!
//! A [`Plan`] says what each arrangement is: a table, or a [`Flow`] over earlier arrangements with perhaps a
//! [`Reducer`]. A [`Worker`] keeps its shards of them all equal to those definitions, and gives out [`Reader`]s. It has
//! no threads, sockets, files or clocks: its node calls it, and it reaches other workers through an [`Exchange`].
//!
//! A tick, a catch-up, a new view and a rebuild are all a `round`, which advances arrangements over a `span` of time.
//! Each of a round's stages takes an update this way:
//!
//! ```text
//! input, or linear (scan, join, filter, map) ─▶ round::job (combine, salt hot keys, sort) ─▶ round::shuffle
//!     ─▶ the key's owner: round::merge_buffer (merge) ─▶ reduce, if there is a reducer ─▶ shards (the spines)
//! ```
//!
//! The modules form four layers, each of which uses only those after it: `worker`, `round`, the operators with `shards`, and `plan`.

mod backfills;
mod conditional;
mod failing_row;
mod fault;
mod fingerprint;
mod flow;
mod hot;
mod input;
mod layout;
mod linear;
pub mod local;
mod memory;
mod observer;
mod part;
mod plan;
mod presort;
mod probed;
mod program;
mod reader;
mod reduce;
mod round;
mod routes;
mod saved;
mod schedule;
mod shards;
mod sorter;
mod span;
mod tuning;
pub mod window;
mod worker;

pub use conditional::{ConditionalWrites, Edit, Editor, Insert, Outcomes, Refusal, WriteId};
pub use failing_row::{FailingField, FailingRow, StoredColumn};
pub use flow::{Expression, Flow, Side};
pub use hot::HotKeys;
pub use input::Input;
pub use layout::Fallback;
pub use linear::{Clock, count_work, is_overdue, panic_is_contained};
pub use memory::{StepMemory, refused_steps};
pub use observer::observe_work;
pub use plan::{
    Arrangement, MAX_CONCATENATED_BYTES, Origin, Pick, Plan, PlanError, Recursion, Recursive, Reducer, Top,
};
pub use presort::Presort;
pub use reader::{HotKey, Piece, PieceRows, Reader, error_key_hash};
pub use reduce::Exact;
pub use round::SpillChunks;
pub use routes::Routes;
pub use saved::SpineId;
pub use trace::Ranking;
pub use tuning::Tuning;
pub use worker::{
    Advanced, ArrangementStats, Changes, Event, Image, Lag, MoveLimits, Offer, Overflow, Recipe, Recomputation,
    Residence, SMALL_INPUT_UPDATES, SavedViews, ShardSize, Shortage, SnapshotPlan, SpineChanges, SpineName,
    SpineSchemas, Step, StoredBatch, StoredShard, StoredSnapshot, Tail, TailEnds, TailExtension, UpsertTable, Worker,
};
