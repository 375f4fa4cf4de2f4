# When is a node evicted?

## The problem

Every tick waits for every member, so the time to evict a dead one is time without acknowledgements. But nodes run flat
out on one core, and a false eviction moves data for nothing. No node may hear from all the others all the time.

## The options

| | Why not |
| --- | --- |
| Every node sends heartbeats to the coordinator | 5,000 messages a second on one core, at 1,000 nodes |
| Evict whoever is silent in the tree | A dead relay silences the healthy nodes behind it, and a broken link looks like a death |
| Evict whoever holds up a tick | Rounds are all-to-all, so one stuck node makes everybody late |
| **Suspect by the tree, judge by direct probes** | Chosen. The others were not built |

Neighbours in the tree speak every 200 ms. After 600 ms of silence, or at once if a data link breaks, the coordinator
probes the suspect and its children. It evicts after 1.4 s without an answer, plus 2 ms for each node of the cluster, or
at once if the connection is refused. These waits count only time during which the watcher was itself running.

Half failures have rules of their own, each with a test in `crates/control/src/simulation/tests.rs`:

| Fault | What happens |
| --- | --- |
| A link between healthy nodes breaks | A new generation with both. If it breaks again within a minute, one is left out until it can reach the other |
| A minority keeps ticks waiting for 6 s, or recovery for 20 s | It is left out for 8 s, doubling to 64 s |
| Everybody is late, or [every tick is slow](005-what-does-a-cluster-owe-while-it-limps.md) | Nodes time a sync of their own disk, and the slow ones are blamed. They stay out until it is quick again |
| Everybody is late and no disk is slow | A new generation after 30 s (120 s in recovery), doubling |
| A node flaps | It is let in at once twice, and then after 1 s, doubling to 16 s |
| The cluster can't do without the culprit | It stays, and the status says what is being waited for |

## Measured

From the fault to the next generation. Simulated figures are on the simulated clock, from `cargo test -p control --lib
-- --nocapture` at 04bfda8. Real ones are single runs at caf7274: five processes on loopback, 1 million parcels and 47,000
updates a second each, on a 32-core machine shared with builds (load average 70 to 80).

| Fault | Simulated, 8 nodes | Real | Then ready after |
| --- | --- | --- | --- |
| A node goes silent (`SIGSTOP`) | 1.9 to 2.3 s | 1.6 s | 0.3 s |
| A process is killed | 0.1 to 0.2 s | 1.0 s | 1.0 s |
| The coordinator goes silent | 2.2 s | 3.1 s | 2.4 s |
| The coordinator is killed | 0.8 s | 1.7 s | 2.5 s |
| A machine of 8 nodes, among 1,000 | 4.2 s, in one generation | | |

The killed process was a voter, and the log waits a second before it excuses one. The simulated election is quicker than
the real one, too. Each real fault cost one generation. With 64 processes saturating four cores for 20 s (`deltrie bench
larchmont --nodes 64 --cores 20-23 --parcels-per-worker 20k --rate 100k`), nobody was evicted, though p99 freshness was
2.5 s. Among 1,000 simulated nodes, the busiest heard 452 messages in a second that held nine ticks.

## The cost

Bans live in the coordinator's memory, so a new coordinator gives everybody a fresh chance. A node that stalls ticks for a
reason that neither it nor the disk test can see stalls them again for about ten seconds whenever it is let back in.
