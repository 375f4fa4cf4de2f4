# A producer took its name back from a rival

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** A Python producer that had once lived through an outage did not stop when a second of its name began. Both then failed. Nothing was lost.

**Cause:** A client could not tell a rival from a late stream of its own, so each stream that got no answer excused four takeovers, for ever. The Rust client did the same.

**Fix:** A client gives all its streams one random number, which travels with their claims. Streams with the same number end each other with `UNAVAILABLE`, so `ABORTED` always means a rival.
No time limit on excuses is safe, since a node can be paused for any time. Asking for the last saved batch would miss a rival that has yet to save one.

**Test:** `test_so_it_does_if_the_first_has_lived_through_an_outage` and the next, in `tests/clients/test_python_client.py`. The Rust client has no test of it.

**Cost:** A new kind of claim, from the cluster's second version on. At the first, clients keep their excuses.
