# A sink resumed by the word of a deposed leader

**Found by:** a model that tested the Kafka connectors from outside.

**Showed as:** With one broker cut off from the controller, 5 of 12 sinks committed changes a second time.

**Cause:** That broker went on serving its old copy of the progress topic, and the sink believed it even over the position that the cluster had kept.

**Fix:** A time before the cluster's position is never resumed from. And a writer commits for the first time only if its first progress message got the very offset up to which it had read, which only the true leader can give. We did not use a probe that is then aborted, because one of the brokers that we test with loses messages after an abort. A failed delivery now also fails the commit, whatever the library does.

**Test:** `test_it_repeats_nothing_by_the_word_of_a_deposed_leader_and_its_progress_has_the_datas_copies` in `tests/connectors/test_kafka_sink.py`.

**Cost:** The library reports every delivery, and not only failures. That was not measured.
