# When does the catalog prove a partition's birth?

## The problem

A partition costs no snapshot if one command made all its rows in `pg_attribute` ([840](840-what-is-read-while-a-source-stands-still.md)). But PostgreSQL does not log the number of a command, and replays every row with 0.
We made, filled and attached a table in one transaction, and crashed the server before the source looked. On 15 and on 18 the source said `running`, and lacked the row.

## The options

| | Why not |
| --- | --- |
| Distrust a `cmin` of 0 | A birth is mostly its transaction's first command, which has that number. |
| Take the later `cmin` in `pg_inherits` as a witness | Pages are replayed one by one, and an image of a whole page keeps the numbers. |
| Trust only what one connection saw appear | Every pause and every move of the source could cost a snapshot. |
| **Trust it if the server has replayed nothing since the last look** | Chosen |

None of the others was built.

## The choice

A root's shape has the later of the server's start and the last reset of its archiver's statistics. The postmaster outlives the crash of a backend, but the statistics don't. The shape has no such time on a standby, or while a transaction
that was prepared before it is open. A birth counts only between two shapes with the same time.

## The cost

A new partition costs a snapshot on a standby, and if the server restarted or its statistics were reset since the last look. The tests crash the whole server; a standby and the crash of one backend were reasoned about only.
