# What becomes of views when the upstream migrates?

## The problem

Widening one `varchar`, in a column that no view's result had, stopped its table. That failed 28 of 41 views and indexes and both sinks, and only `DROP ... CASCADE` mended it.

## Which changes are proved

A table that keeps its file keeps its values. So new names, dropped columns and the types that PostgreSQL changes without a rewrite need no copy. The stored digests of the catalog's rows include names and types, and must
keep their meaning, so shapes have two more without them.

The log gives a column by its place. With drops alone, the number of places says which shape a row has. With a drop and an addition it does not: `(id, c)` may be the new column, or the old one under a passing name. That is copied.

`int` to `bigint` rewrites the table, and leaves the same catalog with `USING n * 100` as without. So it is copied too. Comparing checksums would read the whole table upstream as well, and was not built.

A longer `varchar` changes no row and no plan here either, so it takes no successor.

## A view that needs what has gone

| | |
| --- | --- |
| Drop it, as `CASCADE` would | Its definition, grants and sinks are lost, by a statement that nobody here ran. |
| Keep the column, filled with NULL | `SELECT *` shows it, and a dump would restore a view that is wrong in silence. |
| Leave it on the table's retired version | That keeps a whole copy of the table for as long as nobody looks. |
| **Give it a successor that is set aside** | Chosen. It costs nothing, and dumps, status and `DROP` know such views already. |

Only the last was built. The same serves a view that makes no sense with a new type. Views that are made from it are planned again when it is replaced, and find its columns by name, since nothing kept their places meanwhile.

A new column with the name of a dropped one does not take its place in views. Often that is what was meant, but nothing proves it.

Views and sinks keep their own names for columns. A view does in PostgreSQL, and a sink's destination has not been renamed.

## Subscribers and sinks

A subscriber was promised its types. It goes on if a cast back to them is exact or fails: integers, and decimals of the same scale. A sink that fails so starts again with the new types, and casts the old version forward.
Our first try ended subscribers all the same, since the check that a query's names still mean the same columns compared the casts too. Only a source's tables have this so far.

## A real application

`python -m benchmarks.migrations --django` ran the 191 migrations of Wagtail and the Django applications beneath it, one by one, on PostgreSQL 18. Each of the 62 tables got two views when it appeared: of its first column, and of `*`.
The tables had only the rows that migrations write. After each migration, every table's columns and rows were compared.

Seven migrations needed an operator, and each had removed what a view read: three dropped a column, and four dropped tables. That failed 14 of the 124 views. There were 68 copies of a table, nearly all of new tables.

One comparison failed. A table that was created while another was about to be published arrived a moment after a later commit, and the source did not say `migrating` in between. Such a table is now made before any later
position is written. A later run, on one node, also had `CHECK SOURCE` after each migration. No table differed, and the other counts were the same.
