# Did the cheaper plans change an answer?

**The problem.** [Journal 1080](1080-why-did-tpch-cost-more-than-recomputing.md) and [1081](1081-which-features-are-furthest-from-duckdb.md) changed how subqueries, groups, probes and ordered lists are computed.
Each argued that no answer changes. This is a check of that on real processes, beside 8e0aceb0 and PostgreSQL.

## One did

```sql
SELECT array_agg(a), array_agg(b) FROM (SELECT * FROM (VALUES (1, 'z', 1), (1, 'a', 2), (0, 'm', 3)) v (k, a, b) ORDER BY k) s
```

PostgreSQL and 8e0aceb0 give `{m,z,a}` and `{3,1,2}`. The new code gave `{m,a,z}` and `{3,1,2}`, so `a` stood beside the wrong `b`. Each list broke ties by its own texts.
SQL leaves the order of ties open, and the random tester allows any. But no one order of the rows gives those two lists, and people zip such lists together.

| Option | |
| --- | --- |
| Say so in the manual | The pairs are still wrong, with no error |
| Break ties by the arguments of all of a query's lists | Each list keeps and sorts the others' texts too |
| **Leave ties as they came** | All of a query's aggregates get the same rows in the same order. It is what 8e0aceb0 did. |

`DISTINCT` still sorts by the text, to bring equal ones together. Where two copies of a query must agree, the planner already adds keys of its own.

A view has no order of arrival, and still breaks each list's ties by its own values. The manual now says that lists there match only if their order has no ties.

## An error that went away

`EXISTS (... y.s <> x.s AND 6 / y.z > 0)` no longer divides in a row whose `s` is NULL, since such rows are dropped first. So a query or view that failed may now answer. That row could never match, a query and
its view agree, and SQL promises no order of conditions. It stays.

## What held

| | Tried |
| --- | --- |
| 183 queries, once and as views, through seven rounds of changes | `<>` on nine types and on mixed ones, NULLs, the ends of `BIGINT`, failing expressions, outer joins, negative counts, append-only tables, and users' functions |
| 176 views that 7f0a0307 had saved | Opened with all nodes stopped, and then changed six times |
| 30 new seeds of the random tester | 1,947 queries. Eight seeds had append-only tables. |
| 17 more views | Mostly with `now()` in a key, a value or a filter |
| Probes that skip columns | Counts of 2^62 whose narrow sum overflows and then cancels. A million rows with a fifth on one key, in 512 MiB. |
| Lists and percentiles of 100,000 to two million rows, in 512 MiB | None was refused that 8e0aceb0 answered. Three were answered that it refused. |

We guessed wrongly that three totals would miss a `now()` that is computed in a subquery beneath them, and that an aggregate which keeps whole batches would be refused sooner.

## Three copies

The test of the bound on a table's copies went from two whole ones to three. The bound holds: narrow copies are charged at least half of their width, and at most one whole copy between them, and then comes the whole one.
But that test has only five views. A new one makes twenty, each of a wider range than the last, which is the worst case.
