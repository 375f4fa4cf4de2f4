# The waits left out the coordinator's pauses

**Found by:** an independent trial (by a model) of `system.waits`, with each node paused in turn. It was in no release.

**Showed as:** When the coordinator stood still for 1.5 s, that second's freshness was 1,515 ms and its waits added up to 308. Among 19 nodes, its pauses were put down to the commit and to a link.

**Cause:** It fitted each path to the clock by which it judges others, which counts at most 0.3 s of its own pause.

**Fix:** Paths go by its uptime, and a gap between its events is its own `core` (`coordinator::paths`).

**Tests:** `test_the_coordinators_own_pauses_count_in_full`, in `tests/operations/test_waits.py`, and the one in that module.
