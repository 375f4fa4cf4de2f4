# An upgrade changed a table's rules

**Found by:** a model that tested the fix of `CITEXT` constants from outside.

**Showed as:** Seconds after an upgrade, rows expired that `expires_at` had kept. A `CHECK` changed its meaning too.

**Cause:** Only tables with generated columns were pinned to their version, and no backup or dump held a pin.

**Fix:** A table is pinned if a check, a domain's check, its expiry or a generated column would be read otherwise. Its statement then has `WITH (version = '1')`, so backups, dumps and pg_dump keep that, and the proof now covers such tables. Backups and dumps name their version, and a restore adds the option where an older one needs it. `ALTER` refuses a further such expression, and takes the pin away with the last. Defaults still follow the new version, as they have no bearing on stored rows. Indexes compute no expressions.

A third edition would have reached older backups by itself, but would have left every stored view with its wrong answer.

The second version's other changes were read for the same hole. Each needs a subquery, an aggregate, a window or a table function, which no table has, or accepts what the first version refused.

**Test:** `tests/upgrades/test_pinned_tables.py`, on a folder, a backup and a dump of a4d8d79.

**Cost:** A pinned table keeps a wrong comparison until its owner replaces it. A domain's check follows the version of each table that uses it.
