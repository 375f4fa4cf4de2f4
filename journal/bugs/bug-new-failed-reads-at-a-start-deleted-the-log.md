# Reads that failed at a start had sound log files deleted

**Showed as:** three reads failed on each disk as a cluster started. Every node deleted its log, and all rows were lost for good.

**Cause:** a start passed over what it could not read. A segment then seemed to hold nothing, and such files are deleted.

**Fix:** a read of the log or of a snapshot that fails at a start ends it with an error, before either is changed.

**Test:** `crates/store/src/tests/cases.rs`, `reads_that_fail_at_a_start_stop_it_and_cost_no_file`.

**Cost:** a node that starts with a bad sector under the head of a record exits, and needs an empty folder. It used to mend itself.
