# A lone seed on an empty disk founded a cluster beside the running one

**Showed as:** A cluster was grown from one seed, which led it, and restarted at once on an empty folder. About one time
in four it founded an empty cluster.

**Cause:** A founder listens for a second, and the other voters took as long to miss their leader and greet the seeds.

**Fix:** Since c57a5c8 voters greet the first seed once their leader has been silent for half a second, and 20 attempts
found nothing. That is still a race, which voters that stand still would lose. A node without `--expect` has no race,
since it [never founds](bug-051b-empty-seeds-founded-in-silence.md).

**Test:** `tests/operations/test_membership.py`, `test_empty_seeds_without_expect_found_nothing`
