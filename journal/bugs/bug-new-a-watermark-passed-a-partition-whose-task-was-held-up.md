# A watermark passed a partition whose task was held up

**Found by:** two models that tested operators' tools and clients from outside.

**Showed as:** While one task of a Kafka source waited 5 s for its registry, the watermark passed that task's unread messages. A window closed for good with 2 rows of 102.

**Cause:** A lag of zero, some seconds after a time was seen, was taken as proof. But that was only the task's last report, which stood for 10 s.

**Fix:** Each task reports when the last survey began whose ends have all committed. A time counts once every task has such a survey from after it was seen. The allowance of 1.5 s is gone.

**Test:** `test_a_watermark_waits_for_a_partition_whose_registry_is_slow` in `tests/connectors/test_kafka_watermarks.py`.

**Cost:** One more number in each task's status. `lag_ms` can still be too low for up to 10 s.
