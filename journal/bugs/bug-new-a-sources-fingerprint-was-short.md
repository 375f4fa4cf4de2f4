# A source's fingerprint was short

**Showed as:** Nothing seen. A replaced log passed for the one that was read if the message at the last offset shared 28 bits of its digest, or the commit at the last place 31 bits of its time.

**Cause:** They shared one number with a distance and an epoch.

**Fix:** A position also keeps the whole digest, or the whole time, in [the record's second row](../821-how-wide-is-a-batchs-hash.md), and so do backups. One without it is compared as before, until the next message or commit.

**Test:** The tests in `kafka/source/place.rs` and `postgres/source/history.rs` of `crates/connectors`, with pairs that share the short fingerprint.

**Cost:** One more row is replaced with each position.
