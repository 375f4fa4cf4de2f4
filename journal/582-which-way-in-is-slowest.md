# Which way in is slowest?

## The problem

Flight had been tuned, and the other ways of loading a table had not. We timed each on a table of a `BIGINT` key, a `UUID`, two texts, a decimal, a timestamp and a `JSONB`.
One node had four workers and one copy, and one client sent a million rows, or 100,000 by `INSERT`. Sums and maxima were checked against DuckDB.

| One run each, in turn, on a busy machine | Rows a second before | After | The node's µs a row before | After |
| --- | --- | --- | --- | --- |
| `INSERT` of 1,000 rows of literals | 32,000 | 117,000 | 31.0 | 8.2 |
| Prepared `INSERT` of 500 rows of parameters | 34,000 | 63,000 | 27.7 | 14.7 |
| `COPY`, CSV | 288,000 | 553,000 | 4.1 | 2.4 |
| `COPY`, text | 305,000 | 425,000 | 4.1 | 2.7 |
| `COPY`, binary | 399,000 | 379,000 | 3.0 | 3.2 |
| `deltrie load`, CSV | 663,000 | 853,000 | 2.0 | 1.5 |
| `deltrie load`, Parquet | 1,033,000 | 1,340,000 | 2.0 | 1.3 |
| `deltrie load`, JSON | 403,000 | 784,000 | 2.3 | 1.4 |

## What was changed

**An `INSERT` was ten times as slow as a `COPY`.** Each cell was parsed into a tree, bound, and converted as an array of one value. Now its first row is planned, which checks the columns and the rights. The rows then go the way of a `COPY`,
a column at a time (`gateway::postgres::plain_insert`). A piece with any cell that might mean something else, or that fails, is left to a plan, so errors read as before. `tests/writes/test_long_inserts.py` compares the two ways for each type.
Two thirds of what is left is the statement's tick.

We did not make the binder convert by columns instead. Parsing alone was a third of the time, and would have stayed.
So these are as slow as before: literals in under 16 KiB, parameters with casts, `ON CONFLICT` and `RETURNING`.

- Every statement was searched for phrases of `GRANT` before its first word was looked at. That was 7% of an `INSERT`.
- `COPY` looked at each byte twice, one at a time, which was 25% of it. It now seeks the next special byte, and does not copy a field that has none.
- A `UUID` in its usual spelling is read by the `uuid` crate. The general way had been 6% of a `COPY`.
- `deltrie load` reads a file on one thread and converts it on another.

## What is left

A `COPY` is parsed on one thread, and written only after its last row. Binary `COPY` still makes a value of each cell.
