# An ingest passed over its schema

**Showed as:** Rows for `staging.orders` went into `public.orders`.

**Cause:** The command's schema and catalog were never read.

**Fix:** Any but `public` and `deltrie` is refused.

**Test:** `tests/clients/test_ingest.py`, `test_rows_for_another_schema_or_catalog_are_refused`.
