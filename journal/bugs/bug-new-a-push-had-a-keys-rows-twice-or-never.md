# A push had a key's rows twice, or never

**Found by:** a model that read the core, and then showed it on real processes.

**Showed as:** One connection lost packets for under a second, while a view was paused for a load and resumed. Its subscriber got no error, and some rows of the load's key twice, or never.

**Cause:** Owners take their pictures for a round at different moments. One had the old view, where the key was at home, and the other the new one, where it had always been spread. A fetch compares its owners' hot keys, and a push only asked whether a key moved.

Reading for the same mistake found one more, which was not reproduced. An owner that knew of a view's drop no longer said how far the view had come, and yet sent what its workers still had of it.

**Fix:** Each round's message says which hot keys its senders went by (`node::read::push::layouts`), from the function that fetches use. If any two differ, the rows are left out, and the subscriber fetches them. A dropped view's rows are always left out. Rounds now assert that their spans follow one another, that no view is read beyond its frontier, and in the tests' build that owners serve each feed from where it stands.

**Test:** `tests/subscriptions/test_owners_that_differ.py`, and the simulation's planted mistake `UncomparedHotKeys`.

**Cost:** A byte or two in each message, and some 50 for each followed relation that has a hot key.
