//! What one node is sent in a round: *sections*, each with a feed's number, a length, and that many bytes of [rows](super::rows).
//!
//! Those of several owners are joined by putting their bytes together. A section with no bytes says that rows of its feed have
//! been left out, whatever other sections have.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::FeedId;
use super::rows::{put_number, take_bytes, take_number};

/// With no `rows`, says that some are left out.
pub fn put(part: &mut Vec<u8>, feed: FeedId, rows: &[u8]) {
    put_number(part, feed.into());
    put_number(part, rows.len() as u128);
    part.extend_from_slice(rows);
}

/// `None` if the bytes are no sections.
pub fn read(mut part: &[u8]) -> Option<Vec<(FeedId, &[u8])>> {
    let mut sections = Vec::new();
    while !part.is_empty() {
        let feed = take_number(&mut part)?.try_into().ok()?;
        let length = take_number(&mut part)?;
        sections.push((feed, take_bytes(&mut part, length)?));
    }
    Some(sections)
}

/// Leaves out the largest feeds, until the rows of the others take at most `max_bytes`.
pub fn fit(part: &Bytes, max_bytes: usize) -> Bytes {
    let Some(sections) = (part.len() > max_bytes).then(|| read(part)).flatten() else { return part.clone() };
    let mut sizes = BTreeMap::<FeedId, usize>::new();
    sections.iter().for_each(|(feed, rows)| *sizes.entry(*feed).or_default() += rows.len());
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|(_, size_bytes)| *size_bytes);
    let mut total_bytes = 0;
    let fits = |(_, size_bytes): &(FeedId, usize)| {
        total_bytes += size_bytes;
        total_bytes <= max_bytes
    };
    let left_out = BTreeSet::from_iter(sizes.into_iter().skip_while(fits).map(|(feed, _)| feed));
    let mut fitted = Vec::new();
    if !host::is_planted(host::Bug::SilentTrimming) {
        left_out.iter().for_each(|feed| put(&mut fitted, *feed, &[]));
    }
    sections.iter().filter(|(feed, _)| !left_out.contains(feed)).for_each(|(feed, rows)| put(&mut fitted, *feed, rows));
    fitted.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_is_too_large_loses_its_largest_feeds_and_says_so() {
        let mut part = Vec::new();
        for (feed, length) in [(7, 300), (1, 10), (9, 0), (2, 400), (7, 300), (9, 5)] {
            put(&mut part, feed, &vec![0; length]);
        }
        let part = Bytes::from(part);
        let lengths = |max_bytes| {
            Vec::from_iter(read(&fit(&part, max_bytes)).unwrap().into_iter().map(|(feed, rows)| (feed, rows.len())))
        };
        assert_eq!(fit(&part, 2000), part);
        assert_eq!(lengths(1000), [(7, 0), (1, 10), (9, 0), (2, 400), (9, 5)]);
        assert_eq!(lengths(100), [(2, 0), (7, 0), (1, 10), (9, 0), (9, 5)]);
        assert_eq!(read(&part[..part.len() - 1]), None);
    }
}
