# A delivered outbox kept the disks full

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A paused sink's backlog filled the disks. After the sink had delivered it all, inserts stayed refused, with 0.6 MB of live rows.

**Cause:** Pieces are deleted together with an upsert of the row that says which are left. So the write counted as an insert, and the full disk refused it.

**Fix:** That write counts as a deletion. While the cluster is full it takes two pieces at a time, since a deletion logs what it retracts.

**Test:** `tests/disks/test_full_outboxes.py`.

**Cost:** None known.
