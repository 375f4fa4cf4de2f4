# A batch that was sent again after an ALTER was refused

**Showed as:** "Saved with other content", with the hint that nothing of it was applied, though it had been. That followed a `DROP COLUMN`, a `SET DEFAULT`, a change
of type or 17 added columns. A producer that believed it, and used a new number, would apply the batch twice.

**Cause:** The saved hash was of the rows after they had taken the table's types and defaults.

**Fix:** The lower half of the hash is as before, so old records still match. The upper half is of the batch's names, types and buffers as they came. Either half makes a
duplicate, and the upper is tried before the batch is checked against the table. It costs one more CRC of each batch, and a different batch passes for the same once in two billion.
A batch that is sent again in another encoding *and* after such a change is still refused. We did not take every used number for a duplicate after an `ALTER`, since a producer's mistake would then lose rows in silence.

**Test:** `tests/test_resent_across_alter.py`.
