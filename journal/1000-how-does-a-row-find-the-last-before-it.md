# How does a row find the last one before it?

## The problem

`LATERAL (... WHERE p.item = s.item AND p.at <= s.at ORDER BY p.at DESC LIMIT 1)` was a join of each sale with every earlier price, under a top 1 that kept all its input. Two tables of 4,000 short rows stored 10 MB, and a carrier's trial
stored 6.4 GB where 9 MB would do. `ASOF JOIN` was refused.

## Options

| | | Stored, over the tables | CPU µs a sale: to load; for 1% more |
| --- | --- | --- | --- |
| A new window function that carries the last price's columns forward | Not built. One-off queries would need a second one, and the carry stores each price's columns again in every row. | | |
| **A running maximum of the prices' times over the distinct `(item, at)` of the sales,** then two equijoins | Kept for `LATERAL` and correlated extremes | 8.6 | 5.7; 23 to 38 |
| **The same over the sales themselves,** then one equijoin | Kept for `ASOF` | 4.4 | 4.4; 8.5 to 13.5 |

Those are single runs of `benchmarks.as_of` with 2 million sales, on a development build and a machine with several times as much work as cores. Its rows are narrow, which is the worst case for the ratio. **The aim of 3 is missed.**
What is left is the window's input, its output with a carry, the copy by matched time, and the view.

Both are one rewrite of the query's tree (`logical_plan/nearest.rs`) into operators that existed, so views and one-off queries share it, and nothing new is stored or sent. A running maximum already stops where its carry no longer changes,
so a late price costs the sales whose match it changes.

We guessed that the two forms would store about as much, and built only the first. The measurement said otherwise.

**Why both stay.** A window passes over rows whose count is negative, and its output has no natural key. A released `LATERAL` view carries negative rows and keeps its outer table's key, which lookups and Kafka sinks rest on.
`ASOF` is new, so it can be defined as windows are.

A join with no equality is allowed. One worker then holds the order, which is still far less than the pairs.

## Its kin

- **An equality beside a range** made a join meet its key's whole history. The range's cells are now one more key, unless a side is unique on the equality. Ranges whose width differs by row still meet the key's rows.
- **`(a, b) NOT IN (...)`** asked of every pair whether its comparison was NULL. It now asks only of rows that have a NULL, once for each side.
- **`sent < now() - allowed`** with the row's own interval. Adding months or days is not monotone, and the planner counted the setbacks from a literal. It now allows for the most that any interval has: 3 in UTC, and 7 in a zone whose clocks change.
  Each is two more schedules, which hold nothing for the usual row. We rejected failing rows whose interval has months, since a month's grace is common.
- **`due - now()` and `current_date - due`** are turned round until the clock stands alone.
