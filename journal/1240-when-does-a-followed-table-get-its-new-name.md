# When does a followed table get its new name?

## The problem

PostgreSQL's log has no DDL. A source sees a rename in the upstream's catalog, which is ahead of its position, and gave the new name at once, since no view notices a name. But a query does.
One transaction filled a table and swapped it in by renames, and `shop.t` was empty until those 200,000 rows had arrived. A swap of two columns had the same fault.

## The options

| | Why not |
| --- | --- |
| Rename at once, and note the table as behind | A table that is behind can still be read alone, and that is the read which was wrong. |
| Rename at once, and refuse all reads until the rows are there | Every plain rename would fail the reads of all views for a moment, though those don't go by names. |
| Give the successor the new names | A rename needs no successor, and would then rebuild the table and its views. |
| **Prepare under the old names, and rename in the tick that publishes** | Chosen |

Only the last was built.

## The choice

A job changes types, adds and drops columns under the names that our table has. A new column whose name is still taken gets another for the time being. The commit that publishes the rows
switches the successors, renames the columns by their places, and then deals out the tables' names. A job that is given up thus leaves no name behind.

Tables' names are a function of the saved shapes (`names::deal`), and a shape is saved only with its rows. Two tables of one swap may be published apart, if one is copied. The one that is behind
then claims no name, and gives up its own to the other, so a name is missing for a while and never wrong.

We first meant the names to be exactly a new source's. But then dropping `public.t` would turn `shop.t` into the archive's table in silence, and break the queries of `shop.archive_t`. So a table
outside `public` keeps its name while it can, and one that takes another's place upstream inherits that one's name here.

## The cost

A table whose name changes can't take the log's changes under its old one. So it stands still during a long rebuild, even if it only gains columns. The stream waits for a job that builds nothing, however late it is.
