# How does a load learn that its table was emptied?

## The problem

A killed load [went on without its first rows](bugs/bug-new-a-load-went-on-after-a-truncation-and-a-write.md). A `TRUNCATE` is only retractions, and left no trace.

## The options

These were settled by argument, and only the last was built.

| Option | What goes wrong |
| --- | --- |
| Look for the file's first rows in the table | Another writer may have equal rows, and an `ALTER` or an upsert changes them. |
| Keep the time in the catalog | Each `TRUNCATE` becomes a change of the catalog, with its rights and conflicts. |
| Write a record in the commit's own tick | Exact, but each of the four ways to commit would have to carry it. |
| **Write a record just before the commit, under the table's lock** | A commit that then fails refuses a load that could have gone on. |

## The choice

A table's first load creates the record, so other tables pay one read and keep nothing. A `DELETE` without `WHERE` counts too. One with a condition does not, since its user has chosen rows.

A load is compared by when its cuts were stored. So one that was truncated while it ran, and was then killed, is refused as well. One that is not killed ends as any writer would, with its later batches.

## The cost

A claim and a tick before the commit of such a `TRUNCATE`. Nothing is known of one that came before this release first loaded into the table.
