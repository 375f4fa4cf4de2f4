# A transaction's sequence lost its place

**Found by:** a model that tested transactions from outside.

**Showed as:** A sequence began again at 1 if the transaction that made it also altered it. A new one went on from one that was rolled back. A new `INCREMENT` was ignored until the commit, and then for one more value. A temporary table with a `SERIAL` could not be committed. After `RESTART IDENTITY`, an open `INSERT` committed a value that would be given again.

**Cause:** The transaction's copy was known by a provisional id and an epoch, and both moved. The catalog kept only the next value, and not whether one had been given.

**Fix:** A copy belongs to the statement that created or restarted its sequence. One that is only altered stays shared, and is drawn from by the new definition. A sequence records `is_called`. That no sequence has been restarted since it was drawn from is a condition of the commit.

**Test:** `test_a_transactions_own_sequence_keeps_its_place` in `tests/schemas/test_sequences.py`, and the three after it.

**Cost:** A sequence's entry has one more optional field. Each draw after an uncommitted change of step or bounds takes a tick, and is refused if the direction was reversed.
