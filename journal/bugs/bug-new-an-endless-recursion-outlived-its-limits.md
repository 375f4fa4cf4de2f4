# An endless recursion outlived its time limit and its client

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** A series without an end ran on after `statement_timeout`, `--max-query-seconds` and the loss of its client.

**Cause:** Its cheap levels used up tokio's allowance for one poll long before a time slice had passed, so the budget was never asked. The timer and the socket were polled after it,
with no allowance left, and so were never ready.

**Fix:** They are polled outside that allowance.

**Test:** `tests/security/test_statement_limits.py`. On a busy machine that passes without the fix too, so `crates/gateway/src/postgres/interrupt.rs` has one that does not depend on the load.

**Cost:** none that we know of.
