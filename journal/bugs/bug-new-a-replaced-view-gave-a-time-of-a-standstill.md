# A replaced view gave a time of a standstill

**Found by:** a model that checked another fix.

**Showed as:** A subscriber got a false row when its view was replaced, during a reload, by one that joins the source's table.

**Cause:** The time of the switch was checked only against what the old version reads.

**Fix:** The switch waits for the first tick at which the new version is in step.

**Test:** `test_a_view_that_is_replaced_meanwhile_by_one_that_reads_more_gives_its_subscriber_no_such_time` in `tests/connectors/test_postgres_source_standstills.py`
