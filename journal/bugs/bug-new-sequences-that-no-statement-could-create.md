# Sequences came into states that no statement could create

**Found by:** a model that tested backups from outside.

**Showed as:** No backup restored after a table with a `SERIAL` had moved to a newer schema, or after new bounds had left a sequence's mark outside. After `OWNED BY NONE`, the restored column had a new sequence, and gave its ids again.

**Cause:** Objects were listed by id, so the sequence came before its schema. `CREATE SEQUENCE` checked what `ALTER SEQUENCE` did not. A table without an owned sequence was printed as written, with `SERIAL`.

**Fix:** One list gives the order, with schemas first (`Catalog::listed`). `CREATE SEQUENCE ... RESTART` takes any mark. A table that names a sequence is always printed from its form. As in PostgreSQL, an identity's sequence can't be given away, and a bound can't pass the next value.

**Test:** `test_a_restart_and_every_copy_keep_the_meaning_of` in `tests/schemas/test_definitions.py`, with its first three histories, and `test_a_change_that_no_statement_could_create_is_refused`.

**Cost:** Those two changes are now refused. An identity that has already lost its sequence is printed with `OWNS NO SEQUENCE`.
