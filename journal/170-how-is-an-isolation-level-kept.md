# How is an isolation level kept?

**The problem.** At f0d07c3, `REPEATABLE READ` and `SERIALIZABLE` were kept by refusing what would break them, and the list
of refusals had holes. Two transactions that each read a row and wrote it back with `INSERT` or `COPY` both committed. A
lock, or a `CREATE`, moved the time between two reads. And the usual use of either level, a `SELECT` and then an `UPDATE`,
was refused with SQLSTATE 0A000, which no client retries.

**Options.**

- More refusals. They would leave the levels useless.
- Lock every table that is read. Then one idle reader stops a table's producers.
- Keep each table's last time of change, and fail if it is after the snapshot. Beside any producer, nothing would commit.
- Keep the snapshot, and at the commit read what has changed since. The history is there already, since the transaction holds
  its time, and subscriptions already read net changes through a scan's filter and keys.

**The choice** is the last. The commit locks the tables, checks the keys that it writes, and under `SERIALIZABLE` also its
scans, and writes under that lock. Scans are predicates, so phantoms are found too, and so are changes to a view. It gives up
any lock that it holds before it asks for all that it needs, so it can't be part of a deadlock.

**The cost.** Such a commit takes a tick for the lock as well as one for the write. It fails more often than in PostgreSQL,
which needs two dependencies in a row where one is enough here. Beyond 64 scans of one relation, all of it counts as read.

**What we guessed wrong.** That net changes show every conflict. `UPDATE t SET n = n` changes nothing, and is just how
applications make `REPEATABLE READ` transactions conflict. A transaction that does so now has its reads checked too.

`tests/transactions/test_isolation.py` has the anomalies. No rate was measured.
