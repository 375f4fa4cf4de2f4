# A new column's type was altered unseen

**Found by:** a model that was mending [other unseen changes](bug-new-some-changes-upstream-leave-no-trace.md), by reading.

**Showed as:** While a source was paused, a column of a composite type was added and filled, and the type then got another attribute. Our rows kept the old text, and the source said `running`.

**Cause:** Types are compared between two looks, and a new column has had only one.

**Fix:** A new column whose printing can be altered, other than by an enum of ours, reloads the source.

**Test:** `test_a_new_columns_composite_type_may_be_altered_before_the_source_looks` in `tests/connectors/test_postgres_source_ddl.py`.

**Cost:** A snapshot for each such column, even if its type was left alone.
