# Some operators and aggregates were misread

**Showed as:** `~1 + 1`, `1 ISNULL`, `ESCAPE NULL`, `DISTINCT ON` beside a series, and aggregates of constants or of outer columns
gave wrong answers or internal errors (cases 17, 40o).

**Cause:** The parser reads some texts differently from PostgreSQL, and the binder passed over fields that it did not know. Two
sums with equal terms and different types were merged.

**Fix:** The binder takes each of the parser's nodes apart field by field, and PostgreSQL's answers and refusals are on record.
See [177](../177-how-is-no-clause-passed-over.md).

**Test:** `crates/sql/tests/sql/answers.rs`, `every_clause_is_bound_or_refused_as_in_postgresql`.
