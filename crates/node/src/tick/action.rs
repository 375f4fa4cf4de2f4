//! What the driver is told, and what it has done.
//!
//! Actions are done in order. [`Action::Plan`] and [`Action::Seal`] are questions: each comes last among its actions,
//! and its answer must be the next event.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use control::{Attachment, Checkpoints, Demand, Directive, Open, RoundCost, Trouble};
use dataflow::{ConditionalWrites, Input, Outcomes, Plan, SpineId};
use repr::{ArrangementId, Generation, RelationId, Time};
use sql::Catalog;
use trace::Batch;

use super::Report;
use crate::core::{LocalTopology, Progress};
use crate::history::Timing;
use crate::workers::StepUnderWay;
use crate::write::{Quota, Sealed};

pub enum Event {
    Directive(Directive),
    Report(Generation, Report),
    /// Answers [`Action::Plan`].
    Planned(Arc<Catalog>),
    /// Answers [`Action::Seal`].
    Sealed(Sealed),
    /// The disk has no room at all. It is said before a generation is entered.
    DiskFull,
    Watch {
        /// With all the CPU time that its thread has used.
        oldest_step: Option<(StepUnderWay, Duration)>,
        have_lost_chunks: bool,
    },
}

pub enum Action {
    /// Make `catalog`, which was made from `earlier`, into what `saved` says.
    Plan {
        catalog: Arc<Catalog>,
        earlier: control::Catalog,
        saved: control::Catalog,
        set_aside: BTreeSet<u64>,
    },
    /// Have the workers compile a plan, and then tell the coordinator that this node is prepared.
    Prepare(Arc<Plan>),
    /// End the generation's tasks and links.
    Leave,
    /// Say whether this node has left the cluster on purpose.
    SetDrained(bool),
    /// Move the workers into a generation, and start its links and tasks.
    Enter {
        local_topology: LocalTopology,
        plan: Arc<Plan>,
        missed_ticks: bool,
    },
    /// Acknowledge the writes of ticks up to `ended`, and queue the others for the new generation.
    Readmit {
        ended: Time,
        local_topology: LocalTopology,
        missed_ticks: bool,
    },
    /// Tell the coordinator that the generation's ticks may begin.
    Ready(Generation),
    /// A tick has reached this node.
    NoteOpen(Time),
    /// Take a tick's input from admission.
    Seal {
        tick: Open,
        /// Whether it has waited for the workers to be done with an earlier one.
        was_put_off: bool,
        attachment: Option<Attachment>,
        quota: Quota,
        catalog: Arc<Catalog>,
        writable: bool,
    },
    /// Have a tick commit without this node's change to the catalog.
    Strike(Generation, Time),
    /// Give each worker its share of a tick's input.
    Compute {
        time: Time,
        shares: Vec<Vec<Input>>,
        conditional: Vec<ConditionalWrites>,
        published: Vec<repr::ArrangementId>,
        catalog: Arc<Catalog>,
    },
    /// Tell admission what became of conditional writes, should their tick commit.
    NoteOutcomes(Time, Outcomes),
    /// Save a tick's table batches on every replica. [`Report::Synced`] follows.
    Save {
        previous: Time,
        time: Time,
        tables: Vec<(SpineId, Batch)>,
    },
    /// Vote, adding what readers hold, how far checkpoints are, and how much room is left.
    Vote {
        generation: Generation,
        time: Time,
        updates: usize,
        backlog: bool,
        waited: Duration,
        cost: RoundCost,
        last_reopened: Time,
    },
    /// Tell the workers of a commit. `since` is the coordinator's, and `readable` allows for holds on everything.
    /// `held_since` is as far back as some reader may rely on everything.
    Commit {
        previous: Time,
        time: Time,
        since: Time,
        readable: Time,
        held_since: Time,
        holds: BTreeMap<ArrangementId, Time>,
        checkpoints: Checkpoints,
    },
    SetPlan(Arc<Plan>),
    /// Let readers and everything else know how far the node has come.
    Publish(Progress),
    /// Answer the writes of a committed tick, and count it.
    Acknowledge {
        time: Time,
        demand: Demand,
        timing: Timing,
        path: exchange::CriticalPath,
        writes_stand_still: bool,
    },
    /// Ask the coordinator for a tick.
    Wake,
    Trouble(Generation, Trouble),
    /// Record that a worker got stuck in a view.
    Blame(RelationId),
    /// The node can't go on.
    Fail(sql::Error),
}
