# A batch for a new table was acknowledged as a duplicate, and dropped

**Showed as:** After `DROP TABLE` and `CREATE TABLE`, the same batch was acknowledged, and the new table stayed empty (cases 08c,
40e).

**Cause:** A batch's hash had its table's name in it.

**Fix:** The hash has the table's id. See [173](../173-when-is-a-producer-forgotten.md).

**Test:** `tests/writes/test_producers.py`, `test_a_batch_of_a_dropped_table_is_no_duplicate_in_a_new_one_of_that_name`.

**Cost:** Such a batch is refused, with the number that is expected. `DROP PRODUCER` starts a producer again from 1.
