# A DROP left no line in the log

**Showed as:** A Flight SQL client that hung up at the right moment dropped a table, and the log did not name its user.

**Cause:** The line was written after the commit, by a task that the client's leaving aborts.

**Fix:** A guard writes the line when it is dropped. If the change was proposed and its outcome is unknown, the line
says "may have changed the catalog".

**Test:** `tests/schemas/test_drops.py`, `test_a_drop_is_logged_though_its_client_leaves_before_the_commit`.
