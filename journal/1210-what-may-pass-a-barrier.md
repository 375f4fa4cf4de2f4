# What may pass a barrier?

A reader of a granted view must not learn of the rows that it hides. [The first barrier](bugs/bug-new-a-failing-condition-saw-past-a-view.md) was the fence of `OFFSET 0`, and a view that only
filters had none. Two testers' probes passed it, and [a third's](bugs/bug-new-a-null-condition-or-a-like-saw-past-a-view.md) did not.

## What may pass

| | |
| --- | --- |
| Count `LIKE` in `can_fail` | It mends one probe. Any expression over text can reach a view's limit on bytes, and `can_fail` also decides which subqueries a view accepts, so saved views would have changed. Not built. |
| Nothing passes | A lookup by key through a granted view would scan. Not built. |
| **A short list** | Comparisons, `IN`, `AND`, `OR`, `NOT`, `IS NULL`, a `LIKE` for a plain text's start, end or part, casts that always convert and sort keys, of constants and columns. Whatever is added to the language stays outside. |

The list alone is not enough. `share = 0` passes it, and further down becomes the view's own `1 / (cents - 777) = 0`, for rows that a join would have dropped. So a column that the view
computes by anything off the list does not pass either. In a materialized view no text passes, since many comparisons of one hidden text could reach the limit for a row.

## A view that only filters

Behind a fence, its scan would send every shown row to the reader's node, and could not be subscribed to. So once the filters are in their last places, a one-off statement takes the barrier off such a scan,
and puts the rest of the reader's filter under `CASE WHEN` the view's conditions. The owners still filter and summarize.

At first each view of a stack repeated the `CASE`s beneath it, so sixteen ran out of memory. A model that attacked the fix found that. A new `CASE` now takes their place.

It keeps the barrier if the statement has a join and the view's conditions can fail. A join reads one side's keys by only the conditions that can't, and narrows the other side by them.
The reader's `LIKE` on its own table would then meet a row just if a hidden row had its key.

A materialized view puts filters off, and joins several into one step. At a barrier it applies them.

## The tester

`crates/sql/tests/sql/barriers.rs` draws a view, a condition, a probe and a trap. It runs each probe as a query and as the reader's materialized view, with and without hidden rows, and compares the
answers and the errors. Another test shows that each trap fails for the hidden rows. Seeds 0 to 1,499 passed, and 0 to 499 again after the last change. Sixty take about 7 s of a core.

We took out five parts in turn. Without the list, the test of computed columns, the `CASE` or the applying of a materialized view's filters, it failed within seven seeds. Without the exception for joins it
passed 900: the probe's side of the join was empty, so the other was never read. With a shown row on that side it fails at seed 42.

## Cost

The view's conditions are evaluated twice if the reader's filter has anything off the list. A reader's materialized view no longer joins a filtered view through its table's own arrangement, and keeps
a granted view's joins whole if it filters them by a text. We did not time those two.

On a million rows of which the view shows half, in a debug build on a busy machine, as the medians of three runs in ms:

| | With the barrier | Without |
| --- | --- | --- |
| A lookup by key | 0.15, 0.15, 0.15 | 0.15, 0.16, 0.14 |
| A count where `1000 / cents = 1` | 12.9, 14.7, 13.9 | 14.6, 11.2, 11.2 |
| A count where `note LIKE '12%'` | 17.5, 19.5, 17.5 | 18.2, 15.2, 14.8 |

Before that `LIKE` was on the list, it took 33 ms for 13 to 19. Any other pattern is still under the `CASE`.

## What is left

As in PostgreSQL, the view's own conditions meet all rows. If one fails for a hidden row, a reader can find that row by comparisons. How long a query takes also depends on hidden rows.
So does whether a `SERIALIZABLE` commit fails: a comparison that has passed the barrier of a view that joins is checked against all of the table's changes.
