# A batch that was sent again after an ALTER was refused

**Showed as:** "Saved with other content", with the hint that nothing of it was applied, though it had been. That followed a `DROP COLUMN`, a `SET DEFAULT`, a change
of type or 17 added columns. A producer that believed it, and used a new number, would apply the batch twice.

**Cause:** The saved hash was of the rows after they had taken the table's types and defaults.

**Fix:** The lower half of the hash is as before, so old records still match. The upper half is of the batch's names and values as they came. Either half makes a
duplicate, and the upper is tried before the batch is checked against the table. It costs one more CRC of each batch, and a different batch passes for the same once in two billion.
We did not take every used number for a duplicate after an `ALTER`, since a producer's mistake would then lose rows in silence.

The upper half was first of Arrow's types and buffers, so a batch that came again in another encoding was still refused. Each column is now cast, 4,096 rows at a time, to one type for its
kind: any integer to 64 bits, any text to plain UTF-8, any time to microseconds. The order of columns, and a `_diff` of ones, don't count. A dictionary can mean gigabytes, so the memory for that is reserved first.
Only a table can say that the text `1` is the number 1, or that 1.5 is 1.50, so after an `ALTER` those are different batches.

**Test:** `tests/writes/test_resent_across_alter.py`.
