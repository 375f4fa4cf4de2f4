# How is a definition bound by id?

## The problem

A relation was its `CREATE` text, which each node bound again by name. So nothing could be renamed, a new column would have changed
a stored `SELECT *`, and there was one schema. Of a billing application's 184 tables, 2 could be created.

## Options

These were weighed on paper. Only the third was built.

1. **Rewrite the dependents' text at each rename.** The text is then always valid as it stands. But a new column under `*` has to
   become a subquery, and any difference in the plan that follows gives the view other arrangements, and so a rebuild.
2. **Store bound plans.** That is where upgrades without a stop lead. It needs a stable format for every operator and function, and
   plain views, which are expanded in their readers' time zone, would still need their text.
3. **Keep a view's text, and beside it what each name stood for:** the id, and the ids and names of the columns that it had. The
   binder looks there first. A rename then changes no dependent at all. Entries of earlier releases have no such list, so they are
   bound by name as before, and are saved again just before an input is renamed.

Tables and indexes are data: columns with ids, constraints and options, with types and expressions kept as they were written.

## What followed

- **Dumps need today's names.** The printer replaces only the names that have moved, at their positions in the original text, and wraps
  a table in a subquery only if its columns would now change the view's meaning. We did not print syntax trees, as the parser's printer
  misquotes.
- **Does a view use a column?** The first plan was to mark columns as the binder resolves them. Each new construct would have had to
  remember that, and one that forgot would let `DROP COLUMN` change a view. Instead the view is bound with and without the column, and the
  two trees are compared. The printer asks the same question.
- **The standard parser lacks much of what `pg_dump` writes,** such as identity options, `OWNED BY` and `ALTER VIEW`. Definitions
  are now read by hand, which also took away a list of sixty fields of other systems' syntax that had to be refused.
- **`CASCADE` had to stop at tables.** A table now depends on sequences and types, and the old rule would have dropped its rows with them.

## Wrong guesses

- Any `schema.table.column` was at first accepted whatever the schema. The tests against PostgreSQL's answers caught it.
- We meant to refuse a `DEFAULT` or a `CHECK` with an unknown function. One default, `uuidv7()`, then kept out 58 of Pagila's 71 tables.
  They now go in with a warning.

## Sequences

Options: a row in a table, which needs a tick for each value; or a mark in the catalog, which nodes move by blocks. A change to the catalog
costs a tick too, and makes every connection plan its statements again, so a fixed small block is slow. A fixed large one
gives a newcomer the ids 1, 1001 and 2001 from three nodes. So a block starts at one value, and doubles while it lasts under 10 s.
A backup waited for a checkpoint with no change to the catalog around it, so it now passes over changes that only move a mark.
