# A batch that waited for `ALTER TYPE` lost its column's type

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A producer of integers ended with "the batch holds Utf8", if its batch waited while a `NUMERIC` column became `BIGINT`.

**Cause:** The batch had been converted for the old table, and was checked again in that stored form, in which a `NUMERIC` is a text and a `UUID` is bytes.

**Fix:** Such texts are marked as numbers, and a `UUID` is printed for a column of text.

**Test:** `test_so_is_one_whose_values_fit_both_types_of_a_column` in `tests/writes/test_producers_beside_migrations.py`.

**Cost:** None known.
