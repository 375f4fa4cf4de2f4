# What can the owners do for a join?

## The problem

[Journal 521](521-how-do-the-owners-share-a-scan.md) left a filter and a `GROUP BY` at 0.56 of DuckDB, where the aim is 0.75. Shapes that we had not tuned to were far worse. An aggregate over a join ran at 0.07,
and one with `DISTINCT` at 0.08: every row went to one core. A join from one known row read all of the other table.

## The options

| Option | |
| --- | --- |
| Give DataFusion's plans several partitions | Not built. All rows would still cross the network, and each rule about order and memory assumes one partition. |
| Send the small side to the owners, and join there | Not built. It is a second join, with its own limits on memory. |
| **Aggregate below the join.** Owners group by the join's keys, and by the arguments of `DISTINCT`. | Chosen. A summary's row is a row with a count, which joins already carry. It took the place of the rule for one relation. |
| **Narrow a scan.** Read the small side's keys first, and add them to the other side as `IN`. | Chosen. Scans already make a lookup or a sieve of that. It costs a round trip for each join. |

## What each change gave

CPU ms over 20 million parcels and 40,000 routes, on four pinned cores of a very busy machine. Each is the mean of up to five runs, and every answer was DuckDB's. Equal runs differ by up to a half.
The changes were built in three groups, so each is shown on the query that it is for.

| Change | Query | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| Narrow keys index an array, small terms are added unchecked, and times are not unpacked | `GROUP BY depot_id, status` | 186 | 122, 120 | 122 to 169 |
| A summary that condenses may grow to 16 MiB | A group for each of 66,000 customers | 942 | 256, 386 | 258 to 362 |
| Aggregation below a join | A sum for each route's destination | 1,610 | 186, 212 | 172 to 215 |
| The same, for `DISTINCT` | `count(DISTINCT customer_id)` | 554 | 182 | 262 to 294 |
| | `count(DISTINCT depot_id)` and a sum, by status | 1,215 | 98 | 177 to 187 |
| Narrowing | The parcels of one destination's routes | 558 | 104 | 58 to 66 |
| | One route, joined to a parcel by its key | 853 | 8 | 3 |
| Arithmetic is tried on the unmerged runs, which are merged only if it fails | `sum(weight_g * 2)`, after updates | 184 | 118 | 118 to 125 |
| Rows that fail a wide filter get a count of zero, and none is copied | A count and a sum of four fifths | 160, 168 | 114 | 49 to 58 |
| The check for negative counts probes only the keys of retractions | The filter, after updates | 106, 102 | 62 | 42 to 49 |
| An integer's equality is tested on its words, with no Arrow array | The filter | 46, 50, 54 | 28 | 39 to 47 |

Whether merges had already removed the retractions was not controlled, so the product's gain may be only that of the first row.

## What we guessed wrong, and what is left

- We expected text keys to be the worst case. They were level with DuckDB already, by CPU, and so was `ORDER BY` with `LIMIT`.
- We took a summary to be harmless where it does not condense. A count over a join with an inequality went from 702 to 1,703, so only equalities now allow one.
- **One shape is still slower.** A bare `count(*)` over a join on 400,000 evenly spread values went from 434 to 1,387. Owners now stop hashing after a summary that did not condense, which leaves 988, and 435 ms by the clock for 296.
  Only statistics could tell this case beforehand.
- Two million groups run at 0.13 to 0.20 of DuckDB, and the join with an inequality at 0.10 to 0.15. Both are bound by one core.
- `min` and `max` must merge runs that have retractions, and then ran at 0.20.
