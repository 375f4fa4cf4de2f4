# A worker that had met damage saved an empty snapshot over the good ones

**Showed as:** In nine of some 170,000 simulated runs, a shard's acknowledged rows were lost for good. One damaged disk was
enough.

**Cause:** A worker that meets a damaged chunk throws away all that it has. If a checkpoint came before it was found unfit, it
saved an empty base, which the replicas copied.

**Fix:** Only a worker that has finished its recovery can be saved, and only for the shards that it has. See
[281](../281-what-did-the-long-simulation-find.md).

**Test:** `crates/dataflow/src/worker/image.rs`, `a_worker_that_has_thrown_its_rows_away_has_nothing_to_save`.
