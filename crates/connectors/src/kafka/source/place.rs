//! How far a partition has been read, and by what to tell that its log is still the one that was read.
//!
//! An offset alone can't tell: after an unclean election, or in a new topic of the same name, other messages have the same
//! offsets. So a place also describes the last message before it, which a reader that resumes must find again.

use node::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::kafka::messages::Message;

/// A position's fingerprint has the last message's epoch, then its distance from the place, and then the start of its digest.
const DISTANCE_BITS: u32 = 18;
const DIGEST_BITS: u32 = 28;
const EPOCH_BITS: u32 = u64::BITS - DISTANCE_BITS - DIGEST_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// Where to go on. It is also past the marks that end transactions, and the messages of those that were aborted.
    pub next_offset: i64,
    /// It is not known before the first, after a gap, or in a position of an earlier release.
    pub last: Option<Landmark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landmark {
    pub offset: i64,
    pub epoch: Option<u32>,
    short_digest: u32,
    /// A position of an earlier release has none.
    digest: Option<u64>,
}

impl Landmark {
    pub fn of(message: Message) -> Self {
        let parts = [message.key, message.value].map(Option::unwrap_or_default);
        let seed = message.time_ms.unwrap_or_default().cast_unsigned();
        let digest = parts.into_iter().fold(seed, |seed, part| xxh3_64_with_seed(part, seed));
        let epoch = message.epoch.filter(|epoch| (epoch + 1) >> EPOCH_BITS == 0);
        let short_digest = (digest >> (u64::BITS - DIGEST_BITS)) as u32;
        Self { offset: message.offset, epoch, short_digest, digest: Some(digest) }
    }

    /// Whether it describes `message`, by all that is known of it.
    pub fn is_of(self, message: Message) -> bool {
        let other = Self::of(message);
        self == Self { digest: self.digest.and(other.digest), ..other }
    }
}

impl Place {
    pub fn of(Position { offset, fingerprint, digest }: Position) -> Self {
        let next_offset = offset.cast_signed() - 1;
        let bits = |shift: u32, count: u32| (fingerprint >> shift) as u32 & ((1 << count) - 1);
        let distance = bits(DIGEST_BITS, DISTANCE_BITS);
        let last = (distance > 0).then(|| Landmark {
            offset: next_offset - i64::from(distance),
            epoch: bits(DIGEST_BITS + DISTANCE_BITS, EPOCH_BITS).checked_sub(1),
            short_digest: bits(0, DIGEST_BITS),
            digest,
        });
        Self { next_offset, last }
    }

    /// Positions count from one.
    pub fn position(self) -> Position {
        let packed = |last: Landmark| {
            let distance = Some(self.next_offset.abs_diff(last.offset)).filter(|it| it >> DISTANCE_BITS == 0)?;
            let epoch = u64::from(last.epoch.map_or(0, |epoch| epoch + 1));
            Some((epoch << DISTANCE_BITS | distance) << DIGEST_BITS | u64::from(last.short_digest))
        };
        let (fingerprint, digest) = self.last.and_then(|last| Some((packed(last)?, last.digest))).unwrap_or_default();
        Position { offset: self.next_offset.unsigned_abs() + 1, fingerprint, digest }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_comes_back_from_its_position_or_forgets_what_does_not_fit() {
        for epoch in [None, Some(0), Some(70_000), Some(i32::MAX as u32)] {
            let last = Some(Landmark::of(Message { offset: 41, epoch, value: Some(b"{}"), ..Message::default() }));
            for next_offset in [42, 43, 200_000] {
                assert_eq!(Place::of(Place { next_offset, last }.position()), Place { next_offset, last });
            }
            let far = Place { next_offset: 1 << 40, last };
            assert_eq!(Place::of(far.position()), Place { last: None, ..far });
        }
    }

    #[test]
    fn a_position_without_a_fingerprint_is_one_past_its_offset() {
        assert_eq!(Place::of(Position { offset: 11, ..Position::default() }), Place { next_offset: 10, last: None });
    }

    #[test]
    fn messages_whose_digests_start_alike_are_told_apart_unless_the_position_is_of_an_earlier_release() {
        let message =
            |time_ms| Message { offset: 41, time_ms: Some(time_ms), value: Some(b"{}"), ..Message::default() };
        let position = |time_ms| Place { next_offset: 42, last: Some(Landmark::of(message(time_ms))) }.position();
        let mut seen = std::collections::HashMap::new();
        let (read, twin) = (0..).find_map(|it| Some((seen.insert(position(it).fingerprint, it)?, it))).unwrap();

        let last = Place::of(position(read)).last.unwrap();
        assert!(last.is_of(message(read)) && !last.is_of(message(twin)));
        let earlier = Place::of(Position { digest: None, ..position(read) }).last.unwrap();
        assert!(earlier.is_of(message(read)) && !earlier.is_of(message(-1)));
    }
}
