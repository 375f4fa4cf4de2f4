# A PostgreSQL sink could not apply some updates

**Found by:** a model that tested the PostgreSQL connectors from outside.

**Showed as:** With `char(4)` or `numeric(12, 2)`, each update made it fill the whole table again. With 600 columns, or when two rows swapped a `UNIQUE` value, it failed for good. With row security it never began.

**Cause:** The temporary table had the old and the new row side by side, without the types' modifiers. PostgreSQL checks `UNIQUE` row by row. `CREATE SINK` did not try the `COPY`.

**Fix:** Old and new rows are rows of their own, with the table's very types. After a clash the rows are deleted and inserted again, unless a foreign key would act on that. Our first try asked about foreign keys only on connecting, and its test lost a child row. `CREATE SINK` tries the `COPY`, and refuses columns that round.

**Test:** `test_columns_with_lengths_and_scales_are_updated_in_place` in `tests/connectors/test_postgres_sink.py`. Its neighbours have the rest.

**Cost:** A savepoint and one more statement for each time. That was not measured.
