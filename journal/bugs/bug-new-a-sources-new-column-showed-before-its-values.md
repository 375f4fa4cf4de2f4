# A source's new column showed before its values

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** A column that one transaction added and filled was seen with its default in every row. In a reload that added a column, reads failed and subscribers were ended.

**Cause:** The column was added in one tick, and its values came in a later one. A reload hid that by making the table unreadable.

**Fix:** The source writes to the tables' unseen successors, and switches all of them in the tick that publishes those rows (`source/widen.rs`, `session::rewrite::successors`). Hiding only the new column would have failed `SELECT *` meanwhile.

**Test:** `test_columns_that_are_added_and_filled_in_one_transaction_are_never_seen_unfilled` and the test after it, in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** A source that finds a new column while it is behind applies its whole backlog as one staged write, so readers see no progress until that ends.
