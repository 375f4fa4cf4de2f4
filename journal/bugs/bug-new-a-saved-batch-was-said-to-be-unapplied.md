# A saved batch was said to be unapplied

**Found by:** a model that listed what the journal admits.

**Showed as:** A batch that was sent again after an `ALTER`, with `1` as text, was refused with "Nothing in this batch was applied". A producer that believed it would apply the rows twice.

**Cause:** Every refusal of a number had that hint.

**Fix:** For a used number, the hint says that it has taken effect. The batch is still refused: to recognise it would take the table as it was, for each of the last 1,024 batches. A different batch still passed for a duplicate once in two billion, until [the hashes were widened](../821-how-wide-is-a-batchs-hash.md).

A batch that was sent again after a swap of tables was refused too, which stopped the client libraries. It is now also compared as a batch of each table that has had the name since the producer's `names_at`. The first try forgot those that were dropped, as a model that tested it from outside showed. The last 100 names of such tables are now logged.

**Test:** `test_a_batch_that_is_sent_again_after_a_swap_is_a_duplicate` in `tests/subscriptions/test_reconnected_names.py`, and `test_a_batch_under_a_used_number_is_not_said_to_be_unapplied` in `tests/subscriptions/test_resuming.py`.

**Cost:** None.
