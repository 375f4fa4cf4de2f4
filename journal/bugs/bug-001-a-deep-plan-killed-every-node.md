# A deep plan overflowed the stack of every node, at every start

**Showed as:** A view with `a > ALL (ARRAY[...])` of 5,000 numbers aborted all nodes for good. Conditions that gathered through
plain views did too, and a user who could only read killed a node with `EXPLAIN` (cases 01, 03, 41e).

**Cause:** Each condition became a nested filter. Limits guarded the statement's text, and not the plan that grew from it.

**Fix:** Many conditions make a shallow plan, planning has a budget, and no expression can be deeper than 600. A view in which
nodes crash twice within an hour is set aside, so that it can be dropped. See [185](../185-what-may-one-statement-take.md) and
[191](../191-what-does-a-catalog-change-cost.md).

**Test:** `crates/sql/tests/sql/limits.rs`, `long_lists_and_many_conditions_are_answered` and
`conditions_that_gather_through_plain_views_make_a_shallow_plan`; `tests/schemas/test_catalog.py`,
`test_a_view_that_nodes_keep_dying_in_is_set_aside_and_can_be_dropped`.

**Cost:** A statement whose plan is too large is refused with SQLSTATE 54000.
