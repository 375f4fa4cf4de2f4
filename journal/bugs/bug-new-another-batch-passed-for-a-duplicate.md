# Another batch passed for a duplicate

**Showed as:** A batch with other rows under a used number was acknowledged as a duplicate, and lost: by chance once in two billion, and always if it differed only in a fraction of a microsecond or in a `date64`'s time of day.

**Cause:** Either of two hashes of 32 bits sufficed. One of them was taken after a cast that cut such values short.

**Fix:** [Each has 64 bits](../821-how-wide-is-a-batchs-hash.md), and a value that the cast would change is hashed as it came.

**Test:** `test_a_batch_that_shares_32_bits_of_its_hash_with_the_first_is_no_duplicate` and the next in `tests/writes/test_producers.py`.

**Cost:** A second row in the record for each batch.
