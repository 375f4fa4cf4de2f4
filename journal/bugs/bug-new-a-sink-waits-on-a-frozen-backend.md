# A sink waits on a frozen backend

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** Its PostgreSQL backend was stopped by a signal, and it did not connect again in 150 s.

**Cause:** Not traced.

**Fix:** None: there was no time.

**Test:** None in the project, since it takes minutes.

**Cost:** None yet.
