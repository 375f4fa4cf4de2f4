# A full node can refuse an ordinary step of a view

**Showed as:** `test_a_cluster_whose_memory_is_full_outlives_failures_and_can_be_emptied` failed once, at 945503b. After a cold start
a view was emptied because it "needed 8 MiB for one step" on a node of 384 MiB. Reads of it were refused for about a second, and its
subscriber could not resume. No answer was wrong.

**Cause:** [The bound on steps](bug-new-a-view-of-huge-texts-passes-the-memory-limit.md) refuses one of over a 128th of the limit at 90%.
Why the node counted as that full is not known. Chunks that are yet to be read count as used, and are the first suspect.

**Fix:** None yet. We tried granting steps of up to a 16th of the limit below 98%. The test still failed so, twice in 30 runs, and
another's nodes reached 502 of 512 MiB, so that was undone. The bound stays, since without it a node passed its limit twice over.
A step could wait for memory that is about to be freed, instead of failing.

**Test:** That one, in `tests/test_faults_processes.py`. It is an expected failure when it meets these refusals, and fails for anything else.
