# A dump left out the views that were set aside

**Showed as:** A dump of a cluster in which a view was set aside succeeded, and had nothing of that view, or of those that depend on it.
No query gave their statements either.

**Cause:** `pg_definitions` listed only the relations that are planned.

**Fix:** It also lists those that are set aside, as that kind, and a dump keeps their statements. A restore names each and does not
create it, since it may crash nodes again.

**Test:** `tests/schemas/test_catalog.py`, `test_a_view_that_nodes_keep_dying_in_is_set_aside_and_can_be_dropped`.

**Cost:** `dump.json` has a new field, `is_set_aside`. An earlier release passes over it, and tries to create the view.
