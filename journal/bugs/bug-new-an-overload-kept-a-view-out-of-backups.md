# An overload kept a view out of backups

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** A view called `f(x)`. Once `f(a, b DEFAULT 1)` existed too, backups and dumps failed, and a restore left the view out.

**Cause:** A dump tells overloads apart by casts, and no cast can choose between those two.

**Fix:** `CREATE FUNCTION` refuses an overload that would take the very arguments of one that is in use. A rename can still bring two such together, and backups then fail as before.

**Test:** `test_no_overload_may_make_the_call_in_a_view_ambiguous` in `tests/queries/test_user_functions.py`.

**Cost:** PostgreSQL accepts that overload.
