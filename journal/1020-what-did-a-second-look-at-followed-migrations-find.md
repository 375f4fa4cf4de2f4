# What did a second look at followed migrations find?

## The problem

Some 550 random histories had been run against [the jobs that copy and rebuild a table](980-how-is-one-table-copied-while-the-others-go-on.md). But their tables are tiny, so a job nearly always ends within the
stream's 0.75 s of patience. We read the code for what happens when it does not, and then made each suspicion into a test.

The lever was `wal_writer_delay = 500ms` beside an open transaction. A job then waits 1.5 s for the end of the log before it begins, on any machine, with one row.

## What was wrong

| | Cause | Remedy |
| --- | --- | --- |
| **Rows were doubled** in a table without a key, after a rename or a new label | Such a table gets no successor. It stayed with the stream during the job, and was then given the log of the meantime as well. | It is left out of that second reading. |
| **Older rows had NULL for a new column's default** | `VACUUM FULL` during the job takes the default out of the catalog. The review called that harmless, and took the new shape before the log's older rows had come. | A shape that is yet to be published keeps those values. |
| A table that was dropped and made again came as `public_t`, and its views stayed stopped | The stopped table was revived, but kept the old id until its copy. The next look found no table for the new id, and no stopped one of that name. | A table whose upstream has left the publication stands for its namesake while it waits, too. |
| A table that the user may read only in part kept other new tables from ever arriving | A right to any one column counted, and row security and the schema's rights did not. Its copy failed for ever, and with it those of the same job. | It arrives only if all of it may be read. |
| A label that was added to a renamed enum stopped its table | It went to a new type of the new name, which no column had. | It goes to the type that the column has. |

For the first, we could have had such a table stand still during the job. That is one line, but a rename would then make joins fail for as long as an unrelated table takes to rebuild.
For the second, we could have copied the table. That would also throw away a long copy for a harmless `VACUUM FULL`.

The first showed only beside another table's rebuild. We had expected it of a rename alone too, but that job ends before the stream has written anything.

One case is left. Tables that must be copied at the same moment share a job, so one whose right was revoked later still holds up the rest.
Later, jobs were also grouped by whether their tables may be read, and one that is refused is grouped anew if its tables differ in that.

## The tests had lost something

`catch_up` now waits until no table is being migrated. So nothing that used it noticed a table that could be read, with old rows, beside a later commit. `check_equal` now also reads the table as soon as that commit shows.

## What held

Each was tried once or twice, and is no committed test:

- About 20 changes that look routine: `USING`, narrower types, types with no cast between them, a volatile default, a column dropped and added, swapped names, and a rollback.
- Paused views beneath four kinds of migration.
- A source that the last release had made, with one table that it had stopped and one that was altered during the upgrade.
- Sinks into Kafka and PostgreSQL through wider types, running, paused, and from an outbox.
- A standby as the upstream, with two tables migrated at once.
- A table of 60,000 rows without a key under steady writes, truncated during its migration, or with the source's node frozen for 7 s. A view compared its count with another table's at every read.
