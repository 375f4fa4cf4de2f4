# A subscriber could not resume after a silent cut

**Showed as:** It was refused 6 s into its 15 (case 24).

**Cause:** Its hold on history moved on for as long as its node could write into the socket's buffer.

**Fix:** In Flight the hold follows the answers to HTTP/2's pings. On the Postgres port, where a streaming client answers nothing,
it always trails by 19 s. See [166](../166-what-has-a-silent-subscriber-received.md).

**Test:** `tests/subscriptions/test_resuming.py`,
`test_a_subscriber_on_either_port_can_resume_after_a_silent_cut_and_a_healthy_one_holds_little`.

**Cost:** A view with a subscriber on the Postgres port keeps 19 s of history all along.
