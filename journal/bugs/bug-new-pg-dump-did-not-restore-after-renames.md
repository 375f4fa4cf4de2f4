# pg_dump did not restore into PostgreSQL after renames

**Showed as:** A dump's foreign keys named tables and columns that had been renamed, moved or dropped. Two tables could each have a key called `t_pkey`.
Domains, partial indexes and some defaults named an enum or a sequence without its schema, which a restore's empty `search_path` does not find.

**Cause:** Nothing here acts on those texts, so they were kept as they were written.

**Fix:** A rename writes the foreign keys again that it would otherwise change the meaning of. One whose target is gone is left out of `pg_constraint`. A key's name is
chosen among those of its schema. Types and sequences get their schemas when they are shown.

Binding a foreign key by id, as a view is bound, was weighed on paper. It would not serve the keys that are already stored, nor one that is created before its target.

That left the text of an `EXCLUDE` constraint and a domain's default, which [a later fix](bug-new-definitions-were-patched-as-text.md) took in.

**Test:** `tests/clients/test_tools.py`, `test_pg_dump_restores_into_postgres_after_renames_and_drops`.

**Cost:** A rename parses every foreign key in the catalog.
