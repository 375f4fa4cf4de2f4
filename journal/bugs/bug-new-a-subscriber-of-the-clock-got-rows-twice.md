# A subscriber of a view of the clock got rows twice

**Found by:** a model that read the core for what an owner's failure could break. The errors were a suspicion from the same reading.

**Showed as:** Many rows fell due in one tick, and a node was killed while a subscriber was being sent them. The subscription went on with no error, and had 1,827 of 20,000 rows twice. Sinks read in the same way.

**Cause:** An answer went on from the next owner by skipping as many rows as had been delivered. But an owner that keeps up with a `now()` view has one change at the tick, and one that catches up has a change in each millisecond in which a row falls due. Only the subscriber's node moved those to the next tick, after the skipping.

Such a view could also have an error between two ticks, and at neither. That would end a subscriber or a sink, depending on whether the owner had lagged.

**Fix:** Owners read a view of the clock, and its errors, only at ticks (`Reader::at_ticks`), so all have the same changes. The subscriber's node no longer knows of the clock. Besides, an answer goes on only if the skipped rows end with the very row that was last delivered. [The journal](../1201-when-do-several-owners-parts-add-up.md) has the other options.

**Test:** `tests/subscriptions/test_owners_that_differ.py`, `an_answer_goes_on_only_from_an_owner_…` in `crates/node/src/read/parts.rs`, and the changes that `crates/dataflow/tests/recomputation` checks.

**Cost:** A fetch of such a view carries its ticks, and a step of a scan hashes one row of each piece. Neither was timed.
