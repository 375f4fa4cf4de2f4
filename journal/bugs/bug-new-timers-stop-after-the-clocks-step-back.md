# Timers nearly stop after the clocks step back

**Found by:** a model that tested storage and memory from outside.

**Showed as:** A failed view stayed unreadable after its row was retracted, and idle workers kept 60 to 160 times their live bytes.

**Cause:** Ticks then gain 1 ms each, and a view's next try and the cancelling of rows go by the ticks' time. That was read from the code.

**Fix:** None yet. There was no time to try one.

**Test:** `test_a_failed_view_returns_after_the_clocks_have_stepped_back` in `tests/known_bugs/test_waits.py`, which is expected to fail.

**Cost:** None yet.
