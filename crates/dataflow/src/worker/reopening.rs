//! Reopens a tick that ended with a local stage, if some worker met an error in it or gave a view up.
//!
//! That is rare, so a worker that has nothing to say reports the tick done at once and goes on to the next. One that has
//! holds its report back, and calls all workers to two more exchanges. The first carries what they have to say, and the
//! second shows that all have taken it in. Until then the tick can't commit, so nobody has read its results. Nor can the
//! next tick get past its first stage, which touches only tables and needs that worker too.

use std::collections::BTreeSet;

use repr::{ArrangementId, Time};

use super::{Event, Worker, view_states};
use crate::fault::Result;
use crate::round::{Links, Progress, Round};

/// A tick that has ended on this worker, kept until the next one's first stage is over.
pub(super) struct Reopening {
    round: Round,
    previous: Time,
    phase: Phase,
    /// The views that had left it when it ended the first time.
    left_before: BTreeSet<ArrangementId>,
    /// The report that the tick is done, if this worker holds it back.
    withheld: Option<Event>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unasked,
    Telling,
    Confirming,
    Over,
}

impl Reopening {
    /// Keeps the tick after `previous`, and reopens it if this worker's report is `withheld`.
    pub fn new(round: Round, previous: Time, withheld: Option<Event>, links: &mut Links) -> Reopening {
        if withheld.is_some() {
            links.reopen(round.members.upper);
        }
        let left_before = round.members.left.clone();
        Reopening { round, previous, phase: Phase::Unasked, left_before, withheld }
    }

    pub fn is_unasked(&self) -> bool {
        self.phase == Phase::Unasked
    }

    fn is_under_way(&self, links: &Links) -> bool {
        match self.phase {
            Phase::Unasked => links.is_reopened(self.round.members.upper),
            Phase::Telling | Phase::Confirming => true,
            Phase::Over => false,
        }
    }

    /// The views that left it once it was reopened. Some workers may have begun the next tick before they heard.
    pub fn left(&self) -> BTreeSet<ArrangementId> {
        assert!(matches!(self.phase, Phase::Unasked | Phase::Over), "a tick has overtaken one that was reopened");
        &self.round.members.left - &self.left_before
    }
}

impl Worker {
    /// If the last tick is reopened, does a step of it and says whether it could. The next tick must then wait.
    pub(super) fn step_reopened(&mut self) -> Result<Option<bool>> {
        let Some(rounds) = &mut self.rounds else { return Ok(None) };
        let Some(reopening) = rounds.reopening.as_mut().filter(|it| it.is_under_way(&rounds.links)) else {
            return Ok(None);
        };
        let Reopening { round, previous, phase, withheld, .. } = reopening;
        let arrangements = &mut self.arrangements;
        if *phase == Phase::Unasked {
            round.reopen(*previous, arrangements, &rounds.links);
            *phase = Phase::Telling;
        }
        match round.step(true, arrangements, &mut rounds.links)? {
            Progress::Blocked => return Ok(Some(false)),
            Progress::Moved => {}
            Progress::Done(_) if *phase == Phase::Telling => {
                view_states::leave_tick(round, arrangements);
                rounds.background.schedule(self.time, &rounds.in_background, self.tuning, arrangements);
                rounds.background.end_tick(self.time, round.allowance.longest_step);
                round.await_all(&rounds.links);
                *phase = Phase::Confirming;
                self.advanced = super::Advanced::Any;
            }
            Progress::Done(_) => {
                self.events.extend(withheld.take());
                *phase = Phase::Over;
            }
        }
        Ok(Some(true))
    }
}
