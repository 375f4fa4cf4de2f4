# How far can DataFusion's sorts be trusted?

## The problem

One-off queries skip DataFusion's logical optimizer (journal 030), but its physical one still ran. In 5,000 random queries
it gave one wrong answer and two internal errors, all from reasoning about order:

- `SELECT * FROM (SELECT b FROM t GROUP BY b ORDER BY b OFFSET 2) s ORDER BY b NULLS FIRST` skipped the wrong rows: the
  outer order took the inner one's place.
- Sorting a `UNION ALL` with a column given twice made a plan that DataFusion's own check refused.
- A window partitioned by columns that it took to be sorted already failed an assertion.

Earlier it had moved `LIMIT 0` into a sort, which panicked.

## The options

1. Work round each case. Three in 5,000 queries suggests that there are more.
2. Turn the rule off. The same rule adds the sorts that windows and ordered aggregates need, so we would write our own.
3. Leave it nothing to reason about: plan the input of each sort and window, and the output of each ordered limit, as a
   query of its own, which the rest sees as a table.

We built only the third (`session/stage.rs`, a721d28). It is 40 lines. Such a query is planned several times, in smaller
parts, and a sort is no longer skipped when its input happens to be in order. We did not measure that cost; scans arrive
in no order, so there was seldom a sort to skip. The run of journal 101 had no further failure of this kind.
