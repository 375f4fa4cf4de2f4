# Which features are furthest from DuckDB?

**The problem.** Our benchmarks had all been tuned to. So we wrote 33 everyday queries over two million events, of users with uneven traffic: groups, distinct counts, text, dates, windows,
joins and subqueries. Each ran once over Flight, was built as a view, and took 2% more rows. DuckDB checked the views. A release build of 8e0aceb0 had one node of three workers, on a busy machine, in one run.

## The survey

CPU time over DuckDB's for the same query. The median was 3.2 for a query and 3.7 for a build. These were the worst:

| | Query | Build | Why |
| --- | --- | --- | --- |
| `amount / 7`, of a decimal | **27** | **29** | The quotient is a `NUMERIC`, with PostgreSQL's digits, and is held as text |
| `avg` and `stddev` of floats | **19** | **34** | Six exact sums a row |
| Rows above their group's `avg` | 6 | **59** | A sort, and decimals that became floats through their text |
| A join, summed by a column of each side | **13** | 8 | The owners' summary has nearly a row for each of theirs |
| A percentile for each of 5,000 groups | **10** | 3 | An accumulator for each group, which was weighed after each batch |
| `string_agg ... ORDER BY`, and so an ordered `array_agg` or `json_agg` | 4, but **14 s** | 0.6 | DataFusion's weighs each of a group's values after each batch, which is quadratic |
| `ORDER BY ... LIMIT 100` | 1.1 | 14 | A view keeps all rows in order, for when the first are retracted |
| `min` and `max` | 2.7 | 11 | The same, twice |

## What was mended

Development builds, a million rows, two runs of each in turn. CPU seconds.

| | Before | After | Change |
| --- | --- | --- | --- |
| Ordered `string_agg`, a query | 7.00, 6.42 | **1.14, 1.05** | All groups' arguments are kept together as they came, and are parted at the end |
| Percentiles, a query | 1.21, 1.23 | **0.22, 0.23** | The same |
| Rows above their group's `avg`, a build | 2.85, 2.92 | **1.37, 1.19** | A long decimal becomes a float by one division, and decimals divide in 128 bits where they fit |
| `string_agg`, a build | 2.23, 2.16 | 1.68, 1.61 | No count beside it ([journal 1080](1080-why-did-tpch-cost-more-than-recomputing.md)) |
| Percentiles, a build | 0.33, 0.40 | 0.27, 0.26 | The same |
| `count(DISTINCT)`, a build | 0.43, 0.22 | 0.33, 0.19 | The same, within the noise |
| `min` and `max`, a build | 0.80, 1.02 | 1.00, 0.77 | The same, and no gain |
| `amount / 7`, a query | 0.75, 0.72 | 0.79, 0.67 | A number's digits are counted from its bits, and not by a search. No gain that these runs show. |

Rows that tie in an ordered `string_agg` of a query at first came in the order of their texts. That was a mistake ([journal 1124](1124-did-the-cheaper-plans-change-an-answer.md)).

## What failed

**Float sums.** Half of `stddev` was in the function that adds a term to an exact sum. We blamed its branches on the exponent, and took them out. Alone, an addition went from 7.4 to 4.7 ns. The query gained nothing:
0.24 and 0.46 s before, 0.66 and 0.57 after. By instruction, 87% of that function is the first load of the sum, a cache miss. So the change was removed. Asking for the sums ahead, or
keeping a group's six together, is what to try.

## Known gaps that stay

| | Now | Why |
| --- | --- | --- |
| Streaming beside 500 views | 3.8 µs an update, and 0.5 beside none | No function has over 5%. About a third is checkpoints, which take and weigh an image of every arrangement for each shard. Most of the rest is what each arrangement costs a tick on each worker, for 65 rows. Views of one shape would have to share an arrangement. |
| `ON CONFLICT` of 1,000 literal rows | 2.0 times a plain `INSERT` for new keys, 2.2 for old | As [journal 970](970-why-did-on-conflict-cost-nine-inserts.md) found, it is the second tick and the lookup. |
| An as-of join's state | 66 MB for two million sales | The window has 50: each sale as input, and again as output with its match and a carry. The carry of a running maximum nearly repeats its result. We reckon that without it the join would still store 3.3 times its inputs. |

The first page after a merge was not looked into.
