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

## What it costs

- A tick with such writes has one more exchange before its sync.
- Owners can't take back rows of a table without a primary key, since views are derived from those where they are admitted. So a commit
  that has inserts beside anything else locks their keys, and takes two ticks.
- Transactions on one table used to run one at a time, and can now deadlock.
- A batch of many keys might never find them all free, which could not happen with one lock on its table. After 100 ms it takes a turn in the queue for locks.
- Locks on keys would let a producer's second batch pass its first. Admission holds back all that follow.
