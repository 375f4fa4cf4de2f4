# How do a thousand subscribers hear from a thousand owners?

## The problem

A subscriber to one depot's late parcels needs rows from every worker, and needs to hear from each that a time is
complete. Done directly, that is a million messages a tick on 1,000 nodes, nearly all of them empty.

## The options

| | |
| --- | --- |
| Owners push to each subscriber's node | Every owner keeps a queue for each slow reader, and state that must survive failures. Not built |
| Shuffle changes to subscribers in the tick, as one more stage | A slow reader, or a new one, then concerns every worker's round. Not built |
| **Each node polls for all its subscribers at once, through relays** | Chosen. A subscriber's whole state is a time, so it can resume anywhere |

A poll goes to at most 16 groups of members. One member of each passes it on, together with the other polls for the same
time that came within 25 ms. Above 16 nodes subscribers are shown only the first tick of each period, of up to 400 ms, so
that all nodes do ask for the same times.

## What the measurements changed

1. **Work for each scan, on each owner.** With 128 processes on one machine and 1,000 subscribers (ad2131e), the top of
   the profile was allocation: making an empty Arrow batch for each scan that matched nothing, 500 times a poll. Owners
   now hash the filtered column once and run only the scans whose value is there (b140e69). Before profiling we had
   guessed at encoding, and had already packed all of a poll's answers into one batch (eba8e1c). Neither change was
   timed alone: the machine was too busy for that.
2. **Links.** A subscription's snapshot asks every owner directly. On 1,000 nodes (2f80c8f) that left 8,275 connections
   on each machine for a minute, each sending keep-alives. A node with many links now closes a scan's after 2 s (7addd9d).
3. **Relays.** Of a node's 200 writes a tick, we estimate that 80 were polls. Where nodes share a machine, only one in four
   now relays (dd7966f), which on paper halves them. Measured together with the other changes of that day, a node's writes
   fell from about 200 a tick to 140.

## The cost

Polls add two or three round trips after the commit, and the period adds up to 400 ms. At 47,000 updates a second a
worker, median freshness is 79 ms on 8 nodes, which poll directly, and 284 ms on 32.

A snapshot, like any scan, is still one request to each owner, so 500 subscribers that start at once on 1,000 nodes make
half a million. That took 40 to 60 s, during which ticks went on. Sending scans through the relays would bound the links,
at the price of carrying every row three times. It has not been tried.
