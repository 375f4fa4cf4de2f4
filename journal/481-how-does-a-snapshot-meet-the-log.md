# How does a snapshot meet the log, and what does the log not say?

**The problem.** A first bridge kept ten views equal to PostgreSQL at a median lag of 72 ms, until one `ADD COLUMN` killed it in silence. PostgreSQL's log has rows and commits.
It has no DDL, and nothing that says whether it is the log that we read yesterday.

## The snapshot

Only a slot's creation gives a snapshot that matches a place in the log, and the snapshot ends with its connection.

| Option | |
| --- | --- |
| Drop the slot and create it again, at each attempt | A holder that was paused between its check and its drop destroys the slot of a successor that has finished. |
| A slot for each attempt, named by time | Safe, but slots leak, and each keeps the upstream's log. |
| Copy in chunks between watermarks in the log | Resumes part way, but writes to the upstream, and needs a key. |
| **One lasting slot, created first, and a temporary one for each snapshot** | Nothing is ever dropped. The lasting slot is simply started at the temporary one's place. |

It costs a second slot for a while, and **a failed snapshot starts from nothing**. The rows are a [staged write](530-how-does-a-write-larger-than-memory-take-effect-at-one-time.md), so the
rollback was there already. Truncating first made the same code a *reload*, which replaces the rows under running views at one time. That became the answer to every case below that the log can't settle.

`TRUNCATE` and rewrites are not safe under old snapshots: the table looks empty. After taking its locks the snapshot therefore checks that each table still has the file that it had.

## What the log does not say

| Upstream | In the log | What shows it |
| --- | --- | --- |
| `ADD COLUMN ... DEFAULT 7` | The column, at the table's next change. No value for older rows. | `attmissingval` |
| `ADD COLUMN ... DEFAULT random()`, `ALTER ... TYPE int USING n + 1` | Nothing, or the same layout again | A new file, together with a changed row of `pg_attribute` |
| Dropping a column and adding one of the same name and type | The same layout again | The column's number |
| Leaving the publication and coming back | Nothing | The id of its row in `pg_publication_rel` |
| `TRUNCATE` of one partition under a published root | Nothing | The partitions' files |
| A renamed label | Nothing | `pg_enum` |

An event trigger would show all this in order, but needs a superuser and leaves objects in the user's database. So the source keeps each table's shape, and compares it before it writes a newer position
([482](482-how-fast-can-a-source-follow-postgresql.md)), and every second while idle. The query reads only the catalog's own tables. `pg_publication_tables` opens the user's, and so would hold the whole stream up behind one open `ALTER`.

Enums were first text. `max` and `ORDER BY` then gave other answers than upstream, with no error, so they are enums now. The price: a new label is refused while a materialized view sorts by
the enum ([471](471-what-does-a-new-label-cost.md)), and that stops the table.

## Large values

An update leaves out the large values that it has not changed. Asking for `REPLICA IDENTITY FULL` would double the log of every such table. The source fills them from the
row's last version instead, with one scan by keys for each write. That write must wait for the one before it, so such tables get one write a tick.

## A restored upstream

The system identifier and the timeline catch another server, and a restore from an archive. A copy of the disk that is put back has neither changed. If its log has since grown past our position, no
comparison of places shows anything, and we would skip its new commits. But its slot has gone back. So does any slot after a crash, since confirmations are not synced.
The source therefore always starts at the slot, reads up to its position, and requires the last commit there to be the one in its fingerprint: the distance back, and 31 bits of the commit's time.
There is no fingerprint before the first transaction after a snapshot or a restore, or after 4 GiB of log with none.

## What failed

- **A staged transaction of 320 MB never arrived** on a node of 300 MB. Memory was full for 0.2 s, one part was refused, all were rolled back, and it began again. A refused part now waits. That node then
  stayed full for good, being under the least that a node needs. With 512 MiB, a transaction of 640 MB arrives.
- **A deleted row stayed,** in a table with no key and a `regclass` column. The snapshot printed `public.t` and the log `t`, as their connections had different search paths.
- **A promotion looked like a restore.** From PostgreSQL 16 on, a standby's stream goes on through its promotion, so the position passed the end of the timeline that we had noted. A standby's timeline is no longer noted.
- The first test of a snapshot under faults had no way to be sure that the snapshot was still running. A quota in the nodes' firewalls now stops it in its second table, until the fault has begun.
