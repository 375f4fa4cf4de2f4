# A stranger filled a node's memory with empty calls

**Showed as:** 500 Flight connections with no password took a node of 1 GiB to 1,874 MiB.

**Cause:** A stranger's allowance counted bytes, and 12 bytes start a call.

**Fix:** Past 16 calls, a stranger is not read from until one has signed in. If one is refused instead, the connection is
closed.

**Test:** `tests/security/test_ways_in.py`, `test_a_stranger_cannot_start_a_crowd_of_calls_but_a_user_can`.

**Cost:** A client whose password is wrong must connect again after 16 calls.
