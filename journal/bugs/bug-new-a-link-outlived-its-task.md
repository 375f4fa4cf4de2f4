# A link outlived its task

**Showed as:** Found by reading, in the search for [why a link went deaf](../007-why-did-one-link-go-deaf.md). If the task of an outgoing link
panicked, every later request to that peer timed out, until the node was restarted.

**Cause:** A panic on a thread for I/O ends only its task. Only a link's own task takes it out of use, and that task also holds the watch for
links that have stopped answering. One way to such a panic: a statement that drops a scan writes the cancellation to the link, and did so
under its own limit on memory. A refusal there unwinds through TLS and poisons its lock. We showed the two ends of that chain, and not the whole.

**Fix:** A link whose task panics fails its requests and is replaced. No memory is refused to a scan that is being dropped.

**Test:** `crates/exchange/tests/requests.rs`, `a_link_whose_task_panics_is_replaced`, and `crates/sql/tests/received.rs`.

**Cost:** None.
