# What must an extreme keep?

## The problem

`min`, `max` and a top ten keep all their input in order, since any row may be needed once the better ones are retracted. Over an append-only table none ever is.

## The choice

`Reducer::Winners` is the reducer of top rows, with its own output as its state: the first rows of the old winners and the new rows are the first rows of all. It took no new algorithm.
An offset or a shown rank is an ordinary top over those winners. With no key, rows are first ranked in 64 buckets, so that one worker doesn't get them all.

`benchmarks.event_time --extremes`: 4 million scans, two extremes by depot and a top ten of all, on a development build with three nodes on eight cores. The runs alternated, and DuckDB checked each.

| Append-only | MB that the views store | CPU µs a scan |
| --- | --- | --- |
| Yes | 0.42, 0.54, 0.38 | 0.76, 0.90, 1.23 |
| No | 123, 121, 122 | 1.92, 2.10, 1.92 |

## What it does not cover

- **A table with a watermark or an expiry.** The cluster retracts its rows. A view that closes its windows keeps nothing anyway ([1090](1090-how-does-a-window-close.md)).
- **A hot key** is not spread, as it is in an ordinary top, so its owner sees all its rows. We thought of having each sender keep only its own winners. But a staged write that is rolled back
  can reach a view as a row and its retraction from different senders, and the row would have pushed out a true winner. Not built.
- **Joins and other views below it.** Only filters, expressions and unions of such tables count.

## What nearly went wrong

`RESET (append_only)` was first a change in place, which would have left views with only their winners under a `DELETE`. It now makes a successor. The opposite, `RESET (expires_at)`,
copied the old table's changes while the new views were being built, expiries included. It now keeps writers out while it copies.
