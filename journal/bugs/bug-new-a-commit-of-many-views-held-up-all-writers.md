# A commit of many views held up all writers

**Showed as:** One message that created 1,500 views of a join held up writes to another table for 12 s, and ended in 40003. That was a debug
build on three nodes of a busy machine. In another such run it was 2.9 s, and 0.3 s for 300 views.

**Cause:** Since [a `CREATE` waits for its commit](bug-new-rollback-does-not-undo-a-create.md), all that a transaction creates is planned and started
between two ticks. Only each statement had limits. Before, each was committed alone unless it followed a `DROP`.

**Fix:** The steps of planning, the weight and the new arrangements of a transaction's relations are added up. The statement that
passes the limit fails with 54000, before the cluster sees any of it. A restore creates one relation at a time, and never meets the limit.

**Test:** `crates/sql/tests/sql/catalog.rs`, `a_commit_creates_no_more_than_writers_can_wait_for`.

**Cost:** 400 such views still held up a write for 0.2 s. A script that creates more than about 3,500 tables, 900 indexes or 400 views of a join needs a `COMMIT` in between, or must be sent a statement at a time.
