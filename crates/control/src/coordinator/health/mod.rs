mod headroom;
mod roster;
mod stragglers;

use std::time::Duration;

pub(super) use roster::{GOOD_STANDING, Health, Offence, Roster};

use crate::{Shed, Straggler, Topology};

pub(super) struct Situation<'a> {
    pub now: Duration,
    pub topology: &'a Topology,
    pub are_ticks_late: bool,
    pub stood_still: Duration,
}

pub(super) fn judge(roster: &Roster, situation: &Situation) -> (Vec<Shed>, Vec<Straggler>) {
    stragglers::judge(roster, situation)
}
