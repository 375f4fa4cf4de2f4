# A JSON column's default held a whole source up

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After `ADD doc json DEFAULT '"\u0000"'` upstream, the source retried for ever.

**Cause:** To take a digest of a column's row in the catalog, it converted the row to `jsonb`, and only then left out the default. `jsonb` has no NUL.

**Fix:** The default is left out first.

**Test:** `test_a_default_that_is_no_jsonb_does_not_hold_the_source_up` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** None known.
