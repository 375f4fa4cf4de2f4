# What quorum survives old disks?

## The problem

At f0d07c3 a restarted voter held a roll call ([050](050-how-does-raft-survive-an-old-disk.md),
[053](053-can-an-old-disk-be-told-by-looking-at-it.md)). We had documented two narrow ways past it. With real processes there
were five more, all inside the budget and with default flags. In the plainest, two of three disks go back to one snapshot;
the cluster then served 1 of 21 rows, and cut the one good log without a word. Another needed only one old disk, and in
another every voter answered, so that `--wait-for-all-voters` did not help: the writes were on a fourth machine with no vote.

The cause is one choice. Three machines cannot both come back unaided from "all lose power and one is destroyed" and be safe
from an old disk, since the disks look the same. We had chosen to come back.

## Options

| Option | Why not |
| --- | --- |
| Patch the roll call: log the last commit with each tick, and hear more machines at a cold start | A separate model lost writes with it on four to seven machines. |
| Make `--wait-for-all-voters` the default | It loses writes too, and a large cluster could never do without a machine. |
| **One rule for every quorum**, in the spirit of Dinis's restart-rollback model | Five machines or fewer wait for all after a cold start. |

The rule and its argument are in `consensus::quorum`: a warm majority, or half the voters and as many more as disks may be
bad, or all. Witnesses, the roll call and files' times of birth are gone; f0d07c3 has them. Around the rule we chose:

- **openraft still counts majorities.** A candidate's granted votes are held back until they are a quorum. Gating only the
  winner's appends would be too late, since its first entry already makes its log outrank the others.
- **Warmth is proved by the leader.** A cold answer names the reading of the disk. The leader notes its next index, writes a
  blank entry if it is idle, and says when that is confirmed. No clocks are compared. A voter is not `ready` before that.
- **Three voters still wait for the third**, for up to half a second and with no entry in the log. Otherwise two old disks
  could hold the last commit alone in a healthy cluster, which is the default one.
- **Disks are counted by machine**, so two voters on one machine go back together, and a quorum must span two.
- **An evicted voter stays** while the rest could lose another. If it left at once, six machines that lose power one after
  another could shrink to five, and then wait for all of those.
- **The opt-out makes an undamaged log warm**, and leaves the rule alone. Allowing for no bad disk would have been simpler, but
  then an empty folder and a voter that is behind would be a majority.

Beyond the budget, a node stops if a leader's entries or snapshot contradict one that it knows to be confirmed, or if a
generation is said to have ended before a time that it knows to be committed.

## Evidence

`crates/consensus/tests/model` calls the real `is_quorum`. With any number of disks going back to any log, up to the budget at
once, it finds no loss and no cold start that sticks in all worlds of:

| Voters | Bad disks | Elections | Writes | Worlds |
| --- | --- | --- | --- | --- |
| 3 | 2 | 2 | 2 | 290,753 |
| 4 | 2 | 1 | 2 | 291,581 |
| 4, on two machines | 1 | 1 | 2 | 398,143 |
| 5 | 2 | 1 | 1 | 150,235 |
| 6 | 2 | 1 | 1 | 456,557 |
| 7 | 2 | 1 | 1 | 1,152,999 |
| 3 of 4 nodes, changing | 1 | 1 | 2 | 833,422 |
| 4 of 5 nodes, changing | 2 | 0 | 2 | 388,413 |

The last with one election had not ended after eleven minutes, and was stopped. Random walks go on to five elections and
seven writes. Each of nine clauses, left out, loses an entry. Reads, snapshots and founding are tested on real sockets in
`crates/consensus/tests/cluster`, and shards' data in `tests/faults/test_faults_disks.py`.

A commit's median in three alternating runs of 1,000, on a machine with three times as much work as cores, was 2.1 to 3.0 ms before and
2.1 to 2.5 ms after on three machines, and 2.6 to 3.9 and 2.7 to 4.2 ms on seven. A read's was 0.35 to 0.51 and 0.37 to
0.55 ms on three, and 0.51 to 0.74 and 0.80 to 0.97 ms on seven, where there are now seven voters and not five. That shows no
more than that nothing changed by much.

## What we got wrong

- **A quorum of all gives everyone a veto.** The model found a cold start that sticks: a learner holds the only copy of an
  unconfirmed entry, cannot stand, and refuses the one candidate that the others would accept. A learner now compares logs only
  up to the entry that made it one.
- **A heartbeat erased the evidence of a fork.** A node believed any leader's commit index, so by the time the conflicting
  entry arrived it "knew" the other history to be confirmed. It now believes only as far as the logs match.
- **A test of founding had been passing for the wrong reason.** With every seed emptied and a fourth voter running, nobody led,
  as it required, but only because the founder had begun a second cluster that the others would not join. Voters now greet the
  founder as soon as their leader is silent, and a founding that has elected nobody gives way.
