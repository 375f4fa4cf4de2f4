# pg_dump was not told what definitions depend on

**Found by:** a model that tested backups from outside, and the random histories of `tests/random_ddl`.

**Showed as:** A pg_dump did not restore if a view grouped by a primary key, or a default named its sequence in a cast. A view of the first edition came back with other rows.

**Cause:** `pg_depend` lacked the view's need of the key, and found sequences by a regular expression. pg_dump can't write `EDITION`.

**Fix:** Both dependencies come from the binder. A relation that would mean something else in the current edition shows the option `edition`, which pg_dump keeps.

**Test:** `test_a_restart_and_every_copy_keep_the_meaning_of` in `tests/schemas/test_definitions.py`, and `test_pg_dump_keeps_the_meaning_of_the_first_edition`.

**Cost:** PostgreSQL refuses that option, as it does our others.
