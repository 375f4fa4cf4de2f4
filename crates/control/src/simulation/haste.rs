//! A silent machine goes in half the time where that is worth it and safe, and nowhere else.

use super::faults::Fault;
use super::tests::{assert_holds_unless, settled, shape};
use super::{Bug, Checked, HostId, World, ms};

impl World {
    pub(super) fn with_full_cores(mut self) -> Self {
        (0..self.hosts.len()).for_each(|host| self.machine(host).running_percent = 85);
        self.run_for(ms(1_000)).unwrap();
        self
    }
}

/// Input flows, and every node has published its figures.
fn streaming(nodes: usize, bug: Option<Bug>) -> World {
    let mut world = World { bug, ..settled(shape(nodes)) };
    world.run_for(ms(1_000)).unwrap();
    world
}

fn follower(world: &World) -> HostId {
    (world.log.leader.unwrap() + 1) % world.hosts.len()
}

/// Requires that nobody goes when these `hosts` stand still for most of a second, wherever in the beats that begins.
fn is_sat_out(prepare: impl Fn() -> World, hosts: impl Fn(&World) -> Vec<HostId>) -> Checked {
    for delay_ms in (0..250).step_by(50) {
        let mut world = prepare();
        world.run_for(ms(3_000 + delay_ms))?;
        let (hosts, lasts) = (hosts(&world), ms(690));
        hosts.iter().try_for_each(|host| world.inflict(Fault::Pause(*host, lasts)))?;
        if world.count_during(ms(3_000)).0 > 0 {
            return Err(format!("a pause of {hosts:?} cost a generation"));
        }
    }
    Ok(())
}

#[test]
fn a_lost_machine_goes_in_well_under_a_second_and_so_does_the_coordinators() {
    assert_holds_unless(Bug::FullLease, |bug| {
        for victim in 0..8 {
            let mut world = streaming(8, bug);
            world.crash(|host| host == victim, false, ms(600_000));
            let (elected, took) = (
                world.time_until(|world| world.log.leader != Some(victim)),
                world.time_until(|world| !world.is_member(victim)),
            );
            if elected >= ms(700) || took > if elected.is_zero() { ms(850) } else { ms(400) } {
                return Err(format!("node {victim} took {elected:?} and {took:?}"));
            }
        }
        Ok(())
    });
}

#[test]
fn a_machine_whose_cores_are_full_gets_the_whole_time() {
    assert_holds_unless(Bug::AlwaysIdle, |bug| {
        let busy = || streaming(8, bug).with_full_cores();
        is_sat_out(busy, |world| vec![follower(world)])?;
        is_sat_out(busy, |world| Vec::from_iter(world.log.leader))
    });
}

#[test]
fn so_does_one_that_is_needed_for_the_copies_or_is_not_the_only_one_and_any_while_there_is_no_input() {
    let idle = || World { clients_in: u32::MAX, ..streaming(8, None) };
    for pick in [follower, |world: &World| world.log.leader.unwrap()] {
        assert_eq!(is_sat_out(|| streaming(3, None), |world| vec![pick(world)]), Ok(()));
        assert_eq!(is_sat_out(idle, |world| vec![pick(world)]), Ok(()));
    }
    assert_eq!(is_sat_out(|| streaming(8, None), |_| vec![4, 6]), Ok(()));
    assert!(is_sat_out(|| streaming(8, None), |_| vec![4]).is_err());
}

#[test]
fn pauses_that_grow_from_a_third_of_a_second_cost_no_generation() {
    let mut world = streaming(8, None);
    for round in 0..40 {
        world.inflict(Fault::Pause(3 + round % 5, ms(1300.min(300 + 100 * round as u64)))).unwrap();
        assert_eq!(world.count_during(ms(1500)).0, 0, "in round {round}");
    }
}

#[test]
fn a_machine_that_keeps_standing_still_for_most_of_a_second_is_taken_for_dead_only_once() {
    for every_ms in [10_000, 100_000] {
        let mut world = streaming(8, None);
        for _ in 0..1_000_000 / every_ms {
            world.inflict(Fault::Pause(7, ms(800))).unwrap();
            world.run_for(ms(every_ms)).unwrap();
        }
        assert_eq!(world.history.evictions, [(7, 1)].into());
    }
}
