# A commit dropped a table after it had lost its lock

**Showed as:** A `SERIALIZABLE` transaction emptied a table and dropped it. A node failed, which ended its lock, and another
client's `INSERT` was acknowledged. The `COMMIT` succeeded, and dropped a row that it had never seen.

**Cause:** Locks were checked only as writes went into a tick. A change to the catalog took no notice of them.

**Fix:** The change carries the generation and the time at which its locks end. Its node strikes it from any later tick, as it does
[one that was withdrawn](bug-new-a-drop-in-doubt-took-effect-after-a-read.md), and the commit fails.

**Test:** `tests/schemas/test_drops.py`, `test_a_commit_whose_lock_was_lost_does_not_drop_the_rows_that_came_since`, and
`crates/control/src/simulation/tests.rs`, `a_change_to_the_catalog_takes_effect_only_within_its_lease`.

**Cost:** Such a commit fails with 40001.
