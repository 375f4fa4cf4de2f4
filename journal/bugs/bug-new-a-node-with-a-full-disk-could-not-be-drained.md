# A node with a full disk could not be drained

**Showed as:** Another program filled one disk of four, so all inserts were refused. A drain of that node had not moved a shard after 45 s.

**Cause:** New replicas are filled from the owner's snapshots, and the owner had no room to write any.

**Fix:** New replicas are then [filled from the owner's memory](bug-new-a-drain-waits-for-a-node-that-cannot-save-an-only-copy.md).

`drain` used to return as soon as a node that was down or left out had been forgotten, though its disk might have the only other copy of a shard. It now
waits until no shard is short of copies, or, with too few machines for that, until every copy that can be made is whole. `/status` has
`shards_being_copied` for this.

**Test:** `tests/memory/test_limits.py`, `test_a_node_can_be_drained_after_another_program_has_filled_its_disk`; `crates/deltrie/src/drain.rs`;
`tests/operations/test_resizing.py`, `test_a_node_whose_renames_fail_can_be_drained` and the next.

**Cost:** The drain of a dead node lasts as long as the repair.
