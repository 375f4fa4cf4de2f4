# A test had to do all its reads within one lease

**Found by:** a run of all tests on a machine with six times as much work as cores.

**Showed as:** `tests/queries/test_reads_beside_writes.py` failed, as a transaction lost its lock three times.

**Cause:** The test was wrong. A lock on a table lasts 20 s, as documented, and the transaction has large deletes and 16 queries. In a debug build, with twice as much work as cores, the longest took 17.2 s, of which the queries took 9.4.

**Fix:** A transaction that loses its lock keeps its answers, and is run again for the queries that are left. Every answer is still read inside such a transaction, and compared.
A model that checked this found it looser, as it excused early aborts too. Only a run that has lasted 20 s is now excused.

**Test:** The same. With a pause of 2 s before each query it passed three runs of four. The other met its timeout, with six times as much work as cores.

**Cost:** None. The writes and one query must still fit in a lease.
