# A node that lags is evicted after nine seconds, and not six

**Showed as:** In the simulation of `control`, a node with a healthy disk that never finished its round was evicted 8.7 to 9.4 s
after that began, in 18 runs of 3 to 8 nodes. A node that leaves a tick unfinished is to be evicted after 6 s.

**Cause:** The 6 s count from when the coordinator knows who is behind. It asks only once a tick has been open for 1.5 s, and reads
the answers at its next roll call.

**Fix:** A node that is among a few behind is told to ping all members. If it reaches them all, its 6 s count from the tick's opening, provided that it has been behind the rest for 3 s of those (`control::coordinator::stall`).
The end of a cut link can't show that, and keeps its 9 s. So does any node of a cluster of over 32, where members don't all ping each other.

**Cost:** A healthy node that alone needs 6 to 9 s for one tick is now evicted, as the guarantees say.

**Tried, and undone:** For a node that was behind the rest at every roll call about one tick, the 6 s counted from the tick's opening. It was then evicted
after 6.2 to 6.9 s in 16 runs, and short delays added up no faster than before. But the ends of a cut link are behind too, and TCP takes 6 s or more to
give that link up. The 3 s more are what lets its report come first. Without them, in the simulation with a report after 7 s, both ends were evicted for lagging,
came back, and met the cut again:

| One cut, 8 runs of 5 and 20 nodes | Seconds without a commit, of 60 | Generations | Machines evicted |
| --- | --- | --- | --- |
| As it is | 10 or 11 | 2 | one end |
| With the change | 15 to 21 | 5 or 6 | both ends |

`a_cut_between_two_machines_of_many_nodes_costs_one_of_them_and_two_generations` failed for that. Asking sooner would do the same. Nor is it enough to
count so only for a lone laggard. In eight cuts among five real nodes, all were behind in seven, but in the eighth only one end was. The report then came first,
with under a second to spare. So a node that lags can't be told from one that is cut off before the link's time is up, unless members ping each other during
every late tick. Cuts are real, and we have seen this kind of lag only in the simulation.

The change also evicted a healthy node that alone needed 7 or 8 s for one tick. That seems to matter less. In 20 inserts of 15 million rows with one key, on three and
five real nodes, ticks took up to 10 s. But the others waited for the key's owner, and a minority was never behind at two roll calls in a row.

**Test:** `crates/control/src/simulation/stragglers.rs`, `a_node_that_leaves_a_tick_unfinished_is_evicted_after_about_six_seconds`. It was not tried on real processes.

**Mended since,** for large clusters too: a laggard is told to ping all members whatever their number, if at most 32 lag. The test runs among 3 nodes and among 40.
