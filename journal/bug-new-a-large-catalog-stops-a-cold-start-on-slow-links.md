# A large catalog stops a cold start on slow links

**Showed as:** Three nodes with 3 MB of definitions were started again on links of 2 Mbit/s. They took no write in 70 s. With
one such view instead of thirty, they started at once.

**Cause:** In a cold start each node is sent the whole catalog. A link on which no request is answered for 6 s is
[given up](007-why-did-one-link-go-deaf.md), and the sending starts over.

**Fix:** None yet. The catalog could be sent in pieces that are answered one by one, or each node could take it from its own disk.

**Test:** `tests/known_bugs/test_promises.py`, `test_a_cluster_with_a_large_catalog_starts_again_over_slow_links`, which is
expected to fail.
