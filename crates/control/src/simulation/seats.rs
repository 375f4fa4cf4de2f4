//! When the coordinator lets the log give a node a seat.

use super::faults::Fault;
use super::tests::{settled, shape};
use super::{Shape, World, ms};

fn let_syncs_take(world: &mut World, sync_ms: u64, for_ms: u64) {
    (0..3).for_each(|host| world.inflict(Fault::SlowDisk(host, ms(sync_ms))).unwrap());
    world.run_for(ms(for_ms)).unwrap();
}

#[test]
fn a_node_that_joins_among_failing_disks_gets_no_seat_until_they_have_been_sound_for_a_while() {
    let mut world = settled(Shape { spares: 1, ..shape(3) });
    let_syncs_take(&mut world, 1_000, 5_000);
    world.inflict(Fault::Start(3)).unwrap();
    world.time_until(|world| world.is_member(3));
    for sync_ms in [1_000, 300, 1_000] {
        let_syncs_take(&mut world, sync_ms, 3_000);
        assert_eq!(world.log.may_be_seated, 3);
    }
    let_syncs_take(&mut world, 1, 10_000);
    assert_eq!(world.log.may_be_seated, 4);
}
