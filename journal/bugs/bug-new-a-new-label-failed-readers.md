# A new label of an enum failed its readers

**Found by:** a model that compared answers with PostgreSQL's. A model that tested changes of schema from outside found the commits and the prepared statements.

**Showed as:** After `ALTER TYPE ... ADD VALUE`, subscriptions, cursors and commits got an internal error. A prepared statement got "operator does not exist: stage = stage" for as long as its connection lasted.

**Cause:** An enum's labels are part of its type, and what was planned before the change was compared with the catalog after it.

**Fix:** Both places ask `SqlType::is_same_but_for_labels`.

**Test:** `test_a_new_label_ends_no_subscription_and_fails_no_reader` and the next in `tests/schemas/test_altered_rows.py`.

**Cost:** None. A subscription that compares by the order of labels still ends with an error at the first row with the new one, and must be resumed.
