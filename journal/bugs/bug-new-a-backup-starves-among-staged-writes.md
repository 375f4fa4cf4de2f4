# A backup starves among staged writes

**Found by:** a model that tested the core from outside.

**Showed as:** Three clients each made large deletions of a few seconds, in tables of their own. `deltrie backup` had not ended after 60 s.

**Cause:** A backup uploads a checkpoint's chunks, which don't say which of their updates are staged. So it waits until no table is claimed, and has no place in any queue.

**Fix:** Only of the silence. After 30 s, once the claims that it first waited for have all given way to others, the attempt fails and names their tables. The command prints that, and makes up to 20 attempts.

We built no turn for it. To lock tables as they come free would stop their ordinary writers for as long as the slowest claim lasts. To hold new claims back would let their transactions' locks run out.

**Test:** `tests/known_bugs/test_starved_backup.py`, which is expected to fail only with that message.

**Cost:** A backup that would have found a gap after ten minutes or more now fails instead.

**Still open:** The starving itself.
