# A view that was made during an upgrade evicted its node

**Found by:** a model that tested upgrades from outside.

**Showed as:** A new node accepted a materialized view with `FROM t, abs(- -a) x`. Nodes of a4d8d79 set it aside, and the new one was left out for planning differently.

**Cause:** That release prints such a call and parses it again, and `--a` is a comment. We had mended that for both versions.

**Fix:** A call that does not survive printing is refused until the cluster has the second version.

**Test:** `a_call_in_from_that_the_last_release_misprints_waits_for_the_second_version` in `crates/sql/src/catalog/upgrade.rs`.

**Cost:** Such calls are parsed twice.
