# Can text that no operator reads be stored and moved once?

## The problem

A wide row cost eight narrow ones, and the aim was four. On Nexmark a fixed cost for each event went to sorting and storing tables that are mostly text, and the aim was 1.8 times the rate for each
CPU-second. A prototype had reached that: it appended the texts to a log as they arrived, and gave the rows a number in their place. It took only insertions, and neither copied, collected nor read back that log.
[Entry 580](580-how-often-is-a-byte-of-text-copied.md) had argued against it for corrections.

**Text is still stored in its chunks, and both aims are missed.** References to shared text were built for sorts and merges, and gained nothing. What was kept is smaller, and changes no stored byte's meaning.

## First, the machine

Half of a Nexmark profile was the kernel zeroing new pages: 55% of q3, and 35 to 44% of the others. That is this virtual machine's doing. It hands free memory back to its host after two seconds,
and the first touch of a huge page then costs 2.2 ns a byte, against 0.06 if the page was freed a moment ago. One build ran q3 at 0.90 and at 2.04 million events a CPU-second, by that alone.

So a design that keeps less in memory looks better here than it is. The prototype kept no text in memory at all, and we did not find out how much of its 1.8 was that.
Touching and freeing memory just before a run did not reliably help, since other processes took it. **The rates below leave out the profile's samples of zeroing,** unless they say otherwise.

Kernels were compared by `cargo bench -p trace --bench spine`, with both builds running at once on one core. One build in turn with itself differed by up to a third. At once, unchanged code agreed within 3%.

## Where the time goes

Shares of the nodes' CPU before this entry. Wide is `deltrie bench larchmont --format wide --mix steady`, on four nodes with two copies, and includes 9% of zeroing. The queries are on one node, without it.

| | Wide | q3 | q18 |
| --- | --- | --- | --- |
| Sorts | 21% | 34% | 30% |
| The owner's merge | 9% | 19% | 13% |
| Later merges, and those of checkpoints | 19% | | 3% |
| Cutting chunks for their shards | 2% | 3% | |
| Flight | 11% | 21% | 8% |
| Sockets between nodes | 10% | | |
| Writing the log and snapshots | 5% | 6% | |
| Of all that, calls of `memmove` | 8% | about 20% | about 15% |

A wide update took 4,027 ns, and one of integers 367. **If sorts and merges cost nothing, wide rows would still cost over five narrow ones.**

The roofline: one core read memory at 27 GB/s in long stretches, at 10 GB/s in scattered stretches of 2 KiB, and copied at 18. A sort reads a row, writes it to a block, reads that in stretches and writes a chunk.
For Nexmark's 170 bytes that is about 40 ns, and the sort took 95. A merge reads in stretches and writes once, which is about 25 ns, and it took 60. Wide rows of 350 bytes were at four times their floor, since
each of 17 short texts is three or four lanes. **The copies that entry 580 counted are mostly within the second-level cache, and nearly free.**

## The options

Nanoseconds an update, before and after. *Short* is 17 texts of 5 to 30 bytes under corrections (`--text --notes 17 --tick 24000`). *Long* is insertions with two of about 70 (`--notes 2 --longer-by 60 --insertions --tick 55000`).

| Option | Short: sort | Short: merge | Long: sort | Long: merge | Why not |
| --- | --- | --- | --- | --- | --- |
| **References into shared buffers.** A window borrows its texts from the Arrow arrays, blocks and chunks, so a sort copies them three times and not five, and a merge twice and not three times. | 388, 387 | 268, 273 | 92, 96 | 53, 57 | The misses only moved, to the hash and the last copy. One `memcpy` of a stretch is the best prefetch. |
| Windows of 1,024 rows, to fit the cache | 453, 471 | 223, 250 | 147, 131 | 66, 69 | As entry 501 found, starting on a hundred lanes costs more. |
| No blocks: pieces of 8,000 rows, and three to seven times as many to merge | 375, 307 | 290, 320 | 116, 73 | 70, 92 | Little is left, and a large tick or cluster would need another tier of merges. |
| **All of a row's texts as one string.** We timed a table with one text of 300 bytes, which leaves out joining and parting them. | 272, 151 | 156, 85 | | | At most 1.3 times for the whole job. A scan of one column would read all, and dictionaries would be lost. |
| A log of payloads | | | | | Not built. Flight, the links and the log would stay. Most bytes of short texts are in words, and a retraction must be compared with its row's bytes, which would be read from that log at random. |
| Half the queue of producers' batches | | | | | q3's peak fell from 1,235 MB to 1,115, and its CPU did not. |

The first is the commit "Let a window borrow its texts from the chunks and arrays that they come from", and the next commit removes it.
Also of no use: real loads in place of prefetches in a merge, asking for each lane just before it is unpacked, prefetching Arrow's text, and giving the encoder's buffer to the chunk in place of a copy.

## What was kept

| Change | By itself |
| --- | --- |
| No buffer is zeroed before text is written to it. The copy of a block of 32 to 128 bytes had been compiled into a call of `memcpy`, together with its slow twin, and is now inline. Wide rows make a chunk at a quarter of a full one, not a third. | Together: sorts of text 8 to 14% less, and merges 2 to 19%. We did not part them. |
| **Input that is in order of key hash skips the blocks.** A view's is, if it keeps its input's key. Text that is read out is checked for ASCII with vectors, and as UTF-8 only if that fails. | Reading a batch and sorting it again: 23 to 25% less for integers, which is the skip alone, and 27 to 37% for text, with the line above. |
| A lane's first 64 words can refuse a dictionary. | Up to 7% of sorts and merges of text. |
| Stretches are prefetched into the first-level cache, not the second. | Merges of integers 6 to 12% less, and of text up to 6%. We had expected it to make no difference. |
| A lane of over 48 bits goes into a block unmeasured. | Not timed by itself. Measuring and joining had been 2.5% of a sort of short texts. |

All together, in three pairs, for a table with one row a key:

| | Sort | Merge | Read, and sort again |
| --- | --- | --- | --- |
| Short | 392, 373, 368 to 349, 330, 323 | 203, 225, 209 to 174, 169, 174 | 500, 571, 509 to 321, 380, 333 |
| Long | 108, 92, 96 to 94, 82, 85 | 60, 59, 66 to 53, 53, 57 | 131, 133, 129 to 89, 91, 90 |
| Integers | 23, 21, 23 to 23, 21, 23 | 15, 14, 18 to 13, 12, 16 | 25, 27, 26 to 17, 20, 18 |

With many rows a key the merges gained less, and four of those nine pairs were slower, by 1 to 8%.

## Whole nodes

Release builds beside 8e0aceb0, on a machine with a load of 60 to 90. Every answer was checked. **The gain is about 7%, which is no more than one run differs from the next.**

Nexmark, 4 million events on one node: million events for each CPU-second, in three runs in turn. q9 and q20 had three workers, on cores shared with the load and with others. The rest had four, on cores of their own.

| | Before | After | Medians |
| --- | --- | --- | --- |
| q3 | 1.77, 1.62, 1.47 | 1.47, 1.54, 1.83 | 0.95 |
| q4 | 0.97, 1.03, 1.22 | 1.08, 1.01, 1.21 | 1.05 |
| q5 | 1.44, 1.07, 0.92 | 1.21, 1.28, 0.99 | 1.14 |
| q7 | 0.72, 0.84, 0.67 | 0.83, 0.87, 0.81 | 1.15 |
| q9 | 0.91, 1.07, 0.94 | 1.10, 1.05, 1.07 | 1.13 |
| q16 | 0.48, 0.57, 0.53 | 0.53, 0.58, 0.58 | 1.10 |
| q18 | 0.68, 0.68, 0.74 | 0.72, 0.76, 0.79 | 1.12 |
| q19 | 0.80, 0.75, 0.86 | 0.89, 0.94, 0.83 | 1.11 |
| q20 | 1.24, 1.06, 1.34 | 1.15, 1.04, 1.33 | 0.92 |
| Geometric mean | | | **1.07** |

With three workers the first four gave 1.04, 1.13, 1.12 and 1.04. With the zeroing counted, all those runs but q20's gave 1.05, and peak memory was the same.
A first set of runs, whose zeroing we did not measure, was worse: 0.80, 0.91, 0.90 and 0.83 for the first four, 1.06 for q9, and 1.03 for q20.

Larchmont's steady mix with two copies and 250,000 parcels a worker, in ns of CPU an update:

| | Before | After | Gain |
| --- | --- | --- | --- |
| Wide, both builds at once on three cores | 3,724, 3,869, 5,388 | 3,882, 3,474, 4,774 | 0.96, 1.11, 1.13 |
| Integers, likewise | 366, 409, 488 | 359, 397, 434 | 1.02, 1.03, 1.12 |
| Wide, in turn on four cores | 3,028, 4,067, 3,556 | 3,409, 3,454, 3,545 | 0.89, 1.18, 1.00 |
| Integers, likewise; the third pair was cut short | 359, 327 | 335, 327 | 1.07, 1.00 |

At full speed and with these small tables, a wide row costs **about ten** narrow ones, before and after.

## What is left

No stage has much to give by itself. Fewer bytes would help all of them, but a general compressor costs more than the copies that it saves. For Nexmark the way is to store less:
with only the columns that it names, q4 took 0.43 of the CPU. A table that leaves the others out has that already.
