# How should rows be sorted and merged?

## The problem

Each update is sorted once and merged about three times for every arrangement that holds it, and column types are known
only at run time. Most comparisons tie on the key: a correction is two rows with one key, and an index by route has 500
rows a key. So the cost of ordering is the cost of ordering *values*.

## The options

All unpack a window of about 3,000 rows into lanes of 64-bit words, find a permutation, and gather lane by lane.

- **A column at a time** (3c3b0ac). Order by place, then sort each stretch that is still tied by the next lane.
- **Packed 128-bit words** (25bd339). Define the order of values by their hash. Sort or merge one word a row: place,
  hash, index. Lanes are compared only to confirm ties. A sort gathers from the whole input.
- **Packed 64-bit words** (36b84c0). Keep only the leading bits of place and hash, and repair the rare stretch that
  they get wrong. A sort first groups blocks of 4,096 rows by place and packs them, so that it never leaves the cache.
  The first option has these blocks too.

Nanoseconds an update, three alternating runs, on one core of a 32-core machine shared with builds (load average about
90). The table has 8 columns and nearly unique keys. The index has 5 columns.

    cargo bench -p trace --bench spine -- sort --updates 15000000      # or merge; add --text

| | A column at a time | 128-bit words | 64-bit words |
| --- | --- | --- | --- |
| Sort 100,000, table | 44, 32, 32 | 34, 30, 41 | 35, 25, 24 |
| Sort 100,000, index | 38, 38, 38 | 20, 22, 21 | 17, 18, 18 |
| Merge 8 × 400,000, table | 26, 25, 26 | 19, 18, 19 | 14, 14, 14 |
| Merge 8 × 400,000, index | 32, 33, 32 | 18, 18, 18 | 12, 12, 12 |
| With text: sort, table | 72, 59, 59 | 169, 86, 90 | 52, 51, 52 |
| With text: sort, index | 53, 51, 51 | 42, 35, 48 | 32, 33, 33 |
| With text: merge, table | 45, 41, 39 | 37, 31, 31 | 25, 29, 25 |
| With text: merge, index | 43, 50, 43 | 28, 23, 25 | 19, 19, 16 |

With the machine busier (load average 140) the first and last columns were up to three times slower, in the same order.
The step from 128 to 64 bits also brought a cheaper cut between windows and an unrolled gather, so it is not the
word's width alone.

## The choice

64-bit words. The gain is largest where keys repeat, and it doesn't depend on the types: every column becomes lanes, and
a string of up to 16 bytes is three of them.

The cost is that a key's values are not in SQL's order, so `MIN` and top-k can't read just one end of a group. Places
and hashes are also recomputed in every merge, which is about 4% of it, instead of being stored.

## What failed, and wrong guesses

- We expected a merge to cost 13 ns an update from the start. The first version took 25 to 30. Finding where to end a
  window by comparing whole rows was about a tenth of that; it now compares places unless a key is too large.
- The first sort took 24 ns in a loop by itself and 67 to 78 between merges, which had pushed its 8 MB of lanes out of the
  cache. The blocks add a pass, and still won there.
- Gathering with AVX-512's gather instruction (0.43 ns a word) lost to a safe loop unrolled eight times (0.35; 0.59
  when not unrolled), and unchecked indexing gained nothing more. This was a throwaway program.
- A closure inside a function compiled for a wider vector unit is not inlined into an iterator's method. Such
  functions use plain loops.
- Repairing a collision by sorting all tied rows of the window made one hot key that cancels take 30 ns an update, since
  23 million values collide in 32 bits in every window. Sorting only those that collided takes 15 to 17 (1274bf1).
