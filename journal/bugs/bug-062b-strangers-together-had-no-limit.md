# Strangers together could take the memory for writes

**Showed as:** 4,000 connections that never signed in had small nodes refuse inserts.

**Cause:** Their number did not depend on `--memory`.

**Fix:** A port takes one stranger for each 2 MiB. The oldest makes way for the next, once it has had a second.

**Test:** `crates/gateway/src/listener.rs`,
`the_oldest_stranger_makes_way_when_there_is_memory_for_no_more_but_only_after_its_grace`.

**Cost:** On a node of under 8 GiB, a client waits behind a crowd of strangers: with 512 MiB, a second for each 256.
