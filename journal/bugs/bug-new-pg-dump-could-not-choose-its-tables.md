# pg_dump could not choose its tables

**Found by:** a model that tested the clients from outside.

**Showed as:** `--table` and `--exclude-table` got a syntax error.

**Cause:** The parser took no `OPERATOR(pg_catalog.=)` before `ANY`.

**Fix:** The dialect reads it, for comparisons with an array, from the cluster's second version on.

**Test:** `test_pg_dump_can_choose_its_tables` in `tests/clients/test_tools.py`.

**Cost:** None.
