# A view with a column `top` evicted an upgraded node

**Found by:** a model that tested backups, loads and upgrades from outside.

**Showed as:** During an upgrade, a new node took `SELECT top, ...` for a view. The others set it aside, and the node was evicted for planning differently.

**Cause:** The parser stopped knowing `TOP` whatever the cluster's version.

**Fix:** In the first version, such a name is saved in quotes.

**Test:** `a_view_of_the_first_version_is_saved_for_a_parser_that_knows_top` in `crates/sql/src/catalog/upgrade.rs`.

**Cost:** None.
