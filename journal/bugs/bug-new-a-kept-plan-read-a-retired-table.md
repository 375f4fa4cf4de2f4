# A kept plan read a retired table

**Found by:** a model that attacked [the fix for `ALTER` under many views](bug-new-altering-a-table-under-many-views-stops-all-writes.md). No release had it.

**Showed as:** After both tables of a join were altered at once, a view of that join stopped following one of them, in silence. A node that then restarted planned it differently, and it was set aside.

**Cause:** The join got another plan under its staged id, since its other table had a successor by then. The entry of the view above named only that id, and so was unchanged. Nodes kept its staged plan.

**Fix:** A view keeps its plan only if each view that it reads has kept its own.

**Test:** `test_a_view_of_a_join_follows_both_tables_after_they_were_altered_at_once` in `tests/schemas/test_concurrent_migrations.py`.

**Cost:** Views that another change has outdated during an `ALTER` are still planned within the switch's tick.
