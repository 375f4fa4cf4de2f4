# A past time led to a table that was hidden then

**Found by:** a model that tested the core from outside.

**Showed as:** With `search_path = tenant, public`, after `tenant.t` was dropped, `t` at an earlier time read `public.t`. A subscriber resumed into that table.

**Cause:** A dropped relation's names were forgotten, so the search went on along the path.

**Fix:** One more log keeps the names of dropped relations that have namesakes in other schemas. A search for an earlier time ends at such a name, and is refused.

**Test:** `test_a_past_time_never_leads_to_a_table_that_a_dropped_one_hid_then` in `tests/subscriptions/test_resuming.py`.

**Cost:** It keeps 100 names. For a time before those, a name that is not in the path's first schema must be written with its own.
