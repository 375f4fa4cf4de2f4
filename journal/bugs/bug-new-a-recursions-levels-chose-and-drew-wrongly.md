# A recursion's levels chose other rows, and repeated their draws

**Found by:** a model that tested views and queries from outside.

**Showed as:** A `WITH` query with ties or `random()` gave other rows at each level of a one-off recursion. And once a recursion was read twice, a row had the same draw at every level, so a die
that is thrown until it shows 6 often never did.

**Cause:** A step is in the tree once, but runs once for each level. So nothing in it counted as a copy, and where it did have copies, the level was no part of a draw's hash.

**Fix:** What a step ranks without its working rows counts as copied, and so does a draw that is older than the recursion. The step's own draws are salted with the level.
To fix every draw that reads no working row would have been simpler, but `LATERAL (SELECT random())` must differ at each level.

**Test:** `tests/queries/test_ties_and_draws.py`.

**Cost:** such a ranking sorts by all the columns that are read. We did not time it.
