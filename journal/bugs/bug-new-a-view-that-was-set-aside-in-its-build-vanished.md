# A view that was set aside during its build vanished

**Showed as:** `test_a_view_that_nodes_keep_dying_in_is_set_aside_and_can_be_dropped` failed whenever the node that ran
the `CREATE` was not among those that died. The status named no view.

**Cause:** The undoing of a failed build, once both ports shared it, also dropped a view that was set aside.

**Fix:** Such a view stays until it is dropped, as the guarantees say.

**Test:** `crates/sql/tests/sql/catalog.rs`, `a_failed_build_is_undone_unless_its_view_has_been_set_aside`
