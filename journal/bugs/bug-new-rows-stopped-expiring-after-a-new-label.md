# Rows stopped expiring after an enum got a label

**Found by:** a model that tested the core from outside.

**Showed as:** After `ALTER TYPE ... ADD VALUE`, no row of a table with that enum expired until its node restarted.

**Cause:** The sweeper kept the table's description from when it started, and its scans no longer fitted.

**Fix:** Each sweep takes the table from its own catalog.

**Test:** `test_rows_go_on_expiring_after_an_enum_gets_a_new_label` in `tests/views/test_expiry.py`.

**Cost:** None.
