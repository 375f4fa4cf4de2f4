# The status took a process on an empty disk for the member that it replaced

**Showed as:** Just after a node restarted on an empty folder, `deltrie status` could say ready, all up and no shards
short of copies. That is the signal to take the next machine, and with two copies doing so lost data.

**Cause:** Any process that answered at a member's address counted as the member. Readiness and the counts of shards
were also read at different moments, so they could be of different generations.

**Fix:** A node answers with its incarnation. If that is not the one in the generation, the member is down and its
shards are short of copies. The whole status comes from one outlook.

**Test:** `tests/operations/test_membership.py`, `test_a_process_that_has_yet_to_join_is_not_up_and_its_copies_do_not_count`

**Cost:** The answer to `node.status` has one more field.
