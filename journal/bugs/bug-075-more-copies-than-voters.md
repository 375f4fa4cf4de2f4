# More copies were promised than there were voters

**Showed as:** With `--copies 4`, three lost disks took the catalog and the commits with them.

**Cause:** Those are only on the voters, who were three of four machines, and never more than five.

**Fix:** Since c57a5c8 every machine votes, up to seven. More than seven copies are now refused.

**Test:** `crates/consensus/tests/cluster/formation.rs`,
`empty_seeds_are_refilled_by_the_only_voter_that_still_has_the_log`; `tests/operations/test_membership.py`,
`test_more_copies_than_there_can_be_voters_are_refused`

**Cost:** `--copies 8` and above are refused.
