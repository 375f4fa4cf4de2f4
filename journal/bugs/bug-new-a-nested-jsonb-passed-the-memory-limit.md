# A nested `JSONB` took a node past its memory

**Found by:** a model that tested the guards from outside, as a user with few rights.

**Showed as:** One short query of a user without rights took a node of 512 MiB to over 1,000 MiB.

**Cause:** The allocator never refuses a block that could be a node of a `BTreeMap`, and trusted that growing work soon wants another kind. The tree of a document of short arrays has no other.

**Fix:** `heap::heed_limit` ends work that is over its limit, and the reader calls it for each array and object. That serves statements, producers and views alike.

**Test:** `tests/security/test_statement_limits.py`, and a test in `crates/heap/src/limit.rs`.

**Cost:** one comparison for each array or object. We did not time it.
