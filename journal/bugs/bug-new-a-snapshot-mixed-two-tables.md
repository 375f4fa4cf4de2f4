# A snapshot mixed two tables whose schemas swapped their names

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** Each of the two tables had a part of the other's rows, for good.

**Cause:** Each piece's `COPY` names its table anew. No lock keeps a schema from being renamed, and names are looked up in the present catalog, not in the snapshot's.

**Fix:** Each statement compares what its name stands for with the table's id, and fails if they differ. The snapshot then starts again. A filter on `tableoid` alone would have lost the rows in silence.

**Test:** `test_a_snapshot_does_not_mix_two_tables_whose_schemas_swap_their_names` in `tests/connectors/test_postgres_source_names.py`.

**Cost:** None for a row: PostgreSQL's planner folds the comparison away.
