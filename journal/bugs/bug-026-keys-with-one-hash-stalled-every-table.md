# Keys with one hash stalled every table

**Showed as:** A batch of 40,000 crafted keys held up writes to other tables for seconds (case 26).

**Cause:** Keys that collided were matched to rows by a linear search.

**Fix:** They are searched by bisection, and a probe seeks past the others. See
[190](../190-how-does-compaction-catch-up-under-a-stream.md).

**Test:** `crates/trace/tests/model/batches.rs`, `one_key_among_many_that_collide_is_found_without_reading_the_others`.
