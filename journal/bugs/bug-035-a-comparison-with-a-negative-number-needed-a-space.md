# A comparison with a negative number needed a space

**Showed as:** `x>-1`, `x>=-1` and `x<>-1` were refused (case 35).

**Cause:** The tokenizer let an operator end in a sign, which PostgreSQL's does not.

**Fix:** Such an operator is read as PostgreSQL reads it. See [177](../177-how-is-no-clause-passed-over.md).

**Test:** `crates/sql/tests/sql/answers.rs`, `every_clause_is_bound_or_refused_as_in_postgresql`.
