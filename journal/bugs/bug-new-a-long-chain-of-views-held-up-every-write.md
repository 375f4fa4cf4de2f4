# A long chain of views held up every write

**Showed as:** Three nodes of a debug build, on a busy machine. Under 3,000 materialized views that each read the one before, a one-row
`INSERT` took 10 s or ended in doubt, and after a restart the last view took 56 s to read. With 22 views of 50 nested `max` each, the
deepest still trailed two minutes after two rows. No node was evicted, and `DROP` still worked.

**Cause:** A tick goes through the levels of arrangements one by one, and looks at every view in each. Up to 10,000 levels were allowed.

**Fix:** A `CREATE` that would lie more than 1,000 levels above the tables is refused with 54000. What is already saved is not held to that.

**Test:** `crates/sql/tests/sql/limits.rs`, `a_chain_of_over_a_thousand_levels_is_refused_but_one_that_was_saved_still_loads`.

**Cost:** A dump of a deeper catalog can't be restored in full. At the limit the same cluster took 1 s for an `INSERT` under a simple chain. Under
nested `max` and steady writes, the deepest view took up to 10 s to read, and equalled a computation from scratch, also after a restart.
