# A query of only a type used a stale catalog

**Found by:** a model that tested transactions and changes of schema from outside.

**Showed as:** Just after another node had replaced an enum, a query with no relation used the old one, 18 times in 499.

**Cause:** Only a query that named a relation confirmed the catalog.

**Fix:** One that names anything does.

**Test:** `tests/queries/test_stale_types.py`, which must repeat the race.

**Cost:** Such a query takes a round trip between nodes.
