# How is a table's hot key saved?

## The problem

[Spells](020-where-does-a-hot-keys-row-live.md) were first built for derived arrangements, which are never saved: if every
worker forgets them, the arrangement is rebuilt and they are found again. A table `WITH (key = 'depot_id')` has the same
skew, and its rows are logged, copied, snapshotted and loaded *by place*.

## The options

Only the last was built.

| | Why not |
| --- | --- |
| Spread in memory, save at the key's home | Three disks take 30% of the log, and recovery loads 30% of the table on one worker. |
| Shard every table by the whole row, and make `key` an index | Twice the memory for every table, hot or not. |
| Keep spells in the coordinator's record | The coordinator would have to learn of keys, and of when their history may be forgotten. |
| **Save the pieces at their own places, and the spells as rows** | |

A table has up to three saved spines: its rows at home, its pieces, and a record of its spells. Each has an id of its own,
so the log, the copies, snapshots and the scrub did not change at all, and older folders are read as before. A spell is a
row that is inserted when it starts and retracted when it ends. It commits in the tick that moves the rows, on as many
copies. Each generation reads the spells from that record, and not from memory, so a cold start takes the same path as
every failover.

## What we had to get right

- **When to decide.** Workers agree on hot keys through a tick's first exchange, but a table's input has been placed by
  then. All reviews now take effect one tick later.
- **Forgetting.** The record forgets a spell when its own history is merged. A worker with older history could then answer
  a lookup of the past from the key's home, where the rows were not. So a rebuild raises a table's `since`, on every worker,
  to the latest that any has.
- **A table can't trail**, so its moves happen within a tick. Each worker gives up one key at a time, as soon as it is a
  64th of a worker's share, which bounds them. A key that grew while the cluster had one worker moves in one long tick.
- **A table can't fail alone.** Reading a row whose count has overflowed is an error. Moving one would have ended the
  generation, and the next, for as long as the key was hot. Moves carry such a count as several updates.
- **A `PRIMARY KEY`** has one row, so there is nothing to spread, but all its writes went to its owner. A sender now keeps
  only each key's last write, if more than one in 32 of a batch repeat.

[The figures](660-what-did-hot-keys-cost-an-earlier-engine.md) include the hot mix with `--keyed-by-depot`.
