# EXPLAIN failed on a condition with now()

**Showed as:** `EXPLAIN SELECT * FROM t WHERE d > now()` failed with XX000, "now() has no value yet". So did that of a `DELETE`.

**Cause:** To say whether a scan is a lookup, `EXPLAIN` compiles its filter, and it had no time to put in.

**Fix:** It compiles the filter for an arbitrary time, which it does not show.

**Test:** `crates/sql/tests/sql/reads.rs`, `a_filter_on_a_whole_key_or_an_index_is_a_lookup`.

**Cost:** None.
