# SET DEFAULT took a default that could not be bound

**Found by:** the random histories of `tests/random_ddl`.

**Showed as:** `ALTER COLUMN ... SET DEFAULT` of another type, or with a sequence that does not exist, gave only a warning. Writes that needed it failed, and no backup or dump could create the table.

**Cause:** A change in place is planned as a stored definition is, where a bad default must not stop the node.

**Fix:** Each new default is first bound as a new definition's is. `pg_get_serial_sequence` of a column without a sequence is refused there too.

**Test:** `test_a_change_that_no_statement_could_create_is_refused` in `tests/schemas/test_definitions.py`.

**Cost:** Such a statement now fails, as in PostgreSQL.
