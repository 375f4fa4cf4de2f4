# A commit stopped between its writes and its changes to the catalog

**Showed as:** A `COMMIT` that wrote to tables that stay, and also dropped or created something, met a crash or a conflict
after its writes. They stayed, nothing was dropped, and the rows of a new table `t` were in `uncommitted_N_t`. With no
failure at all, readers saw the writes a tick before the rest, and saw that table.

**Cause:** The writes went into one tick, and the change to the catalog into a later one.

**Fix:** The writes are attached to the change (`Node::alter_and_write`). When a tick opens with the change, the node that
asked seals them into it, or else strikes the change before it votes. Such a change is never made without a tick, as a
lone `DROP` can be. A new table is still staged a tick earlier, but empty, and no name leads to it. So one that a
failure has left can always be dropped (`gateway::staged`).

**Test:** `tests/schemas/test_drops.py`, `test_a_commit_that_cannot_drop_writes_nothing` and the three after it. The simulation, with
`SIMULATION_COMMITS`. `crates/control/src/simulation/capacity.rs`, `a_removal_with_an_attachment_is_never_made_without_a_tick`.

**Cost:** No tick overlaps the end of one that changes the catalog, and reads wait for it, so they now wait for such a
commit's writes too. If another's lock holds the writes back, the commit takes a lock of its own, and fails with 40001 if
it loses that. So it does if its node is evicted after staging. A staged table's entry has a new field in place of the old
one, so the protocol is 5. An `uncommitted_N_t` that an earlier release has left is an ordinary table.
