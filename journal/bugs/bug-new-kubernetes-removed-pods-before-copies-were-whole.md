# Kubernetes removed the next pod before the last one's copies were whole

**Showed as:** Three machines with local volumes are drained in turn, as fast as the disruption budget allows. The last copy of some
shards goes with the third.

**Cause:** A budget counts pods that are Ready, and knows nothing of `minReadySeconds`. The probe was `/ready`, which passes a second after a start
on an empty volume. The 120 s in the manifest were a guess at how long repair takes, and held only for rolling updates.

**Fix:** The probe is `/whole` (`node::healing`). It passes once no shard lacks a copy that it could have. Two successes in a row, 3 s
apart, also cover the 2 s after which the node's vote counts. The guess is gone.

**Options that we rejected,** since readiness also decides which pods get clients:

| Rule | Why not |
| --- | --- |
| Not ready whenever a shard is short of copies | One failure would take every pod out of the clients' Service. So the answer is latched for each process. |
| Ready once its own copies are whole | With five nodes the lost copies are made on the others, and the new pod has none to wait for. |
| The latch alone | After a cold start with one empty volume, no pod would take clients until the repair had ended. So a node whose copies are all whole in its first generation passes at once. |

**Test:** `tests/operations/test_replacing_pods.py`

**Cost:** A pod that returns gets no clients through the Service until the repair is done.

**An independent check, by a model.** The latch missed [a node that returns without a restart](bug-new-a-paused-pod-was-ready-before-it-had-caught-up.md).
