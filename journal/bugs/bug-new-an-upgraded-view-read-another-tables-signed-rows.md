# An upgraded view read another table's signed rows

**Found by:** a model that tested upgrades from outside.

**Showed as:** A view of a4d8d79 read `shop.orders`, `negative_rows('shop.orders')` and `negative_rows('shop.returns')`. After the upgrade, both calls gave the rows of `returns`.

**Cause:** That release saved no input for a quoted name. We looked for it only among the dependencies without an input, and took the only one for a table that had been renamed. But `orders` had an input, from `FROM`.

**Fix:** Tables that `FROM` names count too, and a whole name goes before a part of one. The only one that is left is the last resort.

**Test:** `a_quoted_name_that_the_last_release_saved_no_input_for_keeps_its_table` in `crates/sql/src/bind/resolve.rs`.

**Cost:** None.
