# A voter that could not read its log took it for empty

**Showed as:** every disk failed for three seconds, and the cluster then said that its disks were empty or damaged.

**Cause:** after a failed write a voter read its log again, and went on with an empty one if that failed too.

**Fix:** if the log can't be read, or is damaged or gone, the voter keeps what it has in memory. That is what a start would have
found had every write been synced. It is cold, and is written to a new file before it counts.

**Test:** `crates/consensus/tests/cluster/disks.rs`, `a_voter_that_can_neither_write_nor_read_its_log_for_a_while_does_not_forget_it`.
