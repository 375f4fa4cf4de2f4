# How soon is a node taken for dead?

**The problem.** Acknowledgements should stop for at most 2.5 s when a machine is lost. Detection alone took most of that, even
for a coordinator whose process had visibly died. And clients stayed with a silent node for over 3 s.

**Options.**

- Shorter timeouts alone. Not tried: tests run debug builds on a loaded machine, and large clusters put many nodes on a core.
- A phi-accrual detector. Not tried: it needs a steady stream of heartbeats from each node, and the coordinator hears only its children.
- Evidence first, then a short timeout that grows by the lateness of living nodes. Chosen.

**The choice.**

- Followers keep an idle connection to the leader. When it breaks and the port refuses, they end the lease and stand in turn, 50 ms
  apart. Silence does the same after 0.8 s. It is an ordinary election with a pre-vote, so the quorum rule is untouched.
- A member is dead after 1 s of silence. The new coordinator counts the silence that led to its election against the old one.
- Both detectors add the longest recent delay of a node that turned out to be alive, or of their own process. It is at most 2 s, and
  halves every 15 s. A delay of over 5 s was an outage, and does not count.
- A visible death no longer earns a ban, unless the process had been a member for under a second.
- The Rust client asks another node who is evicted while its own is quiet, so it does not leave one that is only busy. The Python example
  has no second thread to do that on, and pings with a timeout of 1 s.

**Measured** on four nodes with debug builds and one small producer, on 32 cores at a load average of over 100. Seconds from the signal
to the proposal of the next generation, in three runs each:

| | Before | After |
| --- | --- | --- |
| A member gets SIGSTOP | 1.55 to 1.71 | 1.14 to 1.16 |
| The coordinator gets SIGSTOP | 1.71 to 1.77 | 1.15 to 1.21 |
| A member gets SIGKILL | 0.24 to 0.29 | 0.02 to 0.12 |
| The coordinator gets SIGKILL | 1.38 to 1.46 | 0.10 to 0.13 |

Acknowledgements came again within 0.13 s of that. In two runs each, the Python example left a stopped node after 1.2 to 1.3 s, against
3.3 to 3.4 before, and the Rust client after 1.1 to 1.2 s.

With a member, or each coordinator in turn, killed every 4 s for a minute and restarted after 0.5 s, no acknowledgement waited over 0.5 s,
and the node was ready within 1.4 s of each kill. Twelve nodes and twelve busy loops on one core ran for a minute with no new generation.

**The cost.** The first pause of over a second on a quiet cluster now costs an eviction. A second silent failure soon after a silent
coordinator's is found up to 0.8 s later, since followers can't tell that election from a needless one.

**Wrong guesses.** We took the old wait for 2.2 s. But voters are probed twice a second for their clocks, and such a probe started the count
without any silence before it. With the new timeout that would have meant eviction after 0.6 s, so silence is now credited only where it
was seen. A killed member took 0.25 s, not a few milliseconds: by our reading the first probe went down the broken link, and only the next,
a heartbeat later, met the closed port.
