# A sink waits without need

**Found by:** a model that attacked the fixes of the connectors.

**Showed as:** It waits for good at an update, though its table's key to itself cascades only on deletes, or the reverse. And `replace = true` does not clear "rows that the sink has not written".

**Cause:** `SelfReference::acts` is one flag for both kinds of change. The second was not traced.

**Fix:** None yet: there was no time. We kept the fixes that brought these, since rows were wrong in silence before.

**Test:** `tests/known_bugs/test_sink_refusals.py`, which is expected to fail.

**Cost:** None yet.
