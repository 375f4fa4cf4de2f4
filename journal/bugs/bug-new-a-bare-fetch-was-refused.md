# A bare FETCH was refused

**Showed as:** `FETCH c` was a syntax error. PostgreSQL gives the cursor's next row.

**Cause:** The parser needs a direction and `FROM`.

**Fix:** It is read as `FETCH NEXT FROM c`. The other short forms, such as `FETCH 5 c`, are still refused.

**Test:** `tests/clients/test_postgres.py`, `test_a_bare_fetch_gives_the_next_row`.

**Cost:** None.
