# A dump showed what the upstream never had

**Found by:** a model that wrote none of the engine, while it added migrations to the audit.

**Showed as:** While a source copied one table and went on with the others, `deltrie dump` succeeded. It had that table at an older commit than the rest.
Loaded elsewhere they are ordinary tables, so a view of both gave an answer that was never true. `pg_dump`, and any `REPEATABLE READ` transaction, could read them so too.

**Cause:** Tables that are out of step were refused only to one statement. A dump reads each table by a statement of its own.

**Fix:** The rule now holds for all that is read at one time. A transaction is refused the second of two such tables, and a dump is refused when it lists the producers.

It covers only a table that is behind the rest of its source. A source that stands still as a whole is at one commit, and may be paused for days, so it can still be dumped beside other tables.

**Test:** `test_no_dump_or_transaction_has_a_table_that_is_behind_beside_the_others` in `tests/connectors/test_postgres_source_migrations.py`.

**Cost:** No dump can be taken during a long migration. A backup can, since its restore keeps the table behind.
