# What does a query of the catalog mean?

**The problem.** `SELECT 9223372036854775807 + 1, current_user` answered a negative number. Any query that named
`pg_catalog`, or called `version()`, went whole to DataFusion's planner, where integers wrap, casts truncate, `0.1` is a
float and `now()` is the node's clock. It was a documented limit, but a query's meaning should not depend on what else
it reads.

**Options.** None was timed.

1. Check only the arithmetic there. That mends the example, and leaves casts, literals, aggregates and functions.
2. Bind everything with our own binder. Tools need arrays, `regclass` and functions that give sets, which it lacks.
3. Bind with our binder first, with the catalog's tables and functions as its `Environment`, and leave to DataFusion
   only what it refuses.

**The choice** is 3. What is left to DataFusion gets our arithmetic, casts and functions by a rewrite of its plan
(`sql::OwnRules`). What can't be rewritten, since DataFusion has already typed it, is refused there: decimal literals,
intervals, `sum`, `avg`, and frames with offsets.

**The cost.** A tool's query that the binder refuses is planned twice. The binder reads all columns of the catalog's
tables that a query names. Two paths remain until the engine has arrays, and on the second an `INTEGER` sum is a
`BIGINT`: it is right or an error, but not always the error that PostgreSQL gives.
