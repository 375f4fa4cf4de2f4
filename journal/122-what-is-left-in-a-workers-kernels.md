# What is left in a worker's kernels?

## The problem

Four workers in process were less than twice as fast as differential dataflow. Their profile was flat. On one worker,
merging spines took 30%, probing 21%, sorting 18%, and no function over 10%. So this is a list of small gains, each
measured as a share of the profile, since the shared machine's rates varied by more than any of them.

    perf record target/release/peer-deltrie --parcels 23400000 --updates 30000000

## Larchmont

| | Before | After | |
| --- | --- | --- | --- |
| Merging the rows' words | 6.4% | 4.6% | Eight at a time from both ends, with AVX-512 where the processor has it (ead04b0). |
| Finding groups before the exchange | 4.9% | 3.6% | Our own table over lanes, instead of DataFusion's over arrays (ead04b0). |
| Lanes to Arrow arrays | 4.2% | 2.4% | The loops had been compiled for the oldest vector unit (ead04b0). |

"Before" includes touching the heap and checking the answers, about 15% in all, so the gains are a little larger.
The table of groups is simple because partial sums need not be complete: a key that collides just gets another number.

Reducers give their output in order of place, and the sort took its buckets' bounds from its first block. For ordered
input nearly everything then fell into the last bucket, and left the cache. The bounds now take in the last rows too, and
a reducer sorts each piece as it comes.

## Other schemas

We also profiled four nodes under pyarrow producers, with 35-byte keys, free text, decimals, floats and NULLs.

- **Text over 16 bytes** cost a call to `memcpy` or `memcmp` for each row, and a mispredicted branch on its length:
  12% of all cores. Tails of up to 48 bytes are now copied and compared as one block, and a chunk's are copied
  together (d43c835). The calls fell to 6.5%, and the new code takes 3.5%.
- **Sums of floats** are exact, and made a big integer for each row, which took 14%. They now stay in 128 bits with a shared
  exponent while they fit (6815023), which takes 2%.
- **A nullable key** was compared row by row in every probe, although NULL shares its place with just one word (b963daf).

The rates, in millions a second on four cores, one run each before and after the first two: 2.7 and 3.1 for two
aggregates and a join; 1.2 and 1.1 for the same on an upsert table with text keys; 3.8 and 4.2 for sums of floats.
Another run of the first before the change gave 3.5, so these show the size of such jobs and not the gains.

## Still slow

- `MIN` and `MAX` together did 1.05 million a second. Each level of buckets is an arrangement that is probed and merged.
- An upsert table with long keys spends a quarter of its time probing, much of it hashing stored keys again.
- Batches of 100 rows from pyarrow gave 1.7 million a second, with the nodes 30% idle.

## Wrong guesses

We expected the vector merge to take a third of the scalar one's time. It takes about two thirds. Unpacking, the largest
kernel, waits for memory in a third of its samples although it prefetches, so wider arithmetic would not help it.
