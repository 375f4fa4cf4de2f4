# A source's `money` was text

**Showed as:** `fee > '50'` held for $9, and `ORDER BY` of a `timetz` went by its spelling.

**Cause:** Text was the fallback for every type without a twin, and sorts took stored types.

**Fix:** They are stored types, which sorts refuse. See [842](../842-what-type-has-a-column-that-we-cannot-compute-with.md).

**Test:** `tests/connectors/test_postgres_source_types.py`

**Cost:** A saved source keeps its text columns until it is created again. No query or view can compare them. See [906](../906-what-becomes-of-a-saved-sources-text-columns.md).
