# A long subscription stopped all long statements

**Showed as:** An `INSERT` of 300 kB waited for ever beside a `SUBSCRIBE` with a long comment.

**Cause:** A long message kept its turn for as long as it ran.

**Fix:** A query gives its turn back once its text is charged to the memory for queries. A message with bytes after its last
field is refused, and an error's text is cut at 64 KiB.

**Test:** `tests/security/test_ways_in.py`, `test_a_long_subscription_holds_up_no_long_statement`;
`crates/gateway/src/postgres/wire.rs`, `a_message_that_is_padded_is_refused`.

**Cost:** Long statements that run at once are refused when that memory is full, where some would have waited.
