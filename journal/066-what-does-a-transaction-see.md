# What does a transaction see of its own writes?

## The problem

A transaction's writes must take effect at one time, so they wait on the client's node until `COMMIT`. Yet people
expect `BEGIN; UPDATE a; UPDATE a; COMMIT` to work, and a read that silently missed the first `UPDATE` would be a
wrong answer. Drivers make this the common case: psycopg and SQLAlchemy open a transaction unasked, and pandas creates
a table and fills it inside one.

The options were compared by argument. Only the chosen one was built.

## Options

1. **Refuse any read of what has been written.** Simple and never wrong, but a transfer between two rows of one table fails.
2. **Lay the writes over each scan.** A scan of a written table fetches whole rows under the same filter and key
   lookup, and the node adds the transaction's counts or replaces by primary key. Views can't be done so.
3. **Also recompute a view from its tables** for that one read. Right, but a read that normally takes a millisecond
   would scan billions of rows without warning.

## The choice

The second for tables, and the first for views, with an error that names the view. Whole rows are needed even when the
query wants one column: a negative count must cancel against its own row before anything is projected.

Changes to the catalog take effect at once, with a notice. Refusing them in a transaction would be cleaner, and would
break pandas and every driver in its default mode. (They have since come to [wait for the commit](bugs/bug-new-rollback-does-not-undo-a-create.md).)

## The cost

Each read hashes the transaction's writes to that table, so a transaction of n statements that each read costs n²
in all. A driver that is not in autocommit reads one time until it commits, where
PostgreSQL's default would show it newer rows.
