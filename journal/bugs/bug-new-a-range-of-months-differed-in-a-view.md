# A RANGE of months differed in a view

**Found by:** reading the manual, which admitted it.

**Showed as:** `sum(x) OVER (ORDER BY at RANGE '1 month' PRECEDING)` gave other sums in a view than in a query, for rows of 29 to 31 March.

**Cause:** A month before 31 March at dawn is earlier than a month before 30 March at noon. PostgreSQL and DataFusion walk through the rows and never move a frame's end back. A view measured each row's frame by itself.

**Fix:** A view first computes the furthest end that any row so far has reached, as a running `max` or `min`, and frames by that (`sql::lowering::frames::with_steady_ends`). The operator is unchanged.

**Not chosen:** To refuse the rows at the ends of months would fail a monthly sum every month. To measure each row by itself in queries too is nearer the standard's words, but differs from PostgreSQL.

**Test:** `test_a_view_has_postgresqls_range_of_months_through_the_ends_of_months` in `tests/queries/test_time_zones.py`.

**Cost:** Such a view has one more window, and so one more arrangement of its rows. We did not measure it.

**An independent check, by a model.** 161 drawn queries of two windows each gave PostgreSQL's answers, as queries and as views, through three changes to rows at the ends of months. They had both directions, all kinds of bounds, mixed offsets such as `'1 month -1 day'`, and eight functions. One more differed in `first_value` of intervals, whose keys had ties. `random_sql` draws ranges of months, but its days have no two that reach the same end of a month, so it does not guard this.
