# A waiting reader holds up another table's writers

**Found by:** a model that attacked the fixes of transactions and SQL.

**Showed as:** A write read two tables that its user may only read. While it waited for a lock on one, transactions on the other waited too.

**Cause:** One request asks for both, and keeps its place in the queue of each.

**Fix:** None yet. A request that kept no place could wait for ever on a busy table. There was no time to try asking for one table after another.

**Test:** `tests/known_bugs/test_brief_locks.py`, which is expected to fail.

**Cost:** None yet.
