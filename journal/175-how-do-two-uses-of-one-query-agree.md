# How do two uses of one query agree?

## The problem

At f0d07c3, `WITH best AS (SELECT * FROM s ORDER BY score LIMIT 1) SELECT (SELECT id FROM best), (SELECT name FROM best)`
could give the id of one row and the name of another. Each use was bound afresh and kept only its own columns, and so
broke ties in its own way. `DISTINCT ON`, `row_number()`, other windows, `string_agg` and `random()` had the same
fault, and so had the copies that the planner makes for grouping sets and correlated subqueries. Only copies of a
`LIMIT` with identical columns were looked after. The random tester could not see it, as it ordered by every column
wherever it cut rows off.

## The options

1. **Run it once and share the rows.** The tree would become a graph. A one-off query would have to hold the rows, a
   filter could no longer become a lookup inside one use, and decorrelation, which changes each copy in its own way,
   would have to treat a shared node specially. Not built.
2. **Leave the copies no choice.** Break ties by every column that any copy uses, and make `random()` a hash of the
   row. This is one pass over the bound tree, for views and one-off queries alike.

## The choice

The second, in `sql::tree::copies`. A `WITH` query is now bound once, and each use is a renamed copy whose columns
remember their originals. Binding it where it is defined also means that one which nothing uses is checked: a write
in one used to be acknowledged and never made.

It costs a copied `LIMIT` with no order its early end, since it must now see all rows to find the least. A copied
`random()` costs a sort, to number equal rows. Operators that have no copy are as they were. We did not measure either.

## What we guessed wrong

- That copies can be recognised by having equal columns. Decorrelation adds other columns to each. They are now
  recognised by their leaves, which errs only towards breaking ties needlessly.
- That a window's ties can be broken by a longer `ORDER BY`. That changes which rows are peers, so a window has a
  separate order for ties, and its input is sorted by it.
- That DataFusion needs one order for all ordered aggregates. Only its planner does: the accumulators sort for
  themselves. With a wrapper that says so, two `string_agg` with different orders are no longer refused.
