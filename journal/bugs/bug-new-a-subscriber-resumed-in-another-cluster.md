# A subscriber resumed in another cluster

**Found by:** a model that tested operations from outside.

**Showed as:** A subscriber of one cluster resumed on its restored copy, and kept a row that the copy lacks.

**Cause:** A time is a millisecond, and two busy clusters share many. A request with only a time is, byte for byte, that of a true subscriber of this cluster.

**Fix:** A subscriber resumes by a token, which names its cluster, on every port. A bare time is refused unless it comes with `trust_time`.
[Journal 850](../850-what-does-a-subscriber-resume-by.md) has the ways that we weighed, and the first fix, which mended only a cluster and its restored copy.

**Test:** `tests/subscriptions/test_tokens.py`, and `tests/backups/test_restored_copies.py`.
