# A doubtful default could be altered unchecked

**Found by:** a model that read the fix of [830](../830-how-does-a-retraction-keep-up-with-a-default.md). It was not seen on a cluster, where the gap lasts only until an upgrade's scan has ended.

**Would show as:** A retraction waits for its row from before the upgrade. `SET DEFAULT` right after the upgrade is taken, and the row no longer cancels it.

**Cause:** An `ALTER` looks for negative counts only if a default comes to vary, and one in doubt counted as varying already.

**Fix:** Doubt refuses retractions, and counts for nothing else (`Relation::default_is_known_to_vary`).

**Test:** `a_default_that_is_altered_while_in_doubt_strands_retractions` in `sql::catalog::upgrade::doubtful_defaults`.

**Cost:** None.
