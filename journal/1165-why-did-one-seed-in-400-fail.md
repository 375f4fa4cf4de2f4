# Why did one seed in 400 fail?

**The problem.** [Two failures](1130-why-did-slow-disks-end-terms.md#what-the-simulation-met) of the whole-node simulation came and went as changes moved the seeds. Neither gave a wrong answer.
We replayed both on the build that had met them, with prints that changed no digest.

## A cheap view was costly

A round that catches a view up [earns](1015-which-lagging-view-is-to-blame.md) the time of a tick's allowance, at 500 ns a row. The simulation divides that allowance by up to 4,096, so that a few rows take many steps.
A round thus earned 61 µs where it should have had a quarter of a second, and one reading of the clock was feigned to take 100 µs. In nine such seeds, all 12,273 rounds were costly.
So any view was emptied that happened to lag for 5 s. Joins and faults only made it lag. **No real node was affected,** since only tests lower the allowance.

| | The most that a round took of what it had earned, in seeds 358 and 457 | |
| --- | --- | --- |
| Before | Over 70 times, in 358 | |
| At least a quarter of a second, as in a tick | 0.38 and 1.09 | Steps grow with the input, and its share had not. Long rounds, which are the ones that get emptied, stayed at risk. |
| **The base allowance is worth a quarter of a second, and input in proportion** | 0.04 and 0.15 | Chosen. With the default allowance it is the same rule as before. |

The most in four hard seeds was 0.40. Seeds that feign 5 ms a reading still have costly views, and their clients still accept the refusal.

## A replica's increment differed

The replica's batch lacked one row, whose key hash lay outside its shard. A node had joined during a checkpoint, and the new generation had split that shard. The owner rightly kept the wider snapshot that it had written,
with its [recipes](1050-what-need-not-be-sent-to-a-replica.md). But a recipe names no key hashes, and the replica offered the changes of the narrower shard.

An owner now leaves gaps only in a snapshot of exactly the shard that is asked for. No message has changed, and the assertion is as it was. Seed 23 now runs as before up to that moment, and passes.
Nothing wrong could be kept: a section is written only once it has the owner's digest. The cost was a second request and a warning.

We had suspected the restart and the recomputed view of that seed, which had no part in it.

## Checks

At 335edc44, 1,590 new seeds passed: 600 plain ones, and the rest shared among the eight variables that `seeds.rs` uses.

The tests are `under_a_lowered_allowance_a_view_is_costly_only_if_it_takes_longer_than_its_rows_stand_for` in `dataflow`, and `a_replica_of_a_shard_that_has_been_split_off_is_sent_all_of_the_wider_snapshot` in `node`.
