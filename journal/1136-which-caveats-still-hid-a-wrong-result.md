# Which caveats still hid a wrong result?

A model read the manual's pages on SQL, connectors, clients, loads, backups and guarantees again. Three caveats admitted a result that differs, with no error.

**`ON CONFLICT` did not check a row that it left out.** `INSERT INTO t VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET n = t.n + 1` changed a row, where PostgreSQL fails for the `NOT NULL`. No stored row broke a constraint.
There are three ways to run such a statement. The one by columns had always checked, and then left the statement to the plan. The program for one key now does the same. The plan tests the proposed rows, above a fence,
since a test that sank below a join would fail for rows that are never proposed. We weighed running their query twice, which would draw each `nextval` twice.
The length of an item in a `VARCHAR(n)[]` is still checked only in rows that are stored.

**A view of `now() - sent` answered for an infinite timestamp, and its query failed.** The view's answer was that of PostgreSQL 18, and the query's error is that of 15, which has no infinite interval either.
For the query to answer, every comparison of a difference would need another plan. So the view now fails too, by the rule that dates had. That takes a right answer from some saved views, and the changelog says so. `sent < now() - INTERVAL '1 day'` never fails.

**A saved view that groups a stored type** counted `9` and `$9.00` as two. It can't be read now, like one that sorts. That can't be settled when it is planned: a restore makes a source after the views of its tables, and a source's texts
may be grouped. So a doubted view is bound again at each read. A view that groups a source's column is thus read after a restore from a backup, and refused after one from a dump, whose tables anybody may write.

A saved primary key of such a type still takes two spellings for two keys. To refuse its writes would stop an application at the upgrade, and a new table may have such a key under `unenforced_constraints = accept`.

## What no reader can see

- Messages without schemas name [no defaults](1135-which-of-connects-defaults-may-be-a-null.md), and without the envelope too, no NULL arrays.
- Kafka keeps no record that a topic has grown. A new source on one that has can keep a key's older value.

## A wrong guess

We made `VALUES (a), (b)` a function's body by putting `LIMIT 1` around it. It gave `b` in some rows, since a correlated list keeps no order. So that body stays refused. `SELECT unnest(p)` does keep its order, and is taken.
