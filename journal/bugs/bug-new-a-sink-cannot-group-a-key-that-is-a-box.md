# A sink can't group a key that is a box

**Found by:** a model that attacked the fixes of sinks.

**Showed as:** A PostgreSQL sink whose key column is a `box` there retried for good, with an error, once two rows were updated at one time. a4d8d79 delivered them.

**Cause:** [The search for equal keys](bug-new-a-sink-overwrote-a-row-with-an-equal-key.md) uses `GROUP BY`. A `box` has `=`, but can't be grouped.

**Fix:** None. A join on `=` would need a second form for keys with NULLs, and there was no time to test one. We kept the search, since without it rows are overwritten in silence.

**Test:** `tests/known_bugs/test_sink_box_key.py`, which is expected to fail.

**Cost:** None yet.
