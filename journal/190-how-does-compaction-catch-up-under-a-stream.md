# How does compaction catch up under a stream that never rests?

## The problem

At f0d07c3 a table with 30 small rows written a second kept 94 MiB for 0.9 MiB of live rows, and `live_bytes` called the
garbage live. Three things each had a part ([013](013-when-should-a-spine-merge.md) has the old rules):

- Garbage was counted in rows. 1,500 deleted rows of 32 KB are 1% of 300,000 small ones.
- A retraction that survived a full merge was taken for a mistake for good, so its insertion was never expected.
- The last resort needed input to stop. Our own tests all stopped it.

## Options

| | Why not, or why |
| --- | --- |
| Share a chunk's bytes out by its count of negative rows | One large retraction among many small insertions is missed. |
| Count all text in a chunk with any retraction | Calculated, not run: four times the full merges on wide rows, whose chunks are all mixed. |
| Merge everything whenever that is a few percent of a core | Calculated: a full merge of 23 million rows every 7 s, for ever. |
| **Count retracted bytes exactly as a chunk is packed, and keep a slow timer** | Chosen. |

A chunk's header now has the share of its bytes that retractions take. Garbage and growth are judged in rows and in bytes,
and new insertions are expected to cancel the retractions that were left over.

No estimate is complete. A few outliers widen every chunk, so retracting 1% of the rows can free most of the bytes. So old
batches also merge once the last full merge is 1 s, plus 1 ms for each 50 updates, in the past. That is about a thousandth
of a core for each spine that is written to, and at Larchmont's size it is rarer than garbage makes it merge anyway.

## Keys that share a hash

The same reading found a quadratic step: 40,000 crafted keys with one hash were matched to rows by a linear search. A secret
seed would not have helped, since flipping the top bit of one word can be undone in the next whatever the seed is. Colliding
keys are now searched by bisection, and a probe for a few of them seeks past the others.
