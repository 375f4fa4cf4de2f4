//! Faults that are aimed at a [`Moment`], or at views, since chance alone would meet those only once in many thousands of seeds.

use std::cell::Cell;
use std::time::Duration;

use host::Moment;

use super::{READY_TIME, Scenario};
use crate::context::{self, NodeId, Trap, chance, count, draw, ms, pick, up_to};
use crate::libc_hooks::now;
use crate::world::World;

pub fn follows_shared_syncs() -> bool {
    std::env::var_os("SIMULATION_SHARED_SYNCS").is_some()
}

impl Scenario {
    /// Has `node` die in the middle of some changes, or have no memory for its views for a moment.
    pub(super) fn unsettle_views(&mut self, node: NodeId, lasts: Duration) {
        if chance(0.25) {
            tracing::info!("fill the memory of n{node}");
            context::of(node, |it| it.health.used_memory_bytes = self.world.shape.memory_bytes);
            self.world.run_for(up_to(ms(1500)));
            return context::of(node, |it| it.health.used_memory_bytes = 0);
        }
        let trap = Trap { syncs_left: 0, counts_only_directories: false, awaits: Some(Moment::AmidChanges) };
        self.world.set_trap(node, Some(trap), self.death(vec![node], World::kill, lasts + ms(2000), |_| {}));
        self.world.run_for(up_to(ms(4000)));
    }

    /// Makes the log of a node with a sound disk late, so that ticks share a sync there. Soon after that all lose power, and `harm` is
    /// done, which sets `has_happened`.
    pub(super) fn black_out_after_a_shared_sync(
        &mut self,
        harm: impl FnOnce(&mut World) + 'static,
        has_happened: &Cell<bool>,
    ) {
        let late = pick(&Vec::from_iter(self.members.difference(&self.harmed).copied()));
        let death = self.death(Vec::from_iter(self.members.iter().copied()), World::power_off, ms(300), harm);
        let trap = Trap { syncs_left: draw(0..3), counts_only_directories: false, awaits: Some(Moment::SharedSync) };
        self.world.set_trap(late, Some(trap), death);
        // The disks' budget is that of a cluster which is whole.
        let deadline = now() + 3 * READY_TIME;
        while !has_happened.get() && self.what_is_wrong().is_none() && now() < deadline {
            self.world.run_for(ms(5));
        }
        count("blackouts after a shared sync", has_happened.get().into());
        self.world.set_trap(late, None, |_| {});
    }
}
