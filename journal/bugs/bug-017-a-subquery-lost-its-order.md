# An ordered subquery lost its order

**Showed as:** `LIMIT`, `string_agg`, a window or an `INSERT` over an ordered subquery or view took its rows in any order (cases
17, 40l).

**Cause:** A subquery's `ORDER BY` did not reach the query that read it.

**Fix:** The order is carried to whatever depends on it.

**Test:** `crates/sql/tests/sql/answers.rs`, `a_subquery_keeps_its_order_and_all_its_uses_agree`;
`crates/sql/tests/sql/clauses.rs`, `of_rows_with_one_key_do_nothing_keeps_the_first_in_their_order`.
