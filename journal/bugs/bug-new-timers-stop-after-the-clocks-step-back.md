# Timers nearly stop after the clocks step back

**Found by:** a model that tested storage and memory from outside.

**Showed as:** A failed view stayed unreadable after its row was retracted, and idle workers kept 60 to 160 times their live bytes.

**Cause:** Ticks then gain 1 ms each, and a view's next try and the cancelling of rows go by the ticks' time.

**Fix:** A tick's time gains at least half of the steady time since the tick before (`control::coordinator::run`). Some thirty timers go by the ticks, and many must agree on all workers, so we did not move them to each node's own clock.
At full speed the times would never meet the clocks again.

**Test:** `times_go_on_at_half_speed_after_all_clocks_step_back_until_those_have_caught_up` in `crates/control/src/simulation/tests.rs`, and `test_a_failed_view_returns_after_the_clocks_have_stepped_back` in `tests/writes/test_long_work.py`.

**Cost:** After a step of an hour, `now()` is ahead of the clocks for two hours, and not one. Meanwhile timers take twice as long.
