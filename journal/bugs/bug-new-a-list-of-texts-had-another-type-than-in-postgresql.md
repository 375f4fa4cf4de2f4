# A list of texts had another type than in PostgreSQL

**Found by:** a model that tested queries from outside, as a lead. We then compared 576 forms with PostgreSQL 15, and six differed.

**Showed as:** `= ANY ('{"a "}')` missed a `CHAR(3)` that holds `a`. A `CITEXT` ignored case beside `ARRAY['A']`, and in an `IN` list that has both a `TEXT` and a `CITEXT`.

**Cause:** A quoted array was taken for one of `TEXT`, the items of `ARRAY[...]` were left open, and a `CITEXT` had no part in a list's common type.

**Fix:** Each has the type that PostgreSQL gives it, by the rule `ListedTextsShareAType`. Two forms still differ: a `CHAR(n)` beside a stored `VARCHAR[]`, or beside a list of both `TEXT` and `CITEXT`,
if an item ends in a blank.

**Test:** `tests/queries/test_lists_of_texts.py`.

**Cost:** a table whose rule has one of the three forms stays pinned to its version.
