# A sink was told to subscribe again

**Found by:** a model that followed the changelog's steps with 7f0a0307.

**Showed as:** After an upgrade without `--upgrade`, a Kafka sink of a view retried for ever, and its error said "Subscribe again, with a snapshot". No statement does that for a sink. `ALTER SINK ... SET (replace = true)` was accepted, and changed nothing.

**Cause:** The sink passed on a hint that was written for subscribers.

**Fix:** Every error after which only a snapshot will do has one hint. A sink that can't start over replaces it with what its owner must run. See [800](../800-which-build-may-join.md#an-independent-check-by-a-model) for why it does not go on.

**Test:** `test_kafka_sinks_go_on_through_a_named_upgrade_and_a_views_says_what_to_do_after_another` in `tests/upgrades/test_upgrading.py`.

**Cost:** None.
