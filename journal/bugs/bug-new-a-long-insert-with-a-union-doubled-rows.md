# A long INSERT with UNION ALL doubled rows

**Showed as:** The rows of the union's first side were inserted several times ([193](../193-what-did-independent-searches-find.md)).

**Cause:** A long `INSERT` is parsed in pieces, and each piece repeated all that came before `VALUES`.

**Fix:** Rows that are one side of a set operation are not cut into pieces.

**Test:** `crates/gateway/src/postgres/long_insert.rs`, `rows_that_are_one_side_of_a_set_operation_are_left_whole`.
