# A read on a healthy node ended when another node stopped

**Found by:** CI, in a test of rolling upgrades, [which was then made to avoid it](../680-why-did-a-different-test-fail-each-time.md).

**Showed as:** A query or a subscription got `UNAVAILABLE` if another node stopped while it sent its part of the answer, of a snapshot or of a large time. So a rolling upgrade could end a subscriber whose own node stayed up.

**Cause:** The reader's node did not know which of an owner's rows it had passed on, so it could not ask for the rest.

**Fix:** The rows of a range of key hashes come in one order from any owner. Each message now says how many rows it has of each range, and `node::read::parts` skips that many when it asks the next owner. Rows that have no such order, as partial aggregates, are held until their owner has sent them all, up to 1 MiB.

We weighed three other ways, and built none. To remember every row that was passed on takes memory or disk for the whole answer. To ask for small ranges one by one needs a new picture of the spine for each, so a long read would fail once its time was let go. To send only whole keys fails for a hot one.

**Still open.** The read still ends with `UNAVAILABLE`:

- if the stopped node had sent over 1 MiB of partial aggregates, of a lookup of over 64 keys, or of anything in a cluster that is still at its first version;
- after its first row, if its filter calls `random()`, or it is a filtered query in such a cluster;
- if the new owner no longer has the read's time, or has computed the view again with other hot keys.

**Test:** `tests/test_interrupted_reads.py`, which failed at dc1b34fc; the model in `crates/node/src/read/parts.rs`. The two tests in `tests/test_upgrades.py` no longer wait for their snapshots. `tests/known_bugs/test_interrupted_lookups.py` is expected to fail.

**Cost:** Two new variants of messages, from the second version on. Rows that are skipped cross the network twice. A subscriber with over 512 KiB from one owner no longer shares a pass with others. None of this was timed.
