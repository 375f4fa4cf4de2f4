# A retraction missed its row after a change of units

**Found by:** the journal, which admitted it. A model showed it from outside.

**Showed as:** A producer inserted a row, `ALTER ... USING weight * 1000` changed it, and the same stream retracted it. That was acknowledged. `SELECT *` kept the row, and `count(*)` was 0.

**Cause:** Retractions match by value, and nothing told the stream that its values were no longer the table's.

**Fix:** The log of a table's names also has the columns that `USING` gave other values. A producer that began earlier, or a batch that waited meanwhile, is refused a retraction that must
match one. A `USING` that only casts the column to its new type does not count, since tools write that always.
A model that attacked the fix showed that some casts change values too. So a cast to any other type counts, as do a change of zone, one from `JSONB`, and one from a fraction to an integer.
To apply the expression to the retraction would be a guess: the producer may have changed its units too.

**Test:** `tests/writes/test_streams_across_changes.py`.

**Cost:** one optional field in a column's entry, and one in the log. A producer that is opened anew, or a statement, is still believed.

**Still open:** a column that is dropped, and replaced by another of its name with other values. `tests/known_bugs/test_hidden_rows_and_retractions.py` is expected to fail.
