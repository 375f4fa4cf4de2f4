# Where does a source keep its place, and who runs it?

**The problem.** A source must apply each upstream change once, through the loss of the node that runs it, and through a node that was only
paused and comes back believing that it still does. These choices were made by argument, and checked by `tests/faults/test_faults_sources.py`.
Only the chosen options were built.

## The position

| Option | |
| --- | --- |
| In the catalog | A change to the catalog for every write, and a tick carries only one. |
| A new internal table, with any bytes as a position | A second record to save, read, back up and trim. |
| **A row of the producers' record, with the position as its number** | Claims, fencing, ordering, backups and restores come with it. |

The price is that a position is 64 bits. A place in PostgreSQL's log is, and so is a Kafka offset if each partition has its own row. The row's hash was
free, and holds a fingerprint ([481](481-how-does-a-snapshot-meet-the-log.md)). Positions skip, so the trimming of idle producers, which counts back from the last number, must leave them
alone. Each write retracts the rows that are known to have committed instead.

## Who runs a task

The design had the coordinator assign tasks. That needs messages, and state in the ledger, and still can't stop a paused node from going on. Since
the claim fences anyway, each member ranks the members by a hash, and takes what falls to it. A task moves as soon as the new generation is known.

**What the claim does not fence** is the catalog, and the upstream. A holder that wakes from a pause finds the slot ahead of its position, which is just what a lost
stretch of log looks like, and would stop the source for good. So it confirms its claim before it records any failure.

A paused or cut-off holder also keeps its connection, and PostgreSQL would keep the slot for it for a minute. The new holder ends that connection, after it has the claim.

## A stopped table

A table that can't follow its upstream could have kept its last rows. A join with the others would then be of no moment upstream, in silence. So the catalog marks it, before any later position
is written, and the check that every read makes of a relation's lifetime also looks for the mark. The same mark covers a table that waits for its snapshot.

## Secrets

Sealing them in the catalog would need a key that every node has and that never changes, and credentials are replaced. They are stored as users' verifiers are, and sealed only in backups. Errors are
scrubbed in one place, since libraries quote what they were given. The statements are parsed by hand for the same reason.
