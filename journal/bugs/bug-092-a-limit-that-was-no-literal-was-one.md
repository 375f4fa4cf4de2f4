# A LIMIT or OFFSET that was not a literal was 1

**Showed as:** `OFFSET floor(random() * n)` always skipped one row, and `LIMIT 10 / 0` gave one. A prepared series drew
its end once for all runs.

**Cause:** Preparing put 1 in the place of the count, and a statement without parameters was never bound again.

**Fix:** A constant count is evaluated at once, and its error is passed on. One that is drawn makes each run bind the
statement again.

**Test:** `crates/sql/tests/sql/binding.rs`, `a_prepared_statement_draws_its_counts_anew_at_each_run` and
`a_limit_that_cannot_be_worked_out_is_an_error`.

**Cost:** A count that would have to be drawn for each row is refused.
