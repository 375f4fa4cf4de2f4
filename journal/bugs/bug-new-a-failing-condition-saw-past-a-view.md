# A reader's failing condition saw past a view

**Found by:** reading the manual's caveats, which admitted it.

**Showed as:** A user with `SELECT` only on a view learned the values of rows that it hides: `WHERE 1 / (cents - 777) = 0` failed if one had 777. It did so for
views with a join, a subquery, `HAVING` or `EXCEPT`. In the user's own materialized view it did so for a filter on `now()` too.

**Cause:** Filters move as far down as they can, into a plain view as well. PostgreSQL does the same unless the view has `security_barrier`.

**Fix:** Such a view gets the fence that `OFFSET 0` has, which only what can't fail passes. An option would have left the default unsafe, and a fence on every view would
keep joins from being reordered for those who hide nothing. So a one-off statement fences a view that some user reads only by a grant on it. That asks the
catalog and not the session, so no port can forget it. A materialized view must be planned alike after a restart, whatever the grants are by then, so it records at its creation that its creator lacked `READ`.

**Cost:** all readers of such a view, administrators too, get the fence. We did not time it.

**Test:** `tests/security/test_view_barriers.py`.

**Independent check (by a model):** 12 more views (windows, `LATERAL`, `DISTINCT ON`, `UNION ALL`, a series, a filter that can fail itself) met 25 probes each: casts, overflows, patterns, lateral
and window expressions, joins with the reader's own table, and `UPDATE`, `DELETE` and `INSERT` from the view. Seven of the probes were also made materialized views. None met a hidden row.
What did: [a materialized view that someone else had planned](bug-new-a-restored-view-had-no-barrier.md).
