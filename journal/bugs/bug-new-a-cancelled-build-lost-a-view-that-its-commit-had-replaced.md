# A cancelled build lost a view that its commit had replaced

**Showed as:** A transaction ran `CREATE OR REPLACE VIEW w` while the name was free, and created a materialized view. Another
session then created `w`. The commit was cancelled during the build, and failed with 57014. Neither `w` was left.

**Cause:** A commit that only creates views is undone by dropping them. Whether it only creates was decided as its statements
ran, but the commit runs them again, and then replaced the other's view.

**Fix:** A transaction with `OR REPLACE` is never undone so. It stays wholly committed.

**Test:** `tests/schemas/test_creates.py`, `test_a_cancelled_build_does_not_lose_a_view_that_its_commit_has_replaced`.

**Cost:** If such a transaction's build is cancelled or fails, its views stay until they are dropped.
