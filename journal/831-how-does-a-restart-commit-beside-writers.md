# How does a RESTART commit beside writers?

**Problem.** A transaction's `RESTART` is made at its commit, which fails if others have drawn past the new start. An insert draws before it meets a lock, so the usual `LOCK TABLE`, `max(id)` and
`RESTART` failed beside writers. An exemption for transactions that had locked the sequence's tables let it commit, and let a value come twice if it was drawn for anything else.

| Option | |
| --- | --- |
| Only delete the exemption | Right, but the usual migration fails whenever a writer arrives during it. |
| Lock the sequence as a table is locked | Each draw would need a tick, or a lock would have to recall every node's block. |
| Draws wait for any open `RESTART`, as in PostgreSQL | A transaction without a lock has no lease, so a client that hangs would stop all inserts for good. |
| **Draws wait for a `RESTART` under a lock** | Chosen. The lock already stops those tables' writers, and ends within 20 s. |

The statement voids all blocks, as it did, and in the same change marks the sequence as awaited. A node that then asks for a block waits until the mark is gone or the tables are free.

**Safety does not rest on the wait.** The commit's guard holds always, so a draw that stops waiting, for any reason, only makes the commit fail. That is why the mark needs no owner and no recovery: a
transaction withdraws it as it ends, and after a node's failure the next draw clears it.

Draws between the statement's first look at the catalog and its mark count as earlier than the statement. Otherwise a writer that took a block in that moment would fail the commit.

**Cost.** A draw for something else waits too, for up to 20 s, and `lock_timeout` does not end that wait, though `statement_timeout` does. A deadlock through it is ended by the lease.
`test_a_restart_after_the_last_id_commits_beside_writers` commits 15 such migrations of 15 beside four writers. We timed nothing.

**An independent check, by a model.** The node of a locked `RESTART` was killed three times and paused three times, before and about its commit, beside three writers. None of their 645 inserts failed, and no value came twice. They went on within 0.2 s of a kill and 2.7 s of a pause. `tests/random_schedules.py` draws such restarts, and `SET DEFAULT` on a table without a key: 700 new schedules were right. The test that demanded the exemption was replaced by stricter ones, which also require that no value comes twice.
