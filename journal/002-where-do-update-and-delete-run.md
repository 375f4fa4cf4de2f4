# Where do UPDATE and DELETE run?

## The problem

They must be serializable with each other and with producers: ten concurrent `SET n = n + 1` add ten. What reaches the
log and the views must be plain signed updates. The options were compared by argument; only the chosen one was built.

## Options

1. **At the shards' owners, inside a tick, in one agreed order.** One tick a statement, and no waiting. But a statement
   that changes a key needs another exchange; one with a subquery needs other shards' rows; a division by zero on one
   worker must undo the statement on all; a large one lengthens everybody's tick; and the next statement of a
   transaction must see the first before anything commits. Each is a new mechanism in the worker.
2. **Optimistically at the client's node**: read at T, compute the changes, and commit only if the table has not
   changed since. A table with a producer changes in every tick, so the statement would never commit.
3. **Under a lock at the client's node.** The lock is an order in a tick's opening. Admission on every node holds back
   writes to the locked tables; the holder reads like any reader, and writes like any writer.

## The choice

The third. It is about a hundred lines (`node/src/write/locks.rs`), the workers know nothing of it, and every query
that can be read can drive a write.

## Its cost

A statement takes three ticks (lock, write, unlock), and statements on one table take turns. While one runs, that
table's producers wait, so an `UPDATE` that scans a large table costs that table's views their freshness for as long.
Other tables go on. A lease of 20 s bounds what an idle transaction can do. If many small statements a second on one
table ever matter, the first option is the fast path to add, for those that name one key.
