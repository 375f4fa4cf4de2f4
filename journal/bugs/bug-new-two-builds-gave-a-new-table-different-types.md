# Two builds gave a new table different types

**Found by:** a model that tested upgrades from outside.

**Showed as:** During an upgrade from a4d8d79, a table was created at a new node, with a domain that had the name of an enum in `public`. After a few inserts its shards counted as damaged, and the whole cluster stayed down.

**Cause:** Every node plans a saved definition for itself. a4d8d79 prefers such an enum even to the saved domain, and our fix of that had no gate. The same goes for a type that hides a built-in one.

**Fix:** Such a definition is refused until the cluster has the second version. Nodes still don't compare their tables' layouts, which would take a message that a4d8d79 lacks.

**Test:** `a_type_that_the_first_version_would_take_for_another_must_wait_for_the_second` in `sql/src/catalog/upgrade.rs`.

**Cost:** That refusal.
