# A read on a healthy node ended when another node stopped

**Found by:** CI, in a test of rolling upgrades, [which was then made to avoid it](../680-why-did-a-different-test-fail-each-time.md).

**Showed as:** A query or a subscription got `UNAVAILABLE` if another node stopped while it sent its part of the answer, of a snapshot or of a large time. So a rolling upgrade could end a subscriber whose own node stayed up.

**Cause:** The reader's node did not know which of an owner's rows it had passed on, so it could not ask for the rest.

**Fix:** The rows of a range of key hashes come in one order from any owner. Each message now says how many rows it has of each range, and `node::read::parts` skips that many when it asks the next owner. Rows that have no such order, as partial aggregates, are held until their owner has sent them all, up to 1 MiB.

We weighed three other ways, and built none. To remember every row that was passed on takes memory or disk for the whole answer. To ask for small ranges one by one needs a new picture of the spine for each, so a long read would fail once its time was let go. To send only whole keys fails for a hot one.

That left lookups of over 64 keys, and large groups. Two more rules mend those:

- A lookup of which an owner sends over 1 MiB drops that, and asks for the same rows in order. Each range then gets only its own keys. Small lookups are read as before.
- A query that has given no row, and a write that is working out its rows, start over at the same time, up to twice (`Error::is_interruption`). Groups come before a query's first row, so this covers them, in either version.

We had also listed a filter that calls `random()`. That was wrong: the reader's own node evaluates it, so such a read goes on.

**Still open.** A read that has given a row still ends with `UNAVAILABLE`:

- if the stopped node had sent over 1 MiB of partial aggregates, as for the second half of a `UNION ALL`;
- in a cluster that is still at its first version, if that node had sent over 1 MiB or the query has a filter, since that version's messages have no counts;
- if the new owner no longer has the read's time, or has computed the view again with other hot keys.

**Test:** `tests/subscriptions/test_interrupted_reads.py`, which failed at dc1b34fc; the model in `crates/node/src/read/parts.rs`. The two tests in `tests/upgrades/test_upgrades.py` no longer wait for their snapshots. Its tests of many keys and of groups failed at 2bf9115e.
`tests/known_bugs/test_interrupted_groups.py` is expected to fail.

**Cost:** Two new variants of messages, from the second version on. Rows that are skipped cross the network twice. A subscriber with over 512 KiB from one owner no longer shares a pass with others. A large lookup sends its first 1 MiB from each owner twice, and a statement that starts over skips the values that it had drawn from sequences. None of this was timed.
