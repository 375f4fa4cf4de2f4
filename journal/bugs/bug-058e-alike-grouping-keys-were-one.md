# Grouping keys that compute the same were one key

**Showed as:** `GROUPING SETS ((a), (+a))` never showed a NULL for `a`.

**Cause:** Keys are found by their bound expressions, in which `+a` is `a`.

**Fix:** Among several sets, equal keys that are written differently are refused.

**Test:** `crates/sql/tests/sql/binding.rs`, `grouping_sets_whose_keys_cannot_be_told_apart_are_refused`.

**Cost:** PostgreSQL answers these queries.
