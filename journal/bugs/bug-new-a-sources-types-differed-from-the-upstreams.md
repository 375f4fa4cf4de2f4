# A source's types differed from the upstream's

**Found by:** a model that tested the PostgreSQL connectors from outside, and a model that used Deltrie beside PostgreSQL.

**Showed as:** An enum kept its old order through a reload. The enums `a.s` and `a_s` became one. A domain over `citext` or over a domain, and a `bpchar` with no length, arrived as text, and compared as text. Two `citext` keys that differ upstream became one row.

**Cause:** `add_enums` only added labels. The query of shapes went down one level of a type. Rows are written by key, and `citext` folds case by the upstream's locale there and by Unicode here.

**Fix:** The query follows a type to its end. An enum in another order is made again if nothing uses it, and otherwise stops its tables. A new `citext` key is looked up first, and a clash stops the table. Making such a key text would have kept both rows, but every search for an address would then be wrong.

**Test:** From `test_an_enum_in_another_order_stops_its_table_until_that_is_made_again` to `test_citext_keys_that_differ_only_upstream_stop_their_table`, in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** Inserts into a table with a `citext` key hold the source to one write a tick. Tables that exist keep their text columns until they are made again.
