# Each node drew its own plan for a view

**Showed as:** A view with `random()` in `OFFSET`, `LIMIT` or `generate_series` stopped the cluster, restarts included
(90a, 90b).

**Cause:** The binder evaluated those arguments, so every node planned another view, and the check for `random()` came
too late to see it.

**Fix:** All such values go through `Binder::constant`, which refuses anything in a view that its text does not decide.

**Test:** `crates/sql/tests/sql/binding.rs`, `nothing_is_drawn_while_a_view_is_planned`.

**Cost:** Plain views are refused too. A saved view of this kind is set aside at the next start.
