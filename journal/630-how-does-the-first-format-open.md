# How do folders of the first format open?

A folder of format 1 needed the old program for a dump, and its users and producers' numbers were carried over by hand.

| Option | Verdict |
| --- | --- |
| A node upgrades its folder in place | Not built. The Raft log, the ledger, the snapshots and the chunks' header all differ, so recovery would have two of everything, and a failure would spoil the only copy. |
| A command writes a dump | Not built. A dump holds no users. |
| **A command writes a backup** | Chosen. A backup's pieces are chunks, and an old chunk becomes a new one by two bytes in its header. The restore already resumes, reads back, and brings users and numbers. |

## What had committed

The greatest Raft log is replayed to its end, as the old release's restart did. Its ledger says where each generation ended, which rules out the ticks that were logged and never committed.
Each verified file then offers its holdings to the `cover` that nodes use, so damage in one folder is made up from another with no new logic.

A log that is cut short looks like one that a crash tore. So the command wants every member's folder, and a majority of whole logs. It also refuses tables that are more than two ticks ahead of the ledger, since
only two could be open. A lone node whose log lost its last one or two commits still can't be told from one that crashed.

Format 1 let in values that are now refused, such as a NUL in text. A restore would stop at those, with no old cluster in which to correct them. So the migration checks each row, and leaves one out only on request.

## How it was checked

The old sample has one node, no snapshot and no user. So we built the first release again, and killed four of its nodes under a producer's load, one before the others (`tests/samples/first_cluster.py`). The expected answers are
those of that release, restarted on copies of the folders. One such cluster was compared, and we did not confirm that it holds an uncommitted tick. No large migration was timed.

## What we guessed wrong

- That the first fields of a record's head could be decoded alone. The chunks' checksums follow the head, so every segment seemed damaged. The tests of refusals passed all the same, and only those of success showed it.
- That churning until every shard had a snapshot would give a small sample. It unpacked to 289 MB. Dropping the table and waiting gives 65.
