# A producer that connects again returns to the table that it had left

**Found by:** a model that read the fixes of subscribers and transactions, and tested them from outside.

**Showed as:** After a swap of tables by renames and a later rename, a restart sent an acknowledged row to the retired table, or its value to another column.

**Cause:** A node looked only at who has the name now, and who had it at the producer's first acknowledgement. So each stream's meaning depended on when it was opened.

**Fix:** The logs of names now decide. A producer's table is the last that had the name, and its columns are called as they were when it got the name. A dropped table leaves a note in the logs of the name's earlier holders. We did not have the clients note a new time at each move, since a lost acknowledgement would undo that, and users write clients of their own.

A name can also change between a stream's opening and its first acknowledgement. That one then carries `names_at`, which both libraries use.

**Test:** `tests/subscriptions/test_reconnected_names.py`.

**Cost:** A producer is refused if its name's last holder was dropped, though it never wrote there. One is also refused when it connects again if the rename of a column since its start is over 100 changes back, where it used to take the present names in silence. At first any 100 changes did that, and a model that tested the fix from outside stopped a producer by 100 swaps.
