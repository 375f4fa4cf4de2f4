# A temporary table was open to other sessions

**Found by:** a model that read the code of rights from outside.

**Showed as:** Another session read a temporary table with `signed_rows()`, and wrote to it with `DoPut`, under its schema's real name.

**Cause:** Only the search path kept sessions apart. `Catalog::relation`, which finds a name that is one text, had no such rule.

**Fix:** It finds nothing temporary. Flight has no sessions, so it has no use for any.

**Test:** `test_a_temporary_table_is_closed_to_other_sessions` in `tests/security/test_ways_past_rights.py`.

**Cost:** None.
