# A default that was no longer accepted stopped the node

**Showed as:** be0037a created a table with `INTERVAL DEFAULT '2024-01-01'`. Once [that was refused](bug-new-a-date-was-read-as-an-interval.md),
a node that was started on the same folder ended at once with that error. No release had this.

**Cause:** Each start plans the stored statements again. A view that can't be planned is set aside, but a table can't be. So any
fix that refuses an expression could keep a cluster from starting.

**Fix:** A stored table whose default is refused is planned without it. Writes that need the default fail, and say why.

**Test:** `crates/sql/tests/sql/catalog.rs`, `a_stored_default_that_is_no_longer_accepted_fails_only_the_writes_that_need_it`.

**Cost:** None. `deltrie load` still refuses such a table, and a dump of it is restored only once its statement in `dump.json` is corrected.
The error of the restore names that file.
