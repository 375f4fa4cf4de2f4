# How can a random query have one right answer?

## The problem

Hand-written cases test what their author thought of. Random queries need a judge, and two right engines may differ: on
which rows a `LIMIT` keeps, on the last digits of a quotient, on whether an expression is ever tried on the row that makes
it fail. A tester that forgives differences forgives bugs too, and one that reports them all is never read.

## The choice

PostgreSQL 15 judges, because its meanings are the ones promised. DuckDB needs no server, but divides integers, casts and
overflows in its own ways, and each of those would have been a translation of ours inside the reference. We did not build
that. The generator (`tests/random_sql`) was written from the interface before its author had read the engine.

Nothing is compared approximately. Rows are compared as the text on the wire, with their counts, the columns' types and
the class of an error. Only zeros at the end of a decimal, and the spelling of a float, are set aside. Instead, the
generator writes only queries that have one answer:

| Open in SQL | What the generator does |
| --- | --- |
| Which rows a limit or a row number takes | Orders by every column. |
| Which rows an expression meets | Knows a bound on every number, and so which operations can fail. Those go only in the outermost select list, or behind a guard. |
| The scale of a quotient, an average or a variance | Rounds it. PostgreSQL computes with 60 places first. |
| A sum of floats | Sums only short binary fractions. Other floats are tested against exact fractions in `test_signed_rules.py`. |
| A negative count | Retracts some rows a step before inserting them, and compares again once they have cancelled. In the time between, each view must equal its own query, and a model in `test_signed_rules.py` judges both. |
| `now()` | Keeps values far from the present. One test uses near ones, and gives PostgreSQL each tick's time. |

A seed makes two to four tables, seven transactions, and tens of queries that share them: as views made before or after the
data, views on views, one-off queries, subscriptions and reads of past times. One seed in ten has a table of 10,000 rows,
and one in twenty kills a node. All go through all three nodes of a real cluster.

A query is a tree of text templates, so the shrinker needs no SQL: it drops a clause, or puts a part in the place of its
whole, and PostgreSQL says whether the result is valid. It tries 24 smaller queries at once, as views of the same tables.

## What we guessed wrong

- **That the judge is always right.** PostgreSQL 15 gives wrong answers for grouping sets whose keys it finds to be constant
  or equal: in one, two outputs of the very same column differed. It also tests `6 / i > 0` before the `i IN (1, 2, 3)` of
  the subquery that guards it, and fails where we answer. It is now kept from merging subqueries, and grouping sets get
  plain keys.
- **That views and one-off queries could judge each other while a count is negative.** They differed in some 25 of the first
  400 queries. A view adds up counts after dropping columns, and a query that streams can't. `docs/sql.md` says so.
- **That the cost would be in the rows.** It is in the ticks and the catalog. At first 149 queries took 40 s, 30 s of it in
  `CREATE`, because every node planned every view again at each one, and then waited for an idle tick. Nodes now plan only
  what is new (5dbb9e0), and the tester creates six views at once: 18 s. With 50 views at once a query still costs about
  0.17 s of CPU in a release build, and with 20 views and one worker a node about 0.1 s. The machine was shared throughout.
