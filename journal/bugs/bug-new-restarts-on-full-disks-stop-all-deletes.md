# Two restarts on full disks stop all deletes

**Found by:** a model that tested the core from outside.

**Showed as:** Four nodes' disks were filled until inserts were refused. While rows were being deleted, two nodes were restarted in turn, each back at once with its disk. Every `DELETE` then got SQLSTATE 53100, and all shards stayed short of copies, for as long as it was watched: 5 runs of 5, of up to 130 s. Restarting all nodes ended it, twice of twice.

**Cause:** Each eviction gives the three others a new copy of every shard. They fill these until `Usage::fits_new_copy` stops them, and do not give that room back when the node returns. Its own copies then count as new too, so `ReplicaHeadroom::take` in `node/src/replicas/mirror.rs` refuses it the very snapshots that would free room. This was read from the logs and the code.

**Fix:** None yet.

**Test:** None. Only minutes of waiting tell it from a repair that is slow.
