# How small can an idle producer's record be?

**The problem.** [173](173-when-is-a-producer-forgotten.md) left an idle producer with 11.9 kB for ever, against 46 bytes for one
batch. Clients that make up a name for each run pile those up in memory.

**Options.** None was measured.

- Pack the 1,024 batches into one row. Their hashes alone are 8.2 kB.
- Shorten the hashes too. A reused number could then be acknowledged as a duplicate, and its rows dropped.
- Keep only the last batch, after a long time. An earlier one is then refused, and the error names the next number.

**The choice** is the last, after a week, since its worst outcome is a refusal. The cost: a producer that returns after a week with
batches in doubt must ask for its last number, and can't just send them all again.

The node that owns a record trims it under a claim, as `DROP PRODUCER` does, so no stream retracts the same rows. That claim ends
older streams with `UNAVAILABLE`, which clients retry. Age is reckoned from a tick an hour earlier by the steady clock, so a jump of
the clocks can't trim a producer that has just failed.
