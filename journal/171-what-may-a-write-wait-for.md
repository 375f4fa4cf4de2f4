# What may a write wait for?

**The problem.** At f0d07c3 one semaphore bounded the bytes of all unanswered writes. Batches that a table's lock held back
filled it. The lock's holder then waited for it in order to commit, until its lease of 20 s ended, and so did every other table.

**Options.** Letting only a lock's holder pass mends the commit, and leaves other tables stopped. Giving a batch's bytes back
when it is held back has no bound: under one lock after another, the queue could grow by a whole budget each time. Making a
producer wait until its table is open starves it, since one lock is granted in the tick in which the last ends.

**The choice.** Statements take nothing from the budget, as the memory for queries already counts their rows. Batches that are
held back move to a second budget of the same size. So unanswered batches may take an eighth of the memory, and not a sixteenth.

Rights are checked where a write stops waiting: as it is sealed into a tick. Checks in each port's own loop had missed `COPY`,
Flight SQL's ingest, `COMMIT`, and any write that was waiting for a lock.

Two transactions that locked tables in opposite orders also waited for a lease to end, and so did a holder that queued behind a
request that was waiting for it. Every node has the same table of locks, so each finds a circle by itself, and the request that
closes it fails with SQLSTATE 40P01. A holder's request passes the queue.

**Left as it is.** A held-back producer keeps its turn for reading one large message, so enough of them can delay other tables'
large batches until the lock ends. That has [since been fixed](bugs/bug-new-large-batches-waited-behind-another-tables-lock.md).
