# A backup succeeded, and could not be restored

**Found by:** models that tested backups from outside, and one that reviewed the code.

**Showed as:** After `ALTER TABLE ... SET SCHEMA` of a table with a `SERIAL`, and many other histories, a backup reported success. Its restore stopped at one statement, and brought no rows of that table or of any later one. Other statements ran, with another meaning.

**Cause:** Beside the mistakes in printing definitions, nothing tried a statement before the day of the restore, and the restore gave up at the first that failed. A backup's manifest can't be corrected by hand.

**Fix:** A backup or a dump runs its statements in an empty catalog, and compares what they bind to with the cluster's own (`sql::catalog::proof`). We compare bound trees and not plans, since a plan depends on what else it can share. One that fails is saved with that mark, and a table with a bare statement too. A restore tries all statements before it changes anything, and creates a table or a domain without the parts that fail, or that its own rows don't pass (`sql::catalog::salvage`).

**Test:** `tests/backups/test_failing_definitions.py` restores a backup of a4d8d79 with such histories. `crates/sql/src/catalog/proof/tests.rs` spoils statements. `tests/backups/test_random_backups.py` guards against false alarms: 24 seeds of 30 random queries gave none.

**Cost:** A backup plans all definitions again on a node, and once more in the command. A restore reads the rows of a table with checks twice, and more often if one fails. Neither was measured. A statement in a backup of a4d8d79 that runs, but with another meaning, can't be noticed.
