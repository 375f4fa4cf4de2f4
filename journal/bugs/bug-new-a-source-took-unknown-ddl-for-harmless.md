# A source took DDL that it did not know for harmless

**Found by:** a model that tested the PostgreSQL connectors from outside, and a model that used Deltrie beside PostgreSQL.

**Showed as:** Wrong rows for good, while the source said `running`, after any of these: a column added, dropped and added again; `DROP EXPRESSION`; a table that left its schema and came back; an identity's index made again; an altered composite type; a new label that was renamed; a partition that came and went, was unlogged, had its own identity, or was attached during the snapshot.

**Cause:** `Shape::drift` listed the harmful differences, among a few chosen facts. The log's word on partitions was ignored.

**Fix:** `source/drift.rs` applies to the old shape only the changes that it can prove harmless, and reloads unless the result equals the new shape. A shape has digests of whole catalog rows, less the fields known not to matter, and of every type within a column's. The log's layouts of partitions are checked too. A snapshot copies only the partitions that it knew, and compares its catalog with the present one after it has its locks, and after it has copied.

A row's `xmin` shows what was undone, but that of `pg_class` also changes with each grant. So each undoable change needed a narrower trace:

| Done and undone | Trace |
| --- | --- |
| `SET SCHEMA` | The `xmin` of the table's row in `pg_depend` |
| `ADD COLUMN` | A gap in the columns' numbers |
| Being a partition | Every column's `xmin` changes. The log names it before its root's change. |
| A key | The id of its constraint, or else of its index |
| Renaming a label | Its `xmin`. For a new label, a change in the log that is older than that. |
| A rewrite, as against `VACUUM FULL` | A new table of large values |

Reading `pg_locks` or transactions' status gives no order of commits, so [some cases needed other traces](bug-new-some-changes-upstream-leave-no-trace.md).

**Test:** `tests/connectors/test_postgres_source_ddl.py`, from `test_a_column_that_was_added_twice_has_only_its_own_values` on. `test_everyday_changes_cost_no_snapshot` has the other side. `tests/connectors/test_random_upstream.py` draws random histories. These runs were of its first test, in which no node fails:

| Build | PostgreSQL | Seeds | Failed |
| --- | --- | --- | --- |
| a4d8d79 | 15 | `0..200` | 48 |
| The sources' code of e77713f3 | 15 | `0..2000` | None |
| The same | 18 | `0..2000` | None |

Judged by their statements and rows, those 48 show at least eight bugs. Most were the padding of a `CHAR` (seed 2). The others were a partition that came and went (21), a renamed label within a composite type (54), `DROP EXPRESSION` (69), a table that left its schema and came back (82), a publication that was renamed and back (93), an unlogged partition (129), and an altered composite type (134).

**Cost:** More reloads, each of the whole publication. A comparison of five tables of 15 columns took 4.1 ms instead of 2.3, and of 500 such tables 168 ms instead of 136. Those are the best of five on an overloaded machine, where the medians for 500 were 404 and 252 ms.
