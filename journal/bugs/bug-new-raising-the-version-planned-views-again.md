# Raising the cluster's version planned its views again, in one tick

**Found by:** a model that read the code of upgrades.

**Showed as:** It was not seen on real processes, and not timed. Every node planned each view that the new version would plan otherwise, while all writes waited for that tick.

**Cause:** Such a view is pinned by writing its entry again, and a node planned every entry that was written.

**Fix:** A view whose entry only pins it to the version that it was planned by keeps its plan (`Catalog::view_pinned_by`). Its successor is planned later, one view at a time.
Plain views and tables that the new version reads otherwise are still bound again in that tick, since they change with it.

**Test:** `raising_the_version_plans_no_pinned_view_again`, in `crates/sql/src/catalog/upgrade.rs`.

**Cost:** None.
