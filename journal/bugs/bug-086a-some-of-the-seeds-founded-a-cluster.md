# Some of the seeds founded a second cluster

**Showed as:** With `--expect 2` and three seeds, two empty ones founded a cluster and took writes before the seed with
the data had started.

**Cause:** The founder waited for only the first `--expect` seeds.

**Fix:** It waits for all of them, as the guide says.

**Test:** `crates/consensus/tests/cluster/formation.rs`,
`a_cluster_forms_only_once_every_seed_has_joined_however_few_nodes_are_expected`

**Cost:** A seed that never starts keeps a new cluster from forming. The status names it.
