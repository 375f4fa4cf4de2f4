# Can the seeded tests find these bugs?

## The problem

Four wrong answers got past both the test of recomputation and the simulation ([1200](1200-what-outlives-a-tick-that-never-commits.md), [1201](1201-when-do-several-owners-parts-add-up.md)). Each takes two rare states at once. And two planted mistakes had been swapped for easier ones because the simulation did not meet them: a shared sync that is skipped, and a message that is trimmed in silence.

## What we added

- **Recomputation** has a test whose seed draws all its circumstances: stacked, failing and clock views, shortages, staged writes, from no history to much, lean snapshots, shards that are saved at different moments, and short tails. It reads every recent time, also at the moment when a generation has loaded, and checks the changes between them.
- **The simulation** can aim a fault at a `host::Moment`, which the node's code names. `SIMULATION_STACKED` has clock, failing and rebuilt views with others on them, small nodes, owners that are late for a push or die in mid-answer, and memory that runs out. `SIMULATION_SHARED_SYNCS` has all lose power just after a shared sync, and harms the other copies' disks.

## With each fix taken out

All in the tests' build.

| Taken out | Found by | In |
| --- | --- | --- |
| History is given up only at a commit | Recomputation, by the assertion on entering | 3 seeds of 40 |
| That, and the assertions too | Recomputation, by wrong rows | 2 of 100 with a first version of its draws, and **none of 600** with the last |
| A view's `since` counts those beneath it | Recomputation: an answer where it should fail | 4 of 200 |
| So does its frontier | The same | 1 of 200, which is now always run |
| A view of the clock is read at ticks | Recomputation, by its changes | 11 of 100, with the first version |
| That, and the check of the last row, with the rounding back on the subscriber's node | The simulation: a subscriber has a row too many | 1 of 25 |
| Pushes compare hot keys (`UncomparedHotKeys`) | The simulation | The 6th, 7th and 41st seed, in three versions |
| `UnsyncedGroup` | The simulation: no node has the shard | The 2nd seed |
| `SilentTrimming` | The simulation | The 19th seed |

The second row is the case for assertions: the state is common, and the wrong row is rare.

## What failed

- **Pausing a node to make its ticks share a sync** did so in 2 seeds of 50. With two ticks open, two records wait together only if the log's task is late, and not the node. Delaying that task gave 175 blackouts in 150 seeds.
- **Nothing was trimmed** in 25 seeds on nodes of 16 GiB, even at the smallest scale. A message's limit follows from memory, so nodes are now drawn smaller.
- **No view was emptied** in 200 seeds that filled a node's memory, since a step of a few rows never asks for any. That threshold is now scaled like the others.
- **An error that comes and goes** was too rare for the `since`, at 1 seed in 300, until mistakes were drawn with their corrections.

## What else they found

A replica that works an increment out from its tail can get other bytes than the owner has, if the tail is of a view of the clock and from an earlier owner. It then copies the snapshot whole, as designed. Only the simulation's assertion that this never happens was wrong.
