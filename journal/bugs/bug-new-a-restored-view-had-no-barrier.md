# A reader's materialized view had no barrier if someone else had planned it

**Found by:** an independent check (by a model) of [the barriers](bug-new-a-failing-condition-saw-past-a-view.md), whose entry admitted the restore and the earlier release.

**Showed as:** A user's materialized view with `WHERE 1 / (cents - 777) = 0` failed on a row that its plain view hides. That was so after a restore, after `REVOKE READ`, and after an
administrator's `CREATE OR REPLACE`.

**Cause:** Fences depended on who ran the statement, and on their rights at that moment. What matters is who owns the view, whenever it is read.

**Fix:** Each successor of a materialized view whose owner lacks `READ` has fences. The loop that rebuilds pinned views also rebuilds those that lack them, so one rule covers all the ways there.
A `WITH` option in the saved statement would have mended only backups that are yet to be taken. To set the flag in place would change a plan under its arrangements.
For that reason too, a successor that has been staged keeps its flag if the rights change before its switch.

**Cost:** such a view is computed once more, with all that is made from it. Until then it has no fences.

**Test:** `tests/security/test_view_barriers.py`, `test_a_materialized_view_that_its_owner_did_not_plan_as_a_reader_gets_barriers`.
