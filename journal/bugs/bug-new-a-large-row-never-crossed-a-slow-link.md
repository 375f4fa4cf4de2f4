# A large row could never cross a slow link

**Showed as:** Each attempt to send it timed out ([193](../193-what-did-independent-searches-find.md)).

**Cause:** A request's timeout ran on while its answer was still arriving.

**Fix:** An answer that keeps arriving outlasts its timeout, and keeps its link.

**Test:** `crates/exchange/tests/slow_links.rs`, `an_answer_that_keeps_arriving_outlasts_its_timeout_and_keeps_its_link`.
