# A producer forgot its number when its user began to count

**Found by:** a model that tested upgrades from outside.

**Showed as:** On a cluster without credentials, a producer that named a user had its acknowledged batch applied again after the upgrade from c356bd0, or after the first `CREATE USER`.

**Cause:** Until then such a client was the administrator, and each user has producers of their own.

**Fix:** Without credentials, a user's producer that has no number is refused if the administrator has one of that name. To let it take that one over would make a producer that really is new skip batches.

**Test:** `tests/security/test_producers_of_users.py`.

**Cost:** There, a user can't begin a producer under a name that the administrator has used. Opening a user's stream takes one or two more lookups.
