# What do the tools that were written for PostgreSQL need?

## The problem

dbt, pg_dump, pgbench, asyncpg, Django, ibis and ADBC's Postgres driver each stopped at their first unknown statement, which hid the next.
So we wrote each tool's test first, ran it against PostgreSQL 15 with `log_statement = all`, and replayed the logs against Deltrie, going on after errors.
The replays of knex and SQLAlchemy met no error.

| Tool | What it lacked |
| --- | --- |
| pgbench | `VACUUM ANALYZE t`; `FREEZE ON` |
| Django | `SET CONSTRAINTS`; cursors `WITH HOLD` |
| ADBC | `int8 ARRAY`; `pg_my_temp_schema` |
| dbt, ibis | Temporary tables and views |
| asyncpg | `set_config` with a parameter; a recursive query with a correlated one inside it; `oid[]` |
| Grafana | A scalar function in `FROM`; `user` |
| pg_dump | `PREPARE`; `tableoid`; a recursive query; reading a sequence; names with their schemas; dependencies; an index for each `UNIQUE` |

## Choices

**Temporary tables.** Rows in the session's memory would be cheaper, but need a second path for every write, scan and `ALTER`. We did not build that. They are
ordinary tables in a hidden schema, and cost what those do. A session whose schema has been dropped behind it gets an error for every name. Otherwise its
`DELETE FROM t` would reach the lasting `t` that the temporary one had hidden.

**Recursion** is written out in the binder, for queries about the catalog only. DataFusion's recursive operator would not serve, as asyncpg's inner recursion is correlated
and our subqueries become joins. One further step is always planned, and fails the query if it finds a row. The query is then planned again for twice as many, up to 16.

**`set_config`** was matched as a statement of literals. It is now a function, whose changes the connection makes when the query has ended.

**`oid[]`.** asyncpg knows only `oid[]` and `text[]` without asking. If its query about types has any other array, it asks about that with the same query, without end.
A real OID type would touch every rule for integers. Calling all the catalog's integer arrays `oid[]` would turn -1 into 4294967295. So only casts to `oid[]`, and
`array_agg` of a catalog column whose name ends in "id", have that type.

**pg_dump and `system`.** It dumps every schema but PostgreSQL's own, and the members of extensions. So `system` is listed as a part of a built-in extension.
No code looks at a client's name.

## Wrong guesses

- We thought that the catalog's tables could have any numbers, if `tableoid` and `pg_depend` agreed. pg_dump has some compiled in, such as that of `pg_extension`.
- asyncpg's query passed the limit of 1,000 operators. Computing the catalog's views first, so that each copy is one scan, did not mend that alone. The check for a further step
  was a subquery over the whole union. As one more branch of the union it passes.
- Joining `pg_attribute` to `pg_type` for two columns changed the order of its rows, which ADBC relies on without an `ORDER BY`. They are looked up before the query instead.
- The newest releases don't all work together. ibis 12 with sqlglot 30 sends a `DROP VIEW` without a name, to PostgreSQL too, so the tests pin sqlglot 28. They pin dbt 1.11, since
  installing 1.12 downloads a program from outside the package index.

## Two schemas that we had not tuned on

Each was loaded into PostgreSQL 15, and its `pg_dump --section=pre-data` into Deltrie. So keys and indexes were not tried, and no answers were compared. Nothing was mended for them.

| | Tables | Views | Refused |
| --- | --- | --- | --- |
| MusicBrainz | 383 of 383 | 11 of 12 | A function of its own |
| LedgerSMB | 155 of 168 | 10 of 14 | `INHERITS` in 12 tables, a `NUMERIC` NaN in one, and recursion in or under four views |

That is 98% of the tables and 81% of the views, against aims of 95% and 85%. Accepting `INHERITS` with a warning would make a parent's answers wrong, so it stays refused.
