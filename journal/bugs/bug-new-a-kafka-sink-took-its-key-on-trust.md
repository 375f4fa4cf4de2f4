# A Kafka sink took its key on trust

**Found by:** a model that tested the Kafka connectors from outside.

**Showed as:** With `upsert`, a correction that inserted the new row before it retracted the old one left consumers with no row. A retraction that came before its insertion left them a row that never existed. The sink said `running`.

**Cause:** Keys were compared only within one time.

**Fix:** `Catalog::is_unique_on` proves a key from primary keys, groupings and joins. Where it can't, `sink/census.rs` keeps a hash of each key and row, from a snapshot at the time that the sink resumes from. The outbox is filled through the same check, since that snapshot is gone once the hold has moved. We considered refusing every key that can't be proved, but tables without a primary key are common.

**Test:** `test_it_stops_at_a_time_that_its_key_cannot_express_and_can_pass_over_that` in `tests/connectors/test_kafka_sink.py`. `test_it_begins_to_check_its_key_once_that_is_no_primary_key`, and the test in `logical_plan/unique.rs`.

**Cost:** A key that isn't proved takes memory for each row on the sink's node, and a scan at each start. If that memory is lacking, the sink shows an error. Neither was measured.
