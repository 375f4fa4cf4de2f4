# A duplicate key was seen before it was refused

**Found by:** a model that tested clients from outside.

**Showed as:** In a script, an `INSERT` of an existing key succeeded, and the next `SELECT` showed its row, if a prepared `INSERT` had been sent behind the script. The commit still failed.

**Cause:** The rows of a driver's batch share one lookup. That was put off whenever the next message bound an `INSERT`, though something else might run first.

**Fix:** Only an `Execute` puts it off, and it is made up for before any other statement (`gateway::postgres::pipeline`).

**Test:** `test_a_duplicate_key_is_found_before_a_query_though_an_insert_is_bound_behind_it` in `tests/clients/test_postgres.py`.

**Cost:** None.
