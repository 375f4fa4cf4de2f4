# A sink cuts ranges of instants

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** A `TSTZRANGE` went into a `daterange` or a `tsrange` with no error.

**Cause:** The checks for values that would be cut leave out ranges.

**Fix:** None: there was no time.

**Test:** `tests/known_bugs/test_sink_cuts_more.py`, which is expected to fail.

**Cost:** None yet.
