# A portal took a later search path

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** After `SET search_path`, asyncpg's open cursor read, or updated, the other schema's table. After `SET TimeZone` it missed its rows.

**Cause:** A portal is planned at its first `Execute`, with the settings of that moment. PostgreSQL plans it at `Bind`.

**Fix:** A portal keeps the search path and the time zone of its `Bind`, and is started with those.

**Test:** `tests/clients/test_portals.py`.

**Cost:** Each `Bind` copies those two settings, if they are set.
