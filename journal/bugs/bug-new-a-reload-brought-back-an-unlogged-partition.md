# A reload brought back an unlogged partition

**Found by:** `tests/connectors/test_random_upstream.py`, at seed 347, after [the source's rule was turned round](bug-new-a-source-took-unknown-ddl-for-harmless.md).

**Showed as:** A partition that is a table of its own here stopped when it was made unlogged. The next reload made it readable again, and none of its changes arrived.

**Cause:** `pg_publication_tables` lists such a partition if the publication names its root. Only a published root was checked for unlogged partitions.

**Fix:** Every table is.

**Test:** `test_a_reload_does_not_bring_back_an_unlogged_partition_that_is_a_table_of_its_own` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** `CREATE SOURCE` refuses a publication with such a partition.

## What else that run found

| Program | PostgreSQL | Histories | Failed |
| --- | --- | --- | --- |
| a4d8d79 | 18 | 400 | 97 |
| Before this fix | 15 | 409 | 3 |
| Before this fix | 18 | 843 | 9 |

At a4d8d79 most failures were a `bpchar`'s blanks. By their statements, the others include an altered composite type, `DROP EXPRESSION`, a table that left its schema, an unlogged partition, a partition that came and went, a label's name used again, a column added twice, and a column that showed early.

Of the later twelve, two were this bug. Five were a read that met an enum's new label and failed with an internal error, which needs no source. Five were a needless reload after `REINDEX CONCURRENTLY` of an identity's index. That can't be told from dropping the index and making it again, so the manual now lists it, and the tester no longer counts it as harmless. That changed what the seeds draw. The aim was 2,000 histories on each version, and the runs were ended early for lack of cores.
