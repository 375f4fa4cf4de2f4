# A producer's values were lost when a column was replaced

**Found by:** a model that tested producers beside migrations from outside.

**Showed as:** A migration added a column, filled it, dropped the old one and gave the new one its name. Batches that had waited for its lock were acknowledged with NULL there. After a later rename, so were all of the stream's batches. A waiting batch also kept a default that had been changed.

**Cause:** A batch that came after the migration reached the new column by its name, but nothing remembered that. One that waited was carried over by column ids, and no longer knew which of its values were defaults.

**Fix:** A name whose column is dropped moves to the column that has it next, which follows from the catalog's log of names, so all of a producer's streams agree. A waiting batch does the same, and takes its defaults again.

A model that attacked our first try still lost values if the column had been renamed before: a stream looked for the heir by the producer's name, and a waiting batch by the column's. Both now try the column's, and then the producer's. A producer that wrote both columns was refused, and now the new one wins. A name that a stream first uses later stays with its column too, but only on that stream.

**Test:** `tests/writes/test_producers_beside_migrations.py`.

**Cost:** A waiting batch with defaults is converted again after any change to its table. If it is very large, its producer must send it again.
