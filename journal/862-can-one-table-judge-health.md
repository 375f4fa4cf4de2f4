# Can one table judge health?

## The problem

Five parts of the coordinator each had a view of who should go: the roster, stalls, links, stragglers, and the handing over of the lead. `review` reconciled them by special cases, and chose members in two ways, one after the other.
A coordinator learnt of cuts only by trying a generation, and of what other voters could do only by giving them a turn. [One set of cuts](bugs/bug-new-the-lead-wanders-after-many-cuts.md) stopped writes for up to 347 s, and other timers only moved the trouble.

## The choice

**Nodes find out for themselves, and publish it.** A node that has seen no commit for 1.5 s pings the others, in a cluster of up to 32, and says whom it has missed for 2.8 s. Each answer to a ping carries that list, so a
coordinator also hears of nodes that it can't reach. The findings outlive any coordinator, which did away with surveys, inherited cuts and hasty turns.

**One pure function** (`control::coordinator::health`) takes that table, and gives the members, those to shed, and whether the lead should pass. One search chooses the members. Run for each voter over the nodes that it reaches,
the same search says who should lead. Any voter that can be elected shares a neighbour with the leader, so two hops of hearsay are enough.

| In the simulation | 7f0a0307 | Now |
| --- | --- | --- |
| The worst set of cuts that we knew, with 40 timings | 36 to 347 s | 11 to 28 s |
| 1,085 random sets among 4 to 8 nodes in which service is due, half with a hung disk, a quarter with 10 s of loading: the median | 10 s | 4 s |
| Those that took over 30 s | 59 | 0 |
| The worst | 50 s | 29 s |
| A node's return once its connections are no longer reset, 20 runs | 5 to 63 s | 0 to 15 s |
| A node that never finishes a tick, among 40 | about 9 s | under 7 s |

The return has a cause of its own: a ban doubled up to 64 s, however cheap the trouble had been. A break that shows at once now earns 16 s at most, as a death does. That costs 21 to 33 generations in two or three minutes of resets, where it was 13 to 20.
Hearsay has a planted mistake of its own. Without it, some sets of cuts miss the 20 s within which all others go on.

| `control` | 7f0a0307 | With this entry and the two before it |
| --- | --- | --- |
| Lines, without the simulation and tests | 8,242 | 8,189 |
| Of those, for measuring and judging health | 2,444 | 2,234 |
| Named constants in them | 132 | 97 |
| Lines with the simulation and tests | 13,022 | 13,235 |

We had hoped to go down to 1,400 lines of judging, and did not. Most of what is left is about which nodes hold the data, and each part of that has a test with a seed that needs it.

## What stayed outside

- **Raft's succession.** It must work when there is no coordinator, so it can't read the coordinator's table.
- **Timeouts are multiples of a fixed beat, and not of a measured one.** Only the silence of the dead, and so the patience with stragglers, grows with measured lateness. A measured unit would have shortened detection, which is [a question of its own](863-how-much-sooner-could-a-lost-machine-go.md).
- **Links that break though pings pass.** The roster still remembers two breaks.

## What failed

- **Giving up generations that can't commit.** With two copies on four nodes and two cuts, no pair has every shard on its disks. The old coordinator went on all the same, by luck: it called a holder back before it knew of the cut, and the pair loaded
  what it lacked meanwhile. Knowing the cuts lost that, and the lead circled for good. It is now done on purpose, as a verdict whose aim is only to load.
- **Two storms of generations,** ten a second, which the seeds found once we checked for storms. A link that had broken twice counted as cut between members and as whole from outside, so its ends were swapped without end.
  And a drained node that was called back for its data was let go as the new generation forgot that data was missing. It now stays until a tick commits.
- **Passing the lead as soon as the leader misses a node.** Hearsay is up to a second older than its own findings, so it took cut links for whole. It waits until the other end says so too.
