# How does a table change under load?

## The problem

Adding a column took 15 statements and stopped everything. Chunks must match their arrangement's schema, a table without a key is sharded
by its whole row, and a view's arrangements are named by a hash of their inputs. So a new column changes all three.

## Options

Only the third was built. The others were dropped on paper.

1. **Read old chunks as if they had the new column.** No copy, but every reader of chunks, logs, snapshots and backups must learn it, and it serves only
   `ADD COLUMN` of a table with a key. Dumps need `ADD PRIMARY KEY` first, which moves every row anyway.
2. **Keep the old arrangement, and put rows whose new column is not the default in a second one.** Old views would not be rebuilt. But each
   write, lock and lookup by key would have two places, and each `ALTER` would add another.
3. **A successor.** The table, and all that is made from it, get new ids and keep their lineage. Nothing below the catalog changes: a table's id is
   still its arrangement's, and a writer that comes too late meets a table that was dropped. One mechanism serves every `ALTER`, and replacing a view.

The copy takes no lock: it reads one time, then the changes since, and claims the table only for the last round. Staged views need no handing over, as
the switch plans the same definitions again, and so finds their arrangements built. A subscriber crosses by the difference of two snapshots.

## Measured

`python -m benchmarks.alter PROGRAM --after 8 [--kill] -- --nodes 4 --workers 1 --copies 2 --parcels-per-worker 2M --seconds 40`: 8 million parcels,
188,000 updates a second, and 32 subscribers. One run each, unpinned, on 32 cores with a load average of 300. No run without the changes was made for comparison.

| | Replacing a view with a dependent | `ADD COLUMN` | Freshness, p99 and worst | Answers |
| --- | --- | --- | --- | --- |
| No failure | 1.0 s | 4.6 s | 426 ms, 603 ms | all right |
| A node killed during the `ALTER` | 1.2 s | 8.8 s, in two attempts | 779 ms, 1,531 ms | all right |

**Real schemas,** by `psql -f`, unchanged but for psql's own commands. Each view was also materialized. Both were compared with PostgreSQL 15 on random rows, and again
after deletions and more rows. JSON arrays were sorted first, as five of Lago's views aggregate in no given order.

| | Tables | Views | Equal | What kept views out |
| --- | --- | --- | --- | --- |
| Lago | 185 of 185 | 53 of 53 | 53, of which 51 had rows | |
| Pagila | 71 of 71 | 6 of 8 | 6, of which 4 had rows | an aggregate of its own |
| AdventureWorks | 68 of 68 | 80 of 89 | 67. In the other 13 the first difference was the padding of `CHAR(n)`. | `xpath`, `crosstab` |
| OpenStreetMap | 57 of 57 | none | | |

We mended blockers in these same schemas, so others will do worse. Functions, triggers and `ATTACH PARTITION` were refused. Lago took about a minute on that machine, as each of its
thousands of statements takes ticks that visit up to 1,100 arrangements.

## What it costs

- Both versions exist during the copy and for 20 s after, so several `ALTER`s in a row multiply a table's memory. Put them in one statement.
- `ADD CHECK` and `SET NOT NULL` rewrite too, though they could only read. A writer that had checked its rows by the old rules could otherwise slip past.
- All rows pass through one node.

## Wrong guesses

- Every replaced plain view was at first kept for 20 s. A hundred large replacements filled the catalog. None is kept now unless a stored view needs it.
- A transaction at first had its own copy of any sequence that it altered. Others went on from the same mark, and values repeated. Only `RESTART` gives it a copy now.
- We thought that a producer could only leave out a column with a constant default, or a batch sent again would hash differently. But `DEFAULT now()` is
  among the commonest new columns. Columns that the node fills in are now left out of the hash.
- The random tester's `--alter` gave a 40003 and a lost lock in seeds 2 and 5, on an unoptimised build under that load. Both seeds passed on a release build.
  A rewrite under fifty views builds them all again, so we put it down to time, but did not prove that.
