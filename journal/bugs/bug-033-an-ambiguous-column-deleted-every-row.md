# An ambiguous column deleted every row

**Showed as:** `DELETE FROM orders USING returns WHERE id = order_id` emptied `orders`, where PostgreSQL refuses it (case 33).

**Cause:** `USING` and `FROM` had a scope inside the target's, so their columns hid its columns.

**Fix:** Names are resolved among all of a write's tables alike, and an ambiguous one is SQLSTATE 42702.

**Test:** `crates/sql/tests/sql/clauses.rs`, `a_write_resolves_names_among_all_its_tables_alike`.
