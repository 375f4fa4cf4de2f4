# What did 200,000 seeds of the whole-node simulation find?

## The problem

Some 14,000 seeds had passed, and so had an audit on real processes. The long run was meant to confirm that. In its first
170,000 seeds or so, at 6850d97, **19 failed, and nine of those had lost acknowledged rows**.

## What was found

| Seeds | Fault | Mended in |
| --- | --- | --- |
| 90620, 112508 and seven more | **A shard's rows were lost for good.** | 5b1541b |
| 103382 and seven more | A log segment that had been deleted while open went on taking ticks, so its replica never stayed whole. | b80338a |
| 85207 | Two disks had lost a base but kept its increments, and the third was behind. Together they had all the data, but the search for a cover went as far as each disk reached, and increments can be joined only at their start. The cluster waited for ever. | a70846a |
| 5505 | A leader asked Raft again at once for a change that it had refused ([260](260-how-can-whole-nodes-be-simulated.md)). | 1d1e9e0 |

Two of the nine and three of the eight were traced. The others passed, with the same seeds, once those were mended.

**The lost rows.** A worker that meets a damaged chunk throws away all that it has, and its node reports that it is unfit. That takes a
few hundred milliseconds. If a checkpoint fell within them, the worker was asked for an image of itself. The image is refused if any table can't be
read, and a worker with no tables passed that test. So it saved an empty base, replicas copied it, and a base replaces all that came before it.
One damaged disk was enough. The fault had been there since checkpoints were built.

An image now requires a worker that has finished its recovery, and names the places that it has. Saving any other is refused, and asserted.
That also covers a shard that leaves the worker just as it is saved.

## Wrong guesses

- We suspected the newest code first: polls that begin before the commit, and then the new way of copying files. Logging each answer showed
  that plain reads of tables were wrong too, and logging each snapshot showed a base of 77 bytes.
- The property test of covers claimed that one is found whenever one exists. Its generator had not learned of increments.
- A check that each of a list of things is sound passes for an empty list. Where a result replaces good data, say what it must contain.
- A few thousand seeds say little. These faults came once in 20,000 to 170,000 seeds.

## Since then

Seeds 0 to 200,000 passed at 1d1e9e0, in about 15 minutes on 128 cores. After one more change, to the room that small bases may take, 32,000 new seeds passed.
