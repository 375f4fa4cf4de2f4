# pg_dump was told too little of columns

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** A table with a generated column that Deltrie can't compute came back with no rows. A `DEFAULT NULL` over a domain's default, and an interval's precision, were lost.

**Cause:** `pg_attribute` called that column generated, so its values were left out. Every `DEFAULT NULL` was taken for none, and `format_type` had no case for intervals.

**Fix:** Such a column is listed as a plain one. The other two are listed.

**Test:** `test_pg_dump_keeps_a_columns_default_and_precision` and its neighbour in `tests/clients/test_carried_values.py`.

**Cost:** That column comes back without its expression.
