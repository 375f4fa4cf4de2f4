# What does a paused view keep?

**The problem.** The only way to stop a costly view was to drop it, with all that was made from it and all its grants.

| Option | Why not |
| --- | --- |
| Keep its rows, and answer with them | An answer would be of another time than the statement's, which breaks the second promise in any join. |
| Keep its rows, and catch up on `RESUME` | It pins its inputs' history for as long as it is paused. Past [the bound](966-who-pays-for-a-view-that-cannot-keep-up.md) it must be emptied anyway, so there would be two ways to resume. |
| Take its arrangements out of the workers' plan | Each kind of reader that waits for a worker would have to learn of it separately. |
| [Set it aside](../crates/sql/src/catalog/set_aside.rs) | It would no longer be planned, so `ALTER TABLE` could not give it a successor, and no backup would restore it. |
| **Keep it in the plan, empty** | Chosen. Its readers get the failure that they get from any emptied view, and `RESUME` is a build. |

The price is that a pause of a second costs a whole build.

The state is an option in the view's statement, and no new field of the catalog. Successors, dumps, backups and `pg_dump` copy statements, so none of them
needed a change. Arrangements are shared, so a paused view's may still be kept up to date for a twin. The catalog refuses the read all the same: otherwise an answer
would depend on what other views there are.

`RESUME` does not wait for the build as `CREATE` does, since a `CREATE` that is cancelled drops its view. A view that a sink reads can't be paused: the sink's hold would pin
the tables' history for the whole pause, and its outbox can't take that over without the view's changes.
