//! Looks for a key that has unread messages in two partitions, as many do once a topic has grown. Nothing orders those, and Kafka
//! keeps no record of growth. So a source looks when it is created, and when it is told that its topic has grown. All calls block.

use std::collections::{BTreeMap, HashMap, HashSet};

use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use sql::{Error, Result, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use super::Offsets;
use crate::kafka::inquiry::Inquiry;
use crate::kafka::{native, peek};

/// Lets a source read such keys. It holds for the statement that has it, and is not kept.
pub const RESEND_OPTION: &str = "resend";
/// Growth moves at least every second key, so it never leaves so many in their places by chance.
const OLDEST_KEYS_A_PARTITION: usize = 64;
/// Beyond this, only a sample of the keys is kept.
const MAX_KEYS: usize = 1 << 18;

/// Each partition is unread from its offset in `starts` on.
pub fn check(inquiry: &Inquiry, starts: &Offsets) -> Result<()> {
    if starts.len() < 2 || are_oldest_in_place(inquiry, starts)? {
        return Ok(());
    }
    let (mut partitions, mut greatest_hash, mut moved) = (HashMap::new(), u128::MAX, None);
    read(inquiry, starts, |message, key| {
        let (hash, own) = (xxh3_128(key), message.partition());
        let first = if hash <= greatest_hash { *partitions.entry(hash).or_insert(own) } else { own };
        if first != own {
            moved =
                Some(format!("the key at offset {} of partition {own} is in partition {first} too", message.offset()));
        } else if partitions.len() > MAX_KEYS {
            greatest_hash /= 2;
            partitions.retain(|hash, _| *hash <= greatest_hash);
        }
        moved.is_none()
    })?;
    let Some(moved) = moved else { return Ok(()) };
    Err(Error::new(SqlState::DATA_EXCEPTION, format!("a key's order is not known: {moved}")).with_hint(format!(
        "An older value could win. Add the option {RESEND_OPTION} = true, let the source catch up, and then have each key sent again. \
        A new source can instead begin after the keys moved, by start_time or start_offset."
    )))
}

/// Whether one of the usual hashes would still put the oldest keys where they are. That spares most topics a second reading.
fn are_oldest_in_place(inquiry: &Inquiry, starts: &Offsets) -> Result<bool> {
    let (mut hashes, mut keys) =
        (vec![native::partition_of, native::partition_by_crc], BTreeMap::<_, HashSet<_>>::new());
    read(inquiry, starts, |message, key| {
        hashes.retain(|partition_of| partition_of(key, starts.len() as i32) == message.partition());
        let seen = keys.entry(message.partition()).or_default();
        seen.insert(xxh3_128(key));
        seen.len() < OLDEST_KEYS_A_PARTITION && !hashes.is_empty()
    })?;
    Ok(!hashes.is_empty())
}

/// Up to where the partitions end now.
fn read(
    inquiry: &Inquiry,
    starts: &Offsets,
    mut wants_more: impl FnMut(&BorrowedMessage, &[u8]) -> bool,
) -> Result<()> {
    let (topic, ends) = (&inquiry.topic, inquiry.committed_ends()?);
    let firsts = inquiry.offsets(&Vec::from_iter(starts.keys().copied()), Offset::Beginning)?;
    let starts = starts.iter().map(|(&partition, &start)| (partition, start.max(firsts[&partition])));
    let unread = starts.filter(|(partition, start)| ends.get(partition) > Some(start));
    let unread = unread.map(|(partition, start)| (partition, Offset::Offset(start)));
    let take = |message: &BorrowedMessage| {
        message.key().is_none_or(|key| wants_more(message, key)) && message.offset() + 1 < ends[&message.partition()]
    };
    peek::read(&peek::consumer(topic, "read_committed")?, &topic.name, unread, take)
        .map_err(|error| topic.failure(error))
}
