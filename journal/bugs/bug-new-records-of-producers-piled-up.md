# Records of producers piled up for ever

**Showed as:** Each producer that had sent over a thousand batches kept 11.9 kB, so clients that make up a name for each run
filled memory.

**Cause:** Nothing trimmed or removed a record.

**Fix:** `DROP PRODUCER` removes one. After a week with no batch, a record keeps only its last. See
[173](../173-when-is-a-producer-forgotten.md) and [246](../246-how-small-can-an-idle-producers-record-be.md).

**Test:** `tests/writes/test_producers.py`, `test_an_idle_producer_s_record_shrinks_to_its_last_batch_and_nothing_is_applied_twice` and
`test_a_dropped_producer_loses_its_stream_and_starts_again_from_one`.

**Cost:** After that week an earlier batch is refused, and not answered as a duplicate.
