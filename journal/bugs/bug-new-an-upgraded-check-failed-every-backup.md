# A check from before the upgrade failed every backup

**Found by:** a model that tested the operator's tools.

**Showed as:** The first release took `CHECK (code ~ similar_to_escape('a%'))`, as pg_dump writes a `SIMILAR TO`, and did not enforce it. After the upgrade, every backup and dump failed its proof on that table.

**Cause:** A table's statement was given as it was written, and the second version enforces such a check. A copy would have refused rows that the table has.

**Fix:** If the written statement would now enforce more than the table does, the statement is printed from the table, where the check is `NOT VALID`. All other tables keep their text.

**Test:** `a_check_that_only_a_later_version_could_enforce_stays_unenforced_in_a_copy` in `crates/sql/src/catalog/proof/tests.rs`.

**Cost:** Checks that are not enforced are bound once more when their table is printed.
