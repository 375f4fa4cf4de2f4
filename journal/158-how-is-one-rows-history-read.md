# How is one huge row's history read?

## The problem

A window of a sweep ended after a row, so it held all of that row's updates, each with a copy of its text. A row of 9 MB
that came and went twelve times within `retain` took a node of 512 MiB to 779. Merges, reads, probes and snapshots all
sweep. A reducer then joined a row's updates into one array, in one step.

## The options

1. **Store a huge row once for all its times**, and give it to operators as a dictionary. That would shrink the history
   too, but every reader of a chunk and every operator would have to learn that a small input can unpack to any size.
2. **Merge two batches at a time**, as [156](156-how-is-a-step-bounded-when-rows-say-nothing.md) did. One batch can still
   hold any number of a row's updates, and reads don't choose their batches.
3. **Let a window end within a row, between two times.** This is what was built.

## The choice

When the copies of a window's last row would pass 4 MiB, the window stops before that row, and the row is then taken by
itself (`trace::sweep::history`). Its updates are added up by their times and counts alone. The text is copied only for
sums that are not zero, a chunk's worth at once, and a merge passes on whole the chunks that it would not change. Ordinary
rows pay one comparison of sizes a window. We did not time that. A reducer follows a row from one portion to the next.

Two estimates were wrong as well, since both used a chunk's stored size over its length:

- A huge row among thousands of small ones hid in the average. It is always its chunk's last, so that row is looked at.
- A chunk stores a text once for many updates, so it unpacks to more than it takes. We had guessed that this was harmless,
  until a test's row of 4 kB gave an item of 8 MB.

## Measured

Two nodes of 512 MiB, a debug build, and the row above. These are the fuller node's peaks, in one run each.

| Case | Peak, MiB |
| --- | --- |
| It comes and goes twelve times | 354 |
| Forty times; inserts are refused on the way | 412 |
| Seven times, and then a top is built on it and fails for memory: with only the sweep changed | 622 |
| The same, with the reducer changed too | 405 |

## What it costs

The history is still stored with a copy for each update, and a reducer still holds a key's whole history. Both are
counted, so writes are refused or the view fails. Option 1 would let more of them succeed.
