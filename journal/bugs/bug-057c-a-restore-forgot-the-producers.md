# A restore forgot the producers' numbers

**Showed as:** After a restore, the example producer was told that it had saved nothing, and sent every row a second time. A file
that had been loaded before the dump was loaded whole again.

**Cause:** A dump held no producer's number.

**Fix:** `dump.json` has each producer's last number at the dump's time, and which files had been loaded into each table. A restore
sets both before it sends the rows. A batch with such a number or an earlier one is refused, as is such a file, since what they
held is not known. So is the restore, if the cluster knows a producer at a lower number. A dump of the first format has no
numbers. It is restored with a remark, and [operations](../../docs/upgrades.md#from-the-first-format) says how to add them.

**Test:** `tests/loading/test_restoring.py`, `test_a_restore_brings_back_each_producers_last_number` and the two after it, and
`tests/security/test_security.py`, `test_only_an_administrator_restores_the_number_of_another_users_producer`.

**Cost:** One more question between nodes, and two Flight actions. Whoever may dump sees all producers' names. A producer that
is to start at number 1 after a restore must be dropped first. A load that was half done at the dump can't be finished by
running it again.
