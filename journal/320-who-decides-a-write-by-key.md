# Who decides a write by key?

## The problem

At c356bd0 a second `INSERT` of a primary key replaced the first row, and said `INSERT 0 1`. The only way to read and then write was a
lock on the table, which took three ticks. `UPDATE` by key ran at 0.013 of PostgreSQL, so checking inserts that way was out of the question.
Each statement in a transaction also went through all its earlier writes, and 2,000 updates took 14 s.

## The choice

The owner of the key decides, within the tick: plain upserts first, then edits, then inserts. A model of that cost had run at 0.8 of
PostgreSQL with 64 clients, and 3.0 with 256. The other options below were weighed, and not built.

| Question | Chosen | Instead of |
| --- | --- | --- |
| How does an insert with keys on several owners fail as a whole? | Owners apply it in hope. One more exchange spreads the refusals, and an owner that was wrong resolves again. | Locking its keys, which takes two ticks and a read, and for a large `COPY` the table |
| How do outcomes get back? | In that exchange, so a node can't vote without them, and a discarded tick needs no new rule. | A request between nodes, with its own broken links and timeouts |
| How do such writes travel? | As batches of their own | More columns on every upsert, which producers would pay for |
| What may an owner evaluate? | Only expressions that cost about their size, on rows of up to 32 KiB. The rest locks its key, and runs as a plan. | Any expression, with a view's allowance. A write can't leave its tick and catch up later. |
| Where do locks on keys live? | On every node, like those on tables | At the owner, which saves a tick. But a producer's batch must be held back before it is sealed. |
| Does an `INSERT` in a transaction lock its key? | No. It looks the key up, and the commit checks again. | A tick for each statement, with PostgreSQL's wait for the other inserter |

## Measured

`python -m benchmarks.writes` on one node with four cores, medians of three. Other work kept the machine's load between 70 and 380, and
rates differed by half between runs. CPU times are steadier, but inflated too.

| Rows a second, and CPU µs for each | c356bd0 | e067119 |
| --- | --- | --- |
| One-row `INSERT`, 1 client | 178; 3,930 | 109; 4,070 |
| 64 clients | 1,570; 440 | 1,410; 370 |
| 256 clients | 4,400; 370 | 4,840; 230 |
| 100 in a transaction | 1,560; 460 | 2,030; 360 |
| 100 in a pipeline | 4,290; 230 | 5,940; 120 |
| `COPY` | 1.56 million; 0.7 | 1.47 million; 0.7 |
| `COPY` in a transaction | 1.90 million; 0.6 | 1.82 million; 0.7 |
| `UPDATE` by key, 1 client | 10; 16,400 | 244; 2,970 |
| 100 in a pipeline | 279; 2,800 | 1,690; 260 |
| 100 in a transaction | 321; 2,280 | 111; 5,100 |

The first line's ratio was 0.91 and 1.16 with earlier builds, and 1.17 on three nodes. Over 10,000 updates in one transaction, each thousand
took 2.6 to 4.6 s of CPU, with no trend. With 64 and 256 clients, inserts ran at 0.45 and 0.59 of PostgreSQL, and updates at 0.33 and 0.64.
**That misses the aims of 0.75 and 2.** In a profile of updates, the owners took a seventh of the node's CPU, and the connections most of the rest.

| One change by itself | Without | With |
| --- | --- | --- |
| An `INSERT` in a transaction asks the owner directly, and reads only if its key may be taken | 1,410 µs | 340 µs |
| A pipeline's inserts share one check, even if they are different statements | 860 µs | 100 µs |
| A lookup of many keys asks all owners, and routes no key: `COPY` in a transaction | 1.21 million rows a second | 1.73 million |
| The sync does not wait for the exchange: 64 clients on three nodes | 1,570 a second | 1,710, which is within the noise |

## What we guessed wrong

- That a batch has one key's rows in the order of their values. It has them by hash, so two inserts could each win one key from the other,
  in every tick. A test against a map found that, after 960 seeds of the simulation had passed.
- That the index of its own keys was what slowed a `COPY` in a transaction. It took 2% of the profile.

## What it costs

- A tick with such writes has one more exchange. Its sync waits for that if some insert has several rows.
- A transaction that updates new keys one at a time waits a tick for each, where one lock on the table used to serve them all. A lock on the
  table that shrinks to its keys when another asks would win that back. It is not built.
- Owners can't take back rows of a table without a primary key, since views are derived from those where they are admitted. So a commit
  that has inserts beside anything else locks their keys, and takes two ticks.
- Transactions on one table used to run one at a time, and can now deadlock.
- A batch of many keys might never find them all free, which could not happen with one lock on its table. After 100 ms it takes a turn in the queue for locks.
- Locks on keys would let a producer's second batch pass its first. Admission holds back all that follow.
