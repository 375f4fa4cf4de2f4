# What is a user's function to the catalog?

`CREATE FUNCTION ... LANGUAGE sql` is inlined, and must have dependencies, rights, dumps and backups. Useful bodies read tables, as a tariff's lookup does.

| | |
| --- | --- |
| An object beside enums and domains | Tables could call it, as they come after objects in a dump. But a body that reads a table would need its own way to follow renames, rewrites and dropped columns, its own place in a dump, and a way to rebuild the views that call it. Not built. |
| **A plain view with parameters** | All of those are there already: inputs by id, successors, the printer, the proof of a dump, owners. `CREATE OR REPLACE` rebuilds the materialized views above it, as it does for a view. |

The price is that a table's default, check or generated column can't call one. A table that depended on a view would get a successor with no rows when that was replaced. Such a call is treated as one of an unknown function was.

Its name in the catalog ends with its parameters' types, which gives overloading, and keeps it apart from a table of the same name. A body in quotes is rewritten once to an expression after `RETURN`: by itself if it is only
`SELECT expression`, and else as a subquery with `LIMIT 1`. So there is one form to bind and to print, and a quoted body is bound early, which in PostgreSQL only the other form is.

A parameter's name is looked up after all columns, and gives the argument itself. We first meant to bind the body over fresh columns and substitute afterwards, but a body's subqueries are decorrelated as they are bound, and must see the real ones.

## What the testers found

The tester of definitions failed one history of its first 80. A view called `t('b')` when the only `t` took an enum. A `t(TEXT)` came later, pg_dump wrote it first, and the restored view called that one, with no error.
So where a name is overloaded, the printer now casts each argument that was converted. The tester of queries, with eight functions given to both engines, found nothing in its first 3,398 queries.

## Left out

Functions that return rows, `OUT` and `VARIADIC` parameters, named arguments, `SECURITY DEFINER`, and a built-in's name. `EXECUTE` is not kept: anybody may call a function, as is PostgreSQL's default, and needs the rights on what it reads.
An argument is evaluated where the body uses it, so `nextval()` is refused as one.
