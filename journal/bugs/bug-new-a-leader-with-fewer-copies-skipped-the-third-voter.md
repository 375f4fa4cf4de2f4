# A leader that was given fewer copies did not wait for the third voter

**Showed as:** Found by reading. Three machines keep three copies if only one of them has `--copies 2`. While that one led,
a commit could be in only two logs of a healthy cluster, so losing those two disks at that moment could undo it.

**Cause:** Whether to wait for every voter that keeps up depended on the leader's own flag alone.

**Fix:** It depends on the most that any voter asks for, as the size of a quorum does.

**Test:** `crates/consensus/src/answers.rs`,
`a_leader_that_allows_for_one_bad_disk_waits_for_the_third_voter_if_another_allows_for_two`
