# A load could not be run again if its table had DEFAULT now()

**Showed as:** The second run was refused ([193](../193-what-did-independent-searches-find.md)).

**Cause:** Each run filled in another time, so the same lines looked like other rows.

**Fix:** Every run fills in the time of the first.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_load_can_be_run_again_though_its_table_has_a_default_of_now`.
