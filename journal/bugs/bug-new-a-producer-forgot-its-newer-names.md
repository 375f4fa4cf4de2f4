# A producer forgot the names that were newer than it

**Found by:** the model that mended producers beside migrations, from the code.

**Showed as:** A running producer began to write a new column `price`. That was renamed, and another took its name. The producer went on with the first column, and moved to the other in silence when it opened another stream. The Python client does that whenever a batch has other types.

**Cause:** Only the stream remembered what such a name meant. A new one knew the names of the producer's start, and took any other as it now was.

**Fix:** The acknowledgement of a batch that first uses a name gives the time whose column it means, and both clients hand those times to later streams. If that acknowledgement was lost, the batch comes again, and the time is that of the duplicate.

We first thought of a rule that needs no client: a name means the first column that had it after the producer's start. But migrations use names such as `wide` for a moment. A producer that later wrote a real `wide` would have reached the wrong column.

**Test:** `test_a_name_that_is_newer_than_a_producer_stays_with_the_column_that_it_first_wrote` and `test_a_newer_name_keeps_its_column_though_its_first_acknowledgement_was_lost` in `tests/subscriptions/test_reconnected_names.py`.

**Cost:** A batch with a new name waits for one confirmation of the catalog. Clients of plain Flight must pass `later_names` on themselves.
