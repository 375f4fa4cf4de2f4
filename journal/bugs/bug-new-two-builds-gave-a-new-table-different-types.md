# Two builds gave a new table different types

**Found by:** a model that tested upgrades from outside.

**Showed as:** During an upgrade from a4d8d79, a table was created at a new node, with a domain that had the name of an enum in `public`. After a few inserts its shards counted as damaged, and the whole cluster stayed down.

**Cause:** Every node plans a saved definition for itself. a4d8d79 prefers such an enum even to the saved domain, and our fix of that had no gate. The same goes for a type that hides a built-in one.

**Fix:** Such a definition is refused until the cluster has the second version. Nodes still don't compare their tables' layouts, which would take a message that a4d8d79 lacks.

**Test:** `a_type_that_the_first_version_would_take_for_another_must_wait_for_the_second` in `sql/src/catalog/upgrade.rs`.

**Cost:** That refusal.

**After an attack on that fix:** A model found that a4d8d79 itself saves the domain, but stores the rows as the enum. Its folder then kept this build's whole cluster down.
So at the first version a stored definition takes the enum if that is the older, and is saved so when the version rises. `test_a_column_keeps_the_type_that_the_first_version_stored_it_as` opens such a folder.
Two more definitions made old nodes exit, and are refused too: one with two types of one name, and one with `OPERATOR(...) ANY` beside an unknown function.
The first needs a domain that a4d8d79 made, so it was tried only with that program, and has no test here.
