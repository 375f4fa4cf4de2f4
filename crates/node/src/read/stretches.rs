//! Cuts what a subscriber of a large cluster has missed into stretches of ticks that each fit one poll.
//!
//! What fits no poll is fetched from every owner, a few at a time and over links that must first be made. Among hundreds of
//! nodes that takes so long that the next changes fit no poll either. Polls go through the relays, all at once.

use repr::Time;

/// A stretch that did not fit is followed by one this many times shorter, and one that did by one twice as long.
const SHRINKAGE: usize = 4;

/// How many ticks one subscriber asks for at a time.
#[derive(Default)]
pub struct Stretches {
    /// `None` while it keeps up.
    max_ticks: Option<usize>,
}

impl Stretches {
    pub fn is_behind(&self) -> bool {
        self.max_ticks.is_some()
    }

    /// The first of the `missed` ticks, unless all should be asked for.
    pub fn next<'a>(&mut self, missed: &'a [Time]) -> Option<&'a [Time]> {
        self.max_ticks.take_if(|ticks| *ticks >= missed.len());
        Some(&missed[..self.max_ticks?])
    }

    pub fn note_fit(&mut self, ticks: usize) {
        self.max_ticks = Some(2 * ticks);
    }

    /// Says whether to try fewer. If one tick is too much, polls are of no use, and all that is missed is best fetched at once.
    pub fn note_overflow(&mut self, ticks: usize) -> bool {
        self.max_ticks = (ticks > 1).then(|| ticks.div_ceil(SHRINKAGE));
        self.is_behind()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The polls that it takes to get through 1,000 ticks, of which so many fit in one.
    fn polls(fitting: usize) -> Option<usize> {
        let ticks = Vec::from_iter((1..=1000).map(Time));
        let (mut stretches, mut missed, mut polls) = (Stretches::default(), &ticks[..], 0);
        while !missed.is_empty() {
            let asked = stretches.next(missed).unwrap_or(missed).len();
            polls += 1;
            if asked <= fitting {
                stretches.note_fit(asked);
                missed = &missed[asked..];
            } else if !stretches.note_overflow(asked) {
                return None;
            }
        }
        Some(polls)
    }

    #[test]
    fn a_backlog_takes_a_few_times_the_least_polls_unless_no_tick_fits() {
        for fitting in [1, 3, 10, 50, 300] {
            assert!(polls(fitting).is_some_and(|polls| polls <= 4 * 1000usize.div_ceil(fitting)), "{fitting}");
        }
        assert_eq!(polls(0), None);
    }
}
