# A subscriber kept the overload of a narrower type

**Found by:** a model that tested the rule for crossing a change of type from outside.

**Showed as:** A subscriber of `f(c)` went on with `f(int)` after `c` had become a `bigint` upstream, while a query took `f(bigint)`. Once it resumed, it was told to retract rows that it never had.

**Cause:** Whether a query minds a column's width is judged after calls have been inlined, when nothing shows that the type chose the function.

**Fix:** A subscriber whose query calls an overloaded function starts over at a wider type.

**Test:** `tests/subscriptions/test_overloads_across_types.py`.

**Cost:** It starts over even if the same overload would be chosen.
