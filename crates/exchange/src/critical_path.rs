//! What a tick has waited for so far, along the one chain of steps and messages that led to this point.
//!
//! A path travels with the messages that others wait for. Whoever was held up by one takes its path for its own, and
//! adds what it does next. So the path that reaches the commit adds up to the tick's length, and names only those without
//! whose delay the tick would have ended sooner. Only people look at it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A tick of two hops and a copy has about so many legs that are worth a name. Shorter ones keep only their cause.
const MAX_NAMED_LEGS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Computing,
    /// The node had work, and did not run.
    Core,
    /// Rows that don't fit in memory were being read or written.
    ColdRows,
    /// The log was being written and synced.
    Disk,
    Link,
    /// A worker had yet to finish the tick before.
    EarlierTick,
    /// The voters were agreeing on the commit.
    Commit,
}

/// Nodes are positions among the generation's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub cause: Cause,
    /// For a link, the sender.
    pub node: Option<u32>,
    /// For a link, the receiver.
    pub peer: Option<u32>,
}

impl Wait {
    pub fn at(node: u32, cause: Cause) -> Self {
        Self { cause, node: Some(node), peer: None }
    }

    /// A message that a node sends itself waits only for a thread.
    pub fn link(from: Option<u32>, to: Option<u32>) -> Self {
        match from {
            Some(node) if from == to => Self::at(node, Cause::Core),
            _ => Self { cause: Cause::Link, node: from, peer: to },
        }
    }

    fn is_named(&self) -> bool {
        self.node.or(self.peer).is_some()
    }
}

/// Each wait once, with its microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CriticalPath(Vec<(Wait, u32)>);

impl CriticalPath {
    pub fn legs(&self) -> impl Iterator<Item = (Wait, Duration)> {
        self.0.iter().map(|&(wait, micros)| (wait, Duration::from_micros(micros.into())))
    }

    pub fn length(&self) -> Duration {
        self.legs().map(|(_, length)| length).sum()
    }

    pub fn add(&mut self, wait: Wait, length: Duration) {
        let micros = u32::try_from(length.as_micros()).unwrap_or(u32::MAX);
        match self.0.iter_mut().find(|(known, _)| *known == wait) {
            Some((_, sum)) => *sum = sum.saturating_add(micros),
            None => self.0.extend((micros > 0).then_some((wait, micros))),
        }
        let named = || (0..self.0.len()).filter(|&leg| self.0[leg].0.is_named());
        if named().count() > MAX_NAMED_LEGS {
            let shortest = named().min_by_key(|&leg| self.0[leg].1).expect("there are named legs");
            let (wait, micros) = self.0.remove(shortest);
            self.add(Wait { node: None, peer: None, ..wait }, Duration::from_micros(micros.into()));
        }
    }

    /// Puts down to `wait` whatever it lacks of `length`.
    pub fn extend_to(&mut self, length: Duration, wait: Wait) {
        self.add(wait, length.saturating_sub(self.length()));
    }

    /// Takes what it has beyond `length` off its longest leg. Nodes only estimate when a tick was opened.
    pub fn shorten_to(&mut self, length: Duration) {
        let excess = u32::try_from(self.length().saturating_sub(length).as_micros()).unwrap_or(u32::MAX);
        if let Some((_, longest)) = self.0.iter_mut().max_by_key(|(_, micros)| *micros) {
            *longest = longest.saturating_sub(excess);
        }
    }

    /// Becomes `other` if that is longer.
    pub fn keep_longer(&mut self, other: &Self) {
        if other.length() > self.length() {
            self.clone_from(other);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_through_many_nodes_keeps_its_length_and_the_names_of_its_longest_legs() {
        let mut path = CriticalPath::default();
        for node in (1..=100).map(|step| step * 37 % 101) {
            path.add(Wait::at(node, Cause::Computing), Duration::from_millis(node.into()));
        }
        assert_eq!(path.length(), Duration::from_millis(5050));
        let mut named = Vec::from_iter(path.legs().filter_map(|(wait, _)| wait.node));
        named.sort();
        assert_eq!(named, Vec::from_iter(93..=100));
        assert_eq!(path.legs().count(), MAX_NAMED_LEGS + 1);
    }
}
