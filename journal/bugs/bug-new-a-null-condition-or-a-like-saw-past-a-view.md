# A NULL condition, or a `LIKE`, saw past a granted view

**Found by:** a model that tested views and queries from outside.

**Showed as:** Through `WHERE team = 1`, a reader's division by zero met every hidden row whose `team` was NULL, and so gave its values by halving. A `LIKE` whose pattern is too large
met all hidden rows of any view.

**Cause:** A view that only filters had no fence, since a scan tests the view's conditions first. But `AND` goes on after NULL. And a fence let pass whatever `can_fail` said could not,
which leaves out limits on size. Reading the code showed five more ways: a harmless test of a column that the view computes, a materialized view's filters that share a step, a materialized view
that is read in the transaction that creates it, a subscription that began while its user had `READ`, and a snapshot from before the grant, whose plan has no barrier.
Such a plan is now refused with 40001.

**Fix:** A barrier is a fence of its own kind, with a short list of what may pass. [The journal](../1210-what-may-pass-a-barrier.md) has the choices.

**Test:** `crates/sql/tests/sql/barriers.rs`, which draws views and probes, and `tests/security/test_view_barriers.py`.

**Cost:** see the same entry.
