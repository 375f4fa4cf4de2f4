# When is a slow or silent node not to blame?

**Overload.** At full size, c356bd0 was offered 30 million updates a second, took 16.0, and shed a healthy node. Offered 20, it took 17.6.
We did not reproduce that, and don't know which of the node's figures stood out. But [the rule](270-how-is-a-straggler-found.md) had a plain fault. It takes
late ticks as proof that somebody holds them up, and under overload they are always late, while queues make syncs and round trips scatter.

| Option | Verdict |
| --- | --- |
| Raise the figures' thresholds | Not built. It would shed real stragglers later, and a larger overload would pass any threshold. |
| Blame nobody while ticks are full | Not built. A straggler fills them too. |
| Blame nobody while the median member's cores are full of its own work | Chosen. Members that wait for a straggler have cores to spare. |

Pauses and a disk that has as good as failed still count. The marks, at most 25% idle and at least 35% its own, are estimates, and have been tried only in the simulation.
There, a node with 100 ms of delay or syncs of 450 ms stays for two minutes among busy members, and is shed within 8 s once they are half idle.
Nodes that share all their cores with many others never count as overloaded.

**Detecting sooner.** Declaring death after 0.6 s of silence, and not 1 s, would take 0.4 s off the outage when a machine vanishes. A process that ends is already found at once.
We tried two limits in the coordinator's simulation.

| Silence | Result |
| --- | --- |
| 0.6 s | Three tests fail, of single stalls, growing pauses and a starved coordinator. |
| 0.8 s | None fails. But heartbeats are 0.2 s apart, so a pause of 0.6 s has no slack left. |

The limit stays at 1 s. A needless eviction costs a takeover and a repair, and the gain would be 0.2 s.
