# A foreign key within a sink's table changed its rows, or held it up

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** With `boss REFERENCES t ON DELETE CASCADE`, deleting one row here deleted others there, and the sink said `running`. With a plain key, adding a row and pointing another at it failed for ever.

**Cause:** Deletions, updates and insertions were three statements, and PostgreSQL checks a key, and acts on it, after each. No order of them suits every change.

**Fix:** For such a table they are parts of one statement. That also looks for rows which still refer to a value that goes, and the sink then rolls back and waits. The keys are looked up for each time, since one may be added at any moment.

A model that attacked this found five gaps. The search for such rows took minutes after 100,000 deletions, in a nested loop, and is now made of set operations. The commonest key, one to the sink's own, made the statement ambiguous, since we had quoted names in two ways. Rows that exchange a unique value still took several statements. A value that was only spelled anew, as `1.0` for `1`, did not count as going, though PostgreSQL acts on it.
And [our new checks of texts](bug-new-a-sinks-table-cut-its-texts.md) cut a snapshot into several `COPY`s, which made a tree's fail for ever. A snapshot's values are now checked on a second connection.

We had left out keys that lead back through other tables, or that only a partition or a root has. The catalog is now followed from the table's keys, through those that act, back to the table.
What such a key will do can't be foreseen without reading other tables, to which the user may have no right. So the sink asks afterwards how many of its table's rows the transaction has touched. If that is not its own number, it compares the table's checksum, and rolls back if that differs. The count alone would be wrong with `track_counts = off`, or beside a trigger that keeps another column.
A key that was added while the sink waited for the table's lock was missed too. It now takes the lock first.

**Test:** Those from `test_a_foreign_key_within_its_table_neither_holds_it_up_nor_changes_a_row` to `test_nor_does_one_that_is_added_while_the_sink_waits_for_the_table`, in `tests/connectors/test_postgres_sink.py`.

**Cost:** One more round trip for each time with changes, which was not timed. A key that acts and leads back in another way costs two more. Without counts, or beside such a trigger, it costs a scan of the table for each time that updates or deletes.
