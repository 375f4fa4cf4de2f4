# Can one planner answer tools too?

## The problem

A query about the catalog that had an array or a `regclass` was refused by the binder, rewritten, and planned by DataFusion. That path had
2,047 lines in five files, and 150 more in `sql`. Most of them refused or patched what DataFusion answers otherwise than PostgreSQL. It still
had no decimals, no `sum`, few correlated subqueries, and no way to learn of a new function or type. JDBC's `getIndexInfo` and `getSQLKeywords`
and the rarer commands of `psql` failed. Once the binder had arrays and functions that return rows, three things were missing: references,
vectors that start at 0, and the catalog's views.

## Options for `regclass`

| | Free | Needs a rule |
| --- | --- | --- |
| Follow each value through the syntax, as before | | All: 561 lines, and it refused what it could not follow |
| A type held as its number | Comparing, sorting, grouping | Every way out: results, casts, `concat`, `format`, JSON, and each of those within an array |
| An enum of all relations | Showing and sorting | A number that is no relation's, such as 0. Each field would list every name. |
| **A type held as its name** | Every way out, arrays too; grouping | Meeting a number, and sorting |

Only the first and the last were built. Every conversion already went through one function of the binder, so the last took one rule there, and one
each for comparisons, `ORDER BY` and `greatest`. A rule that is missed gives an error, since a name is no integer, where a number that is shown for
a name would go unnoticed. The exception is an order within an aggregate or a window, which goes by name. The documents say so.

A vector is a type of its own, held as `1 2`. The six functions that take or give a position have an entry for it in the table of functions, and
all others get it as a plain array. The views of `views.sql` are expanded by the binder as any plain view is.

## What came of it

- The second planner's tests of refusals, 23 queries, now compare answers with PostgreSQL's, but for three that have two dimensions or that the engine
  answers by a documented rule. No rule of the binder had to change for them.
- Before, a `SELECT` from a table that is always empty, such as `pg_trigger`, was replaced unread. Now it is bound, so its functions must exist. We expected
  a long tail. `psql` needed `generate_series` of a column, `format` with `%I`, `pg_options_to_table`, `pg_partition_ancestors`, and a dozen functions that
  give NULL. The first two now work in any query and in views. A tool that we haven't tried may name a function that is still missing.
- Enums and domains are rows of `pg_type` and `pg_enum`, so SQLAlchemy creates and reflects them. Constraints and sequences followed as plain views.
- Seven of `psql`'s commands still fail, about operator classes, text search, languages, collations, partitions and settings' rights. `\dO` and `\dP+` asked
  only of empty tables, which is the price of binding everything.
- The check for a reference in each comparison seemed free. But asking for a value's type is a counted step of planning, and four more for each of 5,000
  conditions took a view that had been accepted past the limit. The binder now asks only where there is an environment.

## The older functions

They went into the table of functions too, and a name that has no entry is no function. Most are built from other operations, by rules that depend on
their arguments' digits, and a stored view must plan to the very same operations as before. Rewriting them as kernels would have rebuilt such views, and lost
DataFusion's vectorised code. So an entry's body may be a rule of the binder. Its signature then decides nothing, and could drift from the truth: a test calls
every listed signature with random arguments, and compares types and values with PostgreSQL's. No signature was wrong. What differed was the last digit of some
floats' functions, places that our `power` keeps, and odd arguments that we refuse, such as a bad unit beside a NULL.
