# A trial restore's sink rewound the original's table

**Found by:** a model that tested backups from outside.

**Showed as:** A backup was restored for a trial, and its sink into PostgreSQL was resumed. It ended the original's connection, and put the backup's old rows in the table. The original then stopped.

**Cause:** A restored sink has its original's id, so the table counted as its own. That is right only if the original is gone.

**Fix:** It stops if the original's writer is still connected, unless it has `replace = true`.

**Test:** `tests/connectors/test_restored_sinks.py`.

**Cost:** After a real loss, PostgreSQL may not yet have noticed that the original's connection is dead, and the sink then needs that option. An original that is paused or cut off just then still loses its table.
