# What must an upsert touch?

## The problem

Upserts ran at 0.70 of the signed rate, and the aim was 0.8. An owner merged its writes into a batch, turned that into Arrow, picked each key's last, probed for the old rows, turned
those into Arrow, and sorted both again. That was 32% of the nodes' CPU for narrow rows, and 36% for wide ones. The method is that of [entry 580](580-how-often-is-a-byte-of-text-copied.md).

## What was kept

| Change | Seen alone |
| --- | --- |
| **One kernel, on lanes** (`trace::probe::upserts`). It unpacks the writes from the batches that they came in, and merges new rows with old ones in one window. | With the next, wide rows fell from 36% to 25%. Narrow ones stayed at 31%. |
| **A search fetches only a key's latest insertion.** It used to fetch the retractions too, and drop them after a merge. Sums and writes by key use the same search. | |
| **A producer has one alias in a tick.** Each of its batches used to get another, so any two writes of a key had their names looked up in a map. | That had been 9% of the narrow profile. |
| The keys that a probe finds are compared a lane at a time. | That had been about 6% with `UUID` keys. |

We expected the kernel to be the gain for narrow rows. It was the aliases, which cost only a producer with a name of over 23 bytes, and keys that repeat within a tick.

## The result

| Narrow upserts, as a share of the signed rate | |
| --- | --- |
| `deltrie bench larchmont --parcels-per-worker 2M`, four seconds, one run of each | 1.08 |
| 6 million parcels and 7.7 million changes from Python, medians of three | 1.2; the pairs gave 1.62, 0.83 and 1.28 |
| The same again, at a load of 160 | 0.95; the pairs gave 0.95, 0.82 and 1.23 |

The build before gave 0.51 in the second row on a quiet machine, and 0.9 to 1.2 on a busy one. So the aim seems met, but these runs are short and the tables small. A larger table has more runs to search.

## UUID keys

They were to cost at most 1.2 times `BIGINT` keys. In [a table of seven columns](582-which-way-in-is-slowest.md) that has both, choosing the `UUID` as the key cost 0.75 to 1.4 times the CPU, in four pairs.
**In the narrowest table the aim is missed.** Twelve million upserts of a key and three small numbers cost 1.22, 1.65 and 1.79 times before keys were compared by lanes, and 1.25, 1.32 and 1.49 after. Such a row packs into 22 bytes and not 9, and
page faults were two fifths of the difference.

## Millions of upserts in one statement

They are now [staged at the commit](bugs/bug-new-millions-of-upserts-hold-up-other-writes.md). Fifteen million new keys, on two workers, twice:

| | In one tick | Staged |
| --- | --- | --- |
| The longest wait of a small insert | 1.14 and 0.57 s | 0.17 and 0.13 s |
| The statement itself | 1.54 and 1.04 s | **2.20 and 2.04 s** |

The other way was to lock the table and look its keys up before staging. That needs an index of 40 bytes a row to find keys that are given twice, so each part is a conditional insert instead.
