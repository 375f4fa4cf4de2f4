//! Checks when ticks open: on the beat whatever else goes on, and between beats only for whoever waits.

use std::time::Duration;

use super::tests::{assert_holds_unless, settled, shape};
use super::{Bug, Checked, World, ms};
use crate::membership::Event;
use crate::{MAX_OPEN_TICKS, STREAMING_TICK, Urgency};

/// Every tick carries input, and no client waits for any.
fn streaming(bug: Option<Bug>) -> World {
    let mut world = World { bug, ..settled(shape(7)) };
    world.clients_in = u32::MAX - 1;
    world.run_for(ms(2_000)).unwrap();
    world
}

impl World {
    /// Has a member ask for a tick every `period`, and counts the ticks that open in ten seconds.
    fn ticks_while_asked(&mut self, urgency: Urgency, period: Duration) -> Checked<u32> {
        let (began, mut ticks) = (self.now, 0);
        while self.now < began + ms(10_000) {
            self.tell(6, Event::Wake(urgency))?;
            for _ in 0..period.as_millis() {
                let opened = self.work(6).opened;
                self.run_for(ms(1))?;
                ticks += u32::from(self.work(6).opened != opened);
            }
        }
        Ok(ticks)
    }
}

#[test]
fn work_in_the_background_adds_no_tick_while_input_flows() {
    assert_holds_unless(Bug::NudgeAsWake, |bug| {
        let ticks = streaming(bug).ticks_while_asked(Urgency::Background, ms(100))?;
        if (39..=41).contains(&ticks) { Ok(()) } else { Err(format!("{ticks} ticks in 40 beats")) }
    });
}

#[test]
fn whoever_waits_does_not_wait_for_the_beat() {
    assert_holds_unless(Bug::WakeAsNudge, |bug| {
        let ticks = streaming(bug).ticks_while_asked(Urgency::Awaited, ms(100))?;
        if ticks >= 90 { Ok(()) } else { Err(format!("{ticks} ticks for 100 statements")) }
    });
}

#[test]
fn the_beat_goes_on_while_a_member_is_late_even_after_a_long_tick() {
    assert_holds_unless(Bug::BeatAwaitsCommit, |bug| {
        let mut world = streaming(bug);
        let (late, prompt) = if world.log.leader == Some(6) { (5, 6) } else { (6, 5) };
        for _ in 0..2 {
            let committed = world.work(prompt).committed;
            world.time_until(|world| world.outlook(prompt).time > committed);
            world.hosts[late].sync_takes = ms(900);
            world.run_for(STREAMING_TICK * MAX_OPEN_TICKS as u32 + ms(100))?;
            world.hosts[late].sync_takes = ms(3);
            let open = world.work(prompt).uncommitted.len();
            if open != MAX_OPEN_TICKS {
                return Err(format!("{open} ticks were open"));
            }
            world.time_until(|world| world.outlook(prompt).time.0 > committed.0 + 1_200);
        }
        Ok(())
    });
}
