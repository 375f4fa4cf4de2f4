# A restore waited for ever on a node that had stopped

**Showed as:** `deltrie load` never ended if its node was paused while it made a view.

**Cause:** A statement had no limit on silence.

**Fix:** A `CREATE` fails after 60 s with no answer and no notice of progress.

**Test:** `crates/client/src/session.rs`, `a_statement_is_awaited_while_its_node_sends_notices_and_fails_once_it_is_silent`.
