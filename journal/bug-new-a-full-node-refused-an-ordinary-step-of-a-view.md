# A full node refused an ordinary step of a view

**Showed as:** `test_a_cluster_whose_memory_is_full_outlives_failures_and_can_be_emptied` failed once, at 945503b. After a cold start
a view was emptied because it "needed 8 MiB for one step" on a node of 384 MiB, and its subscriber could not resume.

**Cause:** [The bound on steps](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md) refused one of over a 128th of the limit at 90%.
Loading shards alone may take a node to 88%, and its views are built after that.

**Fix:** A step of up to a 16th of the limit is granted while all steps together fit below 98%.

**Test:** `crates/node/src/memory.rs`, `a_node_that_is_full_of_shards_grants_ordinary_steps_while_they_fit_together`.

**Cost:** A full node may come closer to its limit.
