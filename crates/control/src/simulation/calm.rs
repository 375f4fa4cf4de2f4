//! Checks that the cluster's remedies do no harm: moves wait for calm, nobody is shed for its cores, and generations don't storm.

use std::collections::BTreeMap;
use std::time::Duration;

use repr::Time;

use super::stragglers::loaded;
use super::tests::{assert_holds_unless, settled, shape};
use super::{Bug, Checked, Shape, World, host_at, ms};
use crate::ledger::Command;

/// What the simulation sees for itself of the log's proposals.
#[derive(Default)]
pub(super) struct Unrest {
    /// When every node was last a member, and every shard in its place.
    settled_at: Duration,
    committed_at: Duration,
    /// When the first member heard of each tick.
    pub opened_at: BTreeMap<Time, Duration>,
    /// When a tick of this generation was last slow or far from the one before, and when views were last known to be behind in it.
    late_at: Option<Duration>,
    behind_at: Option<Duration>,
    proposed_at: Vec<Duration>,
    pub harm: Option<String>,
}

impl World {
    pub(super) fn judge_proposal(&mut self, command: &Command) {
        let Some(old) = self.log.ledger.topology.clone() else { return };
        let (now, running) = (self.now, self.hosts.iter().filter(|host| host.process.is_some()).count());
        let unrest = &mut self.unrest;
        let draft = match command {
            Command::Commit { previous, time, .. } => {
                let last = std::mem::replace(&mut unrest.committed_at, now);
                let is_rest = running == old.members.len() && old.shards_moving() == 0 && old.draining.is_empty();
                unrest.settled_at = if is_rest { now } else { unrest.settled_at };
                let is_slow = unrest.opened_at.get(time).is_some_and(|at| now >= *at + ms(600));
                let is_late = is_slow || (*previous > old.start && now >= last + ms(1_500));
                unrest.late_at = is_late.then_some(now).or(unrest.late_at);
                unrest.behind_at = unrest.behind_at.or(Some(now)).filter(|_| now < self.views_behind_until);
                return;
            }
            Command::Begin(draft) => draft,
            _ => return,
        };
        unrest.proposed_at.retain(|at| now < *at + ms(3_000));
        unrest.proposed_at.push(now);
        if unrest.proposed_at.len() > 12 {
            unrest.harm = Some("generations follow each other without a pause".into());
        }
        let (late_at, behind_at) = (unrest.late_at.take(), unrest.behind_at.take());
        let is_switch = draft.cause == "shards are moving" && draft.draining == old.draining;
        if is_switch && draft.shards != old.shards && now < unrest.settled_at + ms(14_000) {
            if late_at.is_some_and(|at| now < at + ms(1_000)) && now < unrest.settled_at + ms(6_000) {
                unrest.harm = Some("shards moved while ticks were late".into());
            } else if behind_at.is_some_and(|at| at + ms(2_000) < unrest.committed_at && now < self.views_behind_until)
            {
                unrest.harm = Some("shards moved while views were behind".into());
            }
        }
        for shed in draft.shed.iter().filter(|shed| !old.shed.contains(shed)) {
            let machine = &self.hosts[host_at(&shed.member.address)].machine_state;
            if machine.rivals < 9 && machine.troubled_at.is_none_or(|at| now > at + ms(15_000)) && self.noise == 0.0 {
                unrest.harm = Some(format!("{} was shed, though it only lacks cores", shed.member.address));
            }
        }
    }

    /// Starts these spares, and requires that they join in one generation, within this span of seconds.
    fn join_within(&mut self, spares: std::ops::Range<usize>, seconds: std::ops::Range<u64>) -> Checked {
        let (began, generation) = (self.now, self.topology().generation);
        for host in spares.clone() {
            self.start(host);
            self.run_for(ms(if spares.len() > 1 { 1_000 } else { 0 }))?;
        }
        while self.topology().generation == generation && self.now < began + ms(60_000) {
            self.run_for(ms(10))?;
        }
        let (took, joined) = (self.now - began, spares.clone().filter(|host| self.is_member(*host)).count());
        let is_right = seconds.contains(&took.as_secs()) && joined == spares.len();
        if is_right { Ok(()) } else { Err(format!("{joined} joined after {took:?}")) }
    }
}

/// Its catalog stays as it is, so that those who wait need not plan it again.
fn with_spares(bug: Option<Bug>) -> World {
    let mut world = World { bug, ..loaded(Shape { spares: 3, ..shape(5) }) };
    world.clients_in = u32::MAX - 1;
    world
}

fn overload(world: &mut World) {
    (0..8).for_each(|host| world.machine(host).work = ms(700));
    world.run_for(ms(2_000)).unwrap();
}

#[test]
fn a_node_joins_once_ticks_have_been_on_time_for_two_seconds() {
    assert_holds_unless(Bug::PlansAmongLateTicks, |bug| {
        let mut world = with_spares(bug);
        overload(&mut world);
        (0..8).for_each(|host| world.machine(host).work = ms(50));
        world.join_within(5..6, 2..5)
    });
}

#[test]
fn nodes_join_together_after_six_seconds_of_ticks_that_stay_late() {
    assert_holds_unless(Bug::PlansAmongLateTicks, |bug| {
        let mut world = with_spares(bug);
        overload(&mut world);
        world.join_within(5..8, 6..8)
    });
}

#[test]
fn a_join_waits_for_views_that_are_behind() {
    assert_holds_unless(Bug::HiddenViewLag, |bug| {
        let mut world = with_spares(bug);
        world.views_behind_until = world.now + ms(9_000);
        world.run_for(ms(1_000))?;
        world.join_within(5..6, 8..10)
    });
}

#[test]
fn a_join_waits_for_the_end_of_a_checkpoint_though_the_next_follows_at_once() {
    assert_holds_unless(Bug::PlansDuringCheckpoints, |bug| {
        let mut world = with_spares(bug);
        (world.wants_checkpoints, world.checkpoint_takes) = (true, ms(22_000));
        world.run_for(ms(2_000))?;
        world.join_within(5..6, 19..23)
    });
}

#[test]
fn a_cluster_that_is_never_calm_still_grows_and_drains() {
    assert_holds_unless(Bug::EndlessWait, |bug| {
        let mut world = with_spares(bug);
        overload(&mut world);
        (world.wants_checkpoints, world.checkpoint_takes, world.views_behind_until) = (true, ms(5_000), Duration::MAX);
        world.join_within(5..6, 15..23)?;
        world.run_for(ms(3_000))?;
        world.drain(0, 4, false)?;
        assert!(world.time_until(|world| !world.topology().draining.is_empty()) < ms(3_000));
        world.time_until(|world| !world.is_member(4) && world.topology().shards_moving() == 0);
        Ok(())
    });
}

#[test]
fn the_wait_of_a_join_does_not_start_again_with_each_change_to_the_catalog() {
    let mut world = loaded(Shape { spares: 1, ..shape(5) });
    world.views_behind_until = Duration::MAX;
    world.run_for(ms(1_000)).unwrap();
    world.join_within(5..6, 15..30).unwrap();
}

#[test]
fn a_node_that_restores_copies_does_not_wait_for_calm() {
    let mut world = World { clients_in: u32::MAX - 1, ..loaded(shape(3)) };
    let victim = (world.log.leader.unwrap() + 1) % 3;
    (0..3).for_each(|host| world.machine(host).work = ms(700));
    world.crash(|host| host == victim, true, ms(600_000));
    world.run_for(ms(6_000)).unwrap();
    world.join_within(victim..victim + 1, 0..1).unwrap();
}

#[test]
fn a_cluster_that_has_fallen_idle_takes_a_node_at_once() {
    let mut world = settled(Shape { spares: 3, ..shape(5) });
    overload(&mut world);
    (0..8).for_each(|host| world.machine(host).work = ms(0));
    world.clients_in = u32::MAX;
    world.run_for(ms(4_000)).unwrap();
    world.join_within(5..6, 0..1).unwrap();
}
