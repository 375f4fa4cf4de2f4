# A float was printed differently from PostgreSQL

**Showed as:** It gave `4.54137304e+20` for `4.5413730400000003e+20` ([193](../193-what-did-independent-searches-find.md)).

**Cause:** The shortest text that reads back can be the midpoint between two floats, which PostgreSQL never prints.

**Fix:** A float gets the fewest digits that are nearer to it than to any other.

**Test:** `crates/sql/src/print.rs`, `a_float_is_never_printed_as_the_midpoint_beside_it`.
