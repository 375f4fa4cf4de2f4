//! Bounds the memory that long messages take on their way in, without letting a slow client hold up the others.
//!
//! A message takes a turn for its whole length before it is read, so none waits for another's room halfway. One that is
//! slow to arrive moves to a second lane as large as the first, where it waits only for other slow ones. So does one
//! whose table gets locked. One whose table is locked already queues in a small third lane.
//!
//! A user's messages queue for the first lane one at a time, so however many they are, another's waits behind only one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// How long a message may take to arrive in the first lane.
const QUICK: Duration = Duration::from_secs(2);
/// The third lane is this much smaller than the others, since its messages could only go on to wait for the lock.
const LOCKED_LANES_IN_A_LANE: usize = 4;

#[derive(Clone)]
pub struct Lanes {
    quick: Arc<Semaphore>,
    slow: Arc<Semaphore>,
    locked: Arc<Semaphore>,
    /// Has one permit, for whichever message of this copy's user is queuing for the first lane.
    queuing: Arc<Semaphore>,
    queuing_by_user: Arc<Mutex<HashMap<String, Weak<Semaphore>>>>,
    pub lane_bytes: usize,
}

pub struct Turn {
    place: OwnedSemaphorePermit,
    bytes: u32,
    /// When it will be too slow, and where it goes then. `None` once it has gone.
    demotion: Option<(Instant, Arc<Semaphore>)>,
    is_in_locked_lane: bool,
}

impl Lanes {
    pub fn new(lane_bytes: usize) -> Self {
        let lane = |bytes| Arc::new(Semaphore::new(bytes));
        let locked = lane(lane_bytes / LOCKED_LANES_IN_A_LANE);
        Self {
            quick: lane(lane_bytes),
            slow: lane(lane_bytes),
            locked,
            queuing: lane(1),
            queuing_by_user: Arc::default(),
            lane_bytes,
        }
    }

    /// The same lanes, for the messages of `user`.
    pub fn of_user(&self, user: &str) -> Self {
        let mut users = self.queuing_by_user.lock();
        let queuing = users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queuing = Arc::new(Semaphore::new(1));
            users.retain(|_, queuing| queuing.strong_count() > 0);
            users.insert(user.to_owned(), Arc::downgrade(&queuing));
            queuing
        });
        Self { queuing, ..self.clone() }
    }

    /// A message that is longer than a lane takes all of it.
    pub async fn turn(&self, length: usize) -> Turn {
        let bytes = length.min(self.lane_bytes) as u32;
        let _queuing = place_in(&self.queuing, 1).await;
        let place = place_in(&self.quick, bytes).await;
        Turn { place, bytes, demotion: Some((Instant::now() + QUICK, self.slow.clone())), is_in_locked_lane: false }
    }

    /// A turn for a message to a table. The table may get locked during the wait, so `is_locked` is asked after it.
    pub async fn turn_for_table(&self, length: usize, is_locked: impl Fn() -> bool) -> Turn {
        let turn = self.turn(length).await;
        if !is_locked() {
            return turn;
        }
        let bytes = turn.bytes;
        drop(turn);
        let place = place_in(&self.locked, bytes.min((self.lane_bytes / LOCKED_LANES_IN_A_LANE) as u32)).await;
        Turn { place, bytes, demotion: Some((Instant::now() + QUICK, self.slow.clone())), is_in_locked_lane: true }
    }
}

impl Turn {
    /// Leaves the first lane for the second, if that has room.
    pub fn step_aside(&mut self) {
        if let Some((_, slow)) = self.demotion.as_ref().filter(|_| !self.is_in_locked_lane)
            && let Ok(place) = slow.clone().try_acquire_many_owned(self.bytes)
        {
            self.place = place;
            self.demotion = None;
        }
    }

    /// To be awaited before more of the message is read. It is safe to cancel.
    pub async fn keep_pace(&mut self, received_bytes: usize) {
        if let Some((_, slow)) = self.demotion.as_ref().filter(|(due, _)| *due <= Instant::now()) {
            drop(self.place.split(self.place.num_permits().saturating_sub(received_bytes)));
            (self.place, self.demotion) = (place_in(slow, self.bytes).await, None);
        }
    }
}

async fn place_in(lane: &Arc<Semaphore>, bytes: u32) -> OwnedSemaphorePermit {
    lane.clone().acquire_many_owned(bytes).await.expect("a lane is never closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_messages_wait_for_each_other_and_leave_room_for_a_quick_one() {
        let lanes = Lanes::new(1000);
        let mut first = lanes.turn(1000).await;
        first.keep_pace(10).await;
        assert!(lanes.turn(500).now_or_never().is_none());
        tokio::time::sleep(QUICK).await;
        first.keep_pace(10).await;

        let mut second = lanes.turn(1000).now_or_never().unwrap();
        tokio::time::sleep(QUICK).await;
        assert!(second.keep_pace(10).now_or_never().is_none());
        assert!(lanes.turn(990).now_or_never().is_some() && lanes.turn(991).now_or_never().is_none());
        drop(first);
        assert!(second.keep_pace(10).now_or_never().is_some());
    }

    #[tokio::test]
    async fn messages_for_a_locked_table_leave_the_first_lane_to_others() {
        let lanes = Lanes::new(1000);
        let mut before_the_lock = lanes.turn_for_table(1000, || false).await;
        let mut after_the_lock = Box::pin(lanes.turn_for_table(1000, || true));
        assert!((&mut after_the_lock).now_or_never().is_none());
        before_the_lock.step_aside();
        let _turn = after_the_lock.now_or_never().unwrap();
        let mut next = Box::pin(lanes.turn_for_table(1000, || true));
        assert!((&mut next).now_or_never().is_none());
        assert!(lanes.turn_for_table(1000, || false).now_or_never().is_some());
    }
}
