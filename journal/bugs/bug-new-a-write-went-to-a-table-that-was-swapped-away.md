# A write went to a table that was swapped away

**Found by:** a model that tested transactions from outside.

**Showed as:** A migration locked a table, copied it and swapped the two by renames. A write that had waited was acknowledged in the old one. A `LOCK TABLE` or an `UPDATE ... FROM` that had waited for an `ALTER` locked the retired version. An `INSERT` that had waited replaced a row after `SET (on_conflict = 'error')`.

**Cause:** Names were resolved before the wait and never again. A tick asked only whether the table's id still existed.

**Fix:** What a transaction has written or locked must have the same name and definition in the tick that commits it. A statement that has waited for a lock is planned and locked again, and a lone write is run again. A producer whose table has given its name to another must connect again.

Our first try made what `REPEATABLE READ` had only read a condition too. That refused reports which PostgreSQL allows, as a model that reviewed the change also showed. Reads now count only under `SERIALIZABLE`.

**Test:** The first five tests of `tests/schemas/test_concurrent_migrations.py`.

**Cost:** A transaction that has only inserted, or a `COPY`, gets 40001 if its table's definition changes at all meanwhile. PostgreSQL would make the change wait. Each request in a transaction now confirms the catalog with the voters, so that it sees a default or a `setval` that another node has just acknowledged. That is one more round trip for a plain `INSERT`. It was not measured, and the stale default was never reproduced.
