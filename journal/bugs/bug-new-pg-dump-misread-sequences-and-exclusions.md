# pg_dump was misled about sequences and exclusions

**Found by:** the seeded tester of definitions.

**Showed as:** pg_dump's output did not restore if an identity column owned a second sequence, or a table owned a sequence that its domain used. It left out `EXCLUDE` constraints.

**Cause:** `pg_depend` called every sequence of an identity column its own, and the catalog took the oldest for that. A table, its domain and the sequence made a loop that pg_dump can't order. And pg_dump finds an exclusion only through its index.

**Fix:** An identity's sequence is the one that it draws from, and a dropped column takes all its sequences along. An ownership that would close such a loop is not listed. An exclusion is listed with an index, as a `UNIQUE` constraint is. The tester no longer excuses either.

**Test:** Three histories in `tests/schemas/test_definitions.py`, from "a table that owns its domain's sequence" on.

**Cost:** After pg_dump, the sequence of such a loop has no owner. So it is with PostgreSQL itself, where we ran the same statements. There pg_dump warns that it "could not resolve dependency loop", and puts `OWNED BY` before the table, where it fails.
