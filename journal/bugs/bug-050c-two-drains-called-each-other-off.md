# Two drains at once called each other off without end

**Showed as:** If two drains together would leave too few machines, generations started one after another for 13 s, and
both failed with an unknown outcome.

**Cause:** Each was checked against the era, but not against the other. The draft then dropped both, and both were asked
again.

**Fix:** The coordinator checks a drain against those that it has just taken. A node checks its waiting drains in each
new era, and refuses with the reason.

**Test:** `crates/control/src/simulation/tests.rs`, `of_two_drains_that_together_would_leave_one_machine_one_is_done`
