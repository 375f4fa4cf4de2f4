# What did the first eight audits find?

These are the rounds of [the audit](../tests/audit/README.md) before sources, spilling and `ALTER`, as they were written down then.

## The promises

**[641](641-which-of-the-first-promises-were-kept.md) has all 71 promises at full strength, with the latest result of each.** The table here has those that this
audit checks, and leaves out the known limits.

From the [README](../README.md), [the guarantees](../docs/guarantees.md) and the other documents. Every check looks at
every record of a round. "Local" marks what only the tests on one machine do.

The last two columns are results. [Round 6](#the-rounds), at 73302dd, was on separate machines, with losses of power and partitions.
The engine's quorums, detection of failures and checkpoints have changed since. [Round 7](#round-7) is of that engine, but **on one
machine, with no loss of power and no partition**. [Round 8](#round-8) is the latest. A dash is a promise that the round did not test. The letters are [violations](#what-it-found).

| | Promise | Check | Round 6 | Round 7 |
| --- | --- | --- | --- | --- |
| | **Saved** | | | |
| 1 | An acknowledged update is durable on two machines. | `answers_equal_recomputation`, after all lose power and one is destroyed | kept | kept through kills and emptied disks, which do not show a missing sync |
| 2 | It is never lost, through any series of crashes, resizes and repaired losses of a machine, also once logs are trimmed. | The same, after machines are destroyed in turn | kept | kept |
| 3 | It takes effect once, however often and wherever it is sent again, up to 1,024 batches later. A repeat is answered with the first time. | The same, on counter rows; `batches_take_effect_once_in_order` | kept | kept |
| 4 | Equal batches with different numbers all count. A gap, or a used or forgotten number with other rows, is refused. | The same, on `tally`; `bad_requests_are_refused` | kept | kept |
| 5 | A refused write never takes effect. One in doubt does so wholly or not at all, and a producer can find out which. | `bad_requests_are_refused`, `transactions_end_as_told`, `producers_can_find_out_what_is_saved` | kept | kept |
| 6 | An empty, old, torn or damaged disk is repaired, by the scrub if nobody reads it. With no copy left, the cluster says so and waits. | `test_faults_disks.py` | kept; local, but for empty disks | repaired (**L** is fixed); the scrub and the wait were not tested |
| 7 | A dump holds every table at one time, and is whole once it has its `dump.json`. | `test_a_dump_during_a_failure_…` | local; no dump was wrong, but **the test failed: K** | – |
| | **Right** | | | |
| 8 | At every complete time, each table and view equals its query over the writes up to that time: joins, aggregates, top-k, hot keys that move, and views and indexes created under load. | `answers_equal_recomputation`, and the benchmark's own checks | kept | kept |
| 9 | Upserts take effect in each producer's order, and within a tick in the order of producers' names. | The same, on `prices` | kept | kept |
| 10 | A retraction waits for its insertion as a negative count. | The same, on `notes` | kept | kept |
| 11 | A row that fails an expression fails reads of that view until it is retracted, and nothing else. | The same, on `ratios` | kept | kept |
| 12 | A transaction, `COPY` included, takes effect at one time, and concurrent `UPDATE`s all count. A statement, or a transaction, reads at one time. | The same, on `bank` and through `TransactionReader` | kept | kept |
| 13 | A complete time is final: no write lands in it, and it reads the same or fails as too old. | `complete_times_are_final`; `answers_equal_recomputation` through `Prophet` | kept | kept |
| 14 | `AS OF` reads the tick at or before its time, for as long as `retain` covers it. A time to come is an error. | `answers_equal_recomputation`, `errors_are_documented`, `bad_requests_are_refused` | kept | kept |
| 15 | Within a time a row appears once, and never with a zero count. | `changes_are_consolidated` | kept | kept |
| 16 | A view can be read on any node once `CREATE` returns, and on none once `DROP` does. | `errors_are_documented`, `bad_requests_are_refused`, through `Builder` | kept | kept |
| | **In order** | | | |
| 17 | A request sees every time that was seen before it began, on any node, whatever the clocks do. A subscription's times rise strictly. | `times_increase` | kept | kept; no clock was changed |
| 18 | No reader sees part of a time, or a short answer. A snapshot and its changes add up to the answer, also across resumes and for a slow reader. | `answers_equal_recomputation` | kept | kept |
| 19 | A subscriber at most 2 s behind can resume on any node, until 15 s after the cluster is ready again. | `subscribers_can_resume` | kept | kept |
| 20 | A healthy cluster sends a time every second, even when idle. | `a_calm_cluster_keeps_time` | kept | kept |
| | **During failures** | | | |
| 21 | The only symptoms are lag and the documented refusals. No node dies by itself. | `errors_are_documented`, `no_node_dies_by_itself` | kept | kept |
| 22 | No request waits more than 15 s. The check allows 2 s for delivery, and the time that its node was paused. | `no_request_hangs` | kept | kept |
| 23 | Nothing is refused without a cause. | `refusals_need_a_failure`, `full_memory_is_full_of_data` | kept | kept |
| 24 | With full memory or disks, reads go on. With full memory, so do deletes. | `reads_go_on_when_full`; `errors_are_documented` and `service_returns`, through `Dieter` | kept | – |
| 25 | Once a [quorum](../docs/guarantees.md#voters-and-quorums) runs, service returns within a minute with nobody's help, copies are made again, and there is no eviction loop. | `service_returns`, `no_outage_lasts_a_minute`, `a_ready_node_serves`, `a_calm_cluster_keeps_time`, `every_client_was_served` | kept, but see **H** and **I** | kept by the last build, after **L** |
| | **Small** | | | |
| 26 | Once compaction catches up, a worker stores at most three times its live records. So do its node's memory and disk, after their [allowances](../docs/memory.md#live-size). | `storage_is_within_three_times_live`, by `/status`; `nodes_weigh_within_three_times_live`, from outside | kept | kept by `/status`; not weighed |
| 27 | History is let go, however often nodes fail. | `history_is_let_go` | kept | kept |
| 28 | `--memory` bounds the whole process. | `memory_is_bounded`, by the kernel's peak | kept | – |
| | **Secure** | | | |
| 29 | The clients' ports serve nobody without TLS and the right password, and a right that was taken away stays so. | `bad_requests_are_refused`, through `Intruder` | kept | – |
| | **Promised since round 6** | | | |
| 30 | No acknowledged write is lost while fewer than `--copies` disks are [empty, damaged or rolled back](../docs/guarantees.md#disks-that-go-back-in-time) at once, in whole or in part. | `answers_equal_recomputation`, with that many spoiled | – | kept |
| 31 | One node's failure never waits for it. After a cold start, five voters or fewer wait for all and name those that they lack. Six or more, or trusted disks, go on without one. | `service_returns`; `waits_for` in `test_faults_disks.py` | – | the first kept; the rest – |
| 32 | Beyond the budget, a node that is told to discard committed writes exits, and keeps its folder. | `test_a_node_stops_rather_than_give_up_writes_…` | – | – |
| 33 | Views that are taken over from a checkpoint are right, whatever fails during the checkpoint or the takeover, and however the snapshots are damaged. | `answers_equal_recomputation`, with such faults | – | kept |
| 34 | Under `REPEATABLE READ` and `SERIALIZABLE` no update is lost. A conflict is SQLSTATE 40001, and writes nothing. | `answers_equal_recomputation` and `transactions_end_as_told`, through `Transferrer` | – | kept |
| 35 | Under `SERIALIZABLE` a transaction that writes has missed no row that it would have read. | `serializable_transactions_see_all_before_them`, through `TicketTaker` | – | kept |
| 36 | After `DROP PRODUCER` the rows stay, and the name starts again at number 1 on every node, with no batch taken for a duplicate. | `answers_equal_recomputation` and `producers_can_find_out_what_is_saved`, through `DroppedProducer` | – | kept |
| 37 | A relation that is dropped and created again is another: no time before its creation can be read. | `bad_requests_are_refused`, through `Recreator` | – | kept |
| 38 | Only a view in which nodes crash or get stuck is set aside. Kills and pauses from outside set none aside. | `errors_are_documented` | – | kept |

Not checked here:

- Rates, freshness and time to recover, which [the benchmark](../docs/results.md) measures.
- Types other than integers and text, most of SQL, `deltrie load`, the peers' port, and that a producer's newest stream ends its
  older ones, which other tests cover.
- That a node which has ended is evicted in about 0.1 s, and a silent one in about 1.2 s. Round 7 only measured it.
- That a takeover computes no view again (`test_takeover.py`), and that a view which does kill nodes is set aside (`test_catalog.py`).
- That a subscriber can resume after a silent cut, and is ended when its relation is replaced (`test_resuming.py`). Promise 19 does
  cover indexes that come and go.
- Deadlocks and `READ COMMITTED` (`test_isolation.py`), and that `DROP PRODUCER` ends an open stream (`test_producers.py`).
- The 4 s that a subscriber has after a second outage, and deletes on a full disk.
- The [known limits](../docs/limits.md#of-the-cluster), such as views and queries that are built to exhaust memory.

A transaction's time is taken from the first answer that holds its receipt, since SQL does not report it. A Flight request
that gets no reply is excused if its node failed meanwhile, since it may have been on a dead connection.

## The rounds

Five virtual machines of four cores held five clusters side by side, and the clients ran on a sixth. From round 3 on, all
had TLS and these flags. A loss of power drops all that was not synced. A fault hits whole machines, so a cluster saw only
those that hit its own.

| Nodes | `--copies` | `--workers` | `--memory` | Load |
| --- | --- | --- | --- | --- |
| 3, twice grown to 5 and drained again | 2 | 1 | 512MiB | The recorder, which at the end fills memory |
| 3, twice grown to 5 and drained again | 3 | 2 | 1GiB | The recorder |
| 5 | 2 | 1 | 512MiB | The recorder, which at the end fills memory |
| 5 | 3 | 2 | 768MiB | The recorder |
| 5 | 2; in round 3, 3 | 1 | 1GiB | `deltrie bench larchmont --mix hot --parcels-per-worker 500k --rate 235k --give-up-s 900`, for 18 minutes or more |

| Round | Commit | Faults | Updates, recorder and benchmark | Answers and subscribers' times checked | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | fc06521, ead04b0 | 103 and 14 | 238 and 393 million | 49,069 and 1,870,736 | A to F |
| 2 | 4f31ff6 | 101 | 135 and about 134 million | 38,074 and 820,816 | B, G |
| 3 | d7ebeeb | 116 | 296 and 253 million | 73,858 and 1,778,677 | none |
| 4 | 54b7ceb | 116 | 300 and 244 million | 74,470 and 1,266,378 | H, I |
| 5 | b508773 | 116 | 299 and 257 million | 73,077 and 1,306,133 | J |
| 6 | 73302dd | 116 | 277 and 268 million | 63,924 and 1,357,933 | none; K in the local tests |

From round 3 on, the faults were:

1. Fifteen of up to 45 s: power loss of one machine and of all, coordinators or a machine paused, partitions (one-way and
   partial too), lost and late packets, a disk capped at 20 operations a second, all disks full, and clocks that jump.
2. All lose power, and one is destroyed. It is replaced, and once that is repaired another is destroyed. Then twice, all lose
   power and one comes back empty.
3. Ninety-six short ones of the first kinds, 6 s apart. Thirteen of them cut all power.
4. A power loss while memory is full.

Since those rounds, a cold start of five machines or fewer waits for all of them. So in step 2, service is now due only
once the destroyed machine has been replaced.

Round 6 had 188 million of its updates on clusters with two copies. With the same program, 52 of the 53 local fault tests passed (K).
The clusters of three saw fewer faults than those of five, and the benchmark ends before the last.

An [hour's soak](095-does-the-mended-engine-pass-the-soak.md) at b508773, with 59 faults and 677 million updates,
passed, as did one at 54b7ceb: every answer was right, and memory, disk, threads and open files did not grow. The engine's one
later change, 73302dd, was not soaked. The first soak, at ca3ec57, had failed.
[Journal 094](094-why-did-the-first-soak-grow.md) has the three faults behind that, and one check that was replaced.

## Round 7

`tests/random_faults.py` ran local clusters while a table grew by 5,000 to 40,000 rows a second, so that checkpoints came often.
From a seed it draws these, each once before any comes again:

- One node, or all, killed or paused, at any moment or as a checkpoint's files are being written.
- Two more failures during a takeover, three during a cold start, and sixteen random steps that overlap.
- One disk fewer than `--copies` emptied, damaged and torn, or rolled back in whole or in part, with or without a cold start.
- A drain and a join, each with a failure of one node, or of all, in the middle.

**At 93f6fa0, nine runs kept every promise, and a tenth failed (L).** They had three to seven nodes, and two or three copies. The nine
had 145 million updates, 572 kills and pauses of a node, 18 drains, and 47 emptied, 15 damaged and 13 rolled-back disks. On that
busy machine, a batch was acknowledged again 0.2 to 0.6 s after one node was killed, and 1.3 to 2.0 s after one was paused (8 of each).

Two more runs ended early through the audit's own mistakes, and were repeated with their seeds. One waited for three copies on two
machines. In the other a paused node was ended, by all signs by the hang-up of the shell that had started it.

**With the last build of the round, which has the fix for L, three runs kept every promise.** Each was made once: seed 32, which had
found L, on three nodes, and seeds 22 and 33 on five, the last with two copies. They had 51 million updates, and each met every kind
of fault above. The longest gap between acknowledgements was 13.1 s, of which all nodes were down for 6 s. The other runs were not repeated.

## Round 8

The engine had since gained shedding, builds that resume, polls that begin before a tick commits, stages without an exchange, a new
way to copy snapshots, trimmed records of producers, and refused allocations. So `random_faults.py` now also checks these:

| | Promise | Check | Round 8 |
| --- | --- | --- | --- |
| 39 | A node that pauses, syncs slowly or is distant can be [shed](../docs/bad-day.md#slow-machines), and returns by itself. That costs only time, whatever else fails. | Every check, with such faults | kept |
| 40 | A view whose build is interrupted is right once it can be read. | `answers_equal_recomputation`, through `PersistentBuilder` | kept |
| 41 | No subscriber is given a time at which its view fails. | The same, through `RatiosSubscriber` | kept |
| 42 | An idle producer's last batch is still a duplicate. Earlier ones are that or are refused, and never applied. | The same, and `errors_are_documented`, through `IdleProducer` | kept |
| 43 | A statement that needs too much memory is refused, and its node stays within `--memory`. Small statements go on. | `bad_requests_are_refused` and `full_memory_is_full_of_data`, through `GreedyReader` | the first kept; **M** |

Each run was made once, **on one machine and with no loss of power**. `--network` adds partitions, one-way and of one link too, and
distant nodes. `--memory-mib` adds the greedy reader. Seed 801 had only the clients and faults of round 7.

| Seed | Build | Nodes, copies, workers | Options | Updates, millions | Answers and subscribers' times | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 801 | ba5286e, release | 4, 3, 2 | | 27 | 9,105 and 163,709 | none |
| 802 | ba5286e, release | 5, 3, 1 | network | 22 | 7,253 and 140,342 | none |
| 803 | about 6850d97 | 4, 3, 1 | network | 23 | 8,732 and 180,594 | none |
| 804 | about 6850d97 | 5, 2, 2 | | 20 | 8,205 and 154,445 | none |
| 805 | about 148b820 | 4, 3, 1 | network, 1 GiB | 24 | 9,133 and 195,853 | none |
| 806 | about 148b820 | 3, 2, 3 | network, 1.5 GiB | 25 | 8,308 and 173,779 | none |
| 807 | d96305f | 5, 3, 2 | network, 1.5 GiB | 22 | 7,514 and 164,823 | none |
| 808 | d96305f | 3, 3, 1 | | 17 | 5,505 and 117,849 | none |
| 809 | 1d1e9e0 | 4, 3, 2 | network, 1 GiB | 11 | 4,494 and 95,581 | **M** |
| 810 | 1d1e9e0 | 3, 3, 1 | | 13 | 4,654 and 94,411 | none |

The last two were too short to meet every kind of fault, and neither met a damaged disk. Seed 805 first ended early through the audit's own
mistake, and was repeated: it killed all nodes before `deltrie drain` had been answered. Apart from these runs,
[a leader was found to resign after its own stall](285-why-did-leaders-resign-on-an-overloaded-machine.md), which is mended.

**These runs miss rare races.** Seeds 801 to 806 passed on builds from before 5b1541b, which mended a way for an empty snapshot to replace a good one.

## What it found

No update was lost or doubled, and no answer was wrong. Journal entries [080](080-do-the-promises-hold-on-real-machines.md)
and [082](082-what-did-the-audit-itself-miss.md) have the detail.

| | Violation | What became of it |
| --- | --- | --- |
| A | With one disk capped, transactions, `DROP` and batches waited over 20 s with no answer. | Fixed in 2f80c8f. A local test then found that a wait for a lock was still counted apart; fixed in 0297c31. |
| B | While failures came less than 15 s apart, no history was dropped, and each rebuild took longer than the last. The benchmark's cluster acknowledged nothing for 300 s. | 2f80c8f mended it only for one node that keeps failing. Fixed for coordinators too by a8ddc82. |
| C | After all disks had been full for 18 s, service came back only 14 s after there was room. | Left as it is: it is within the minute. |
| D | With all disks filled at once by another program, no read was answered. | Fixed in 13f929c: a node keeps a little room in a file, and lets go of it. |
| E | After a slow tick, a subscriber that was 1.85 s behind could not resume. | Fixed in 27e829e. |
| F | `deltrie drain` gave up when a third node did not answer. | Fixed in 036a415. |
| G | Two `CREATE MATERIALIZED VIEW`s that met several failures in a row waited 17.9 s and over 20 s. | Fixed by a8ddc82. |
| H | On slower machines the benchmark's cluster took 6 to 10 s to rebuild, longer than the gap between faults, and each fault started it over. It had no tick for 62 s, and its freshness reached 233 s. In round 5 those were 47 s and 201 s, and in round 6, 41 s and 51 s. | It is only lag, but in round 4 it missed this audit's limit of a minute. The cluster was right, and whole 24 s after the last fault. Since 48e8764 views are taken over from checkpoints, and not rebuilt. **That load has not been audited again**, and a view that is in no checkpoint still [starts over](../docs/limits.md#of-the-cluster). |
| I | After a partition of 3 s, one node's requests to one other went unanswered until a power loss 58 s later. It said that it was ready, served no subscriber and hardly any read, and took up to 18 s to refuse. | Since b508773 a link that answers nothing for 5 s is replaced. **The cause was not found**, and we could not make it happen again, so rounds 5 and 6 do not show that this cures it. |
| J | A batch reached a node that was left out for its slow disk. It waited 9 s for the node to rejoin, and then for room, as all disks had been filled. It was refused after 18.5 s. | The wait for room was not counted with the wait for a failure. Fixed in 73302dd. In round 6 no refusal for want of room took over 12.2 s. |
| K | In a local test, with no fault under way, `deltrie dump` gave up because a view or an index was created or dropped while it ran. | It said so, and wrote no `dump.json`. Fixed after the round, in the command and not in the node: only a change of tables now ends a dump. |
| L | Two of three nodes came back from a cold start with most snapshots damaged. One of them was found unfit in six generations, which held ticks up for 8 s. It was then left out for 64 s, so the cluster had two copies, and the run's minute for every node to be ready ran out. | No answer was wrong. Fixed in the last build of the round: a node that has met damage verifies snapshots before it takes them over. `random_faults.py --seed 32`, which found it, now passes. Each damaged node was still evicted once, for 8 s at most, and all copies were whole within 37 s of the start. A seed fixes the draws, but not the timing. |
| M | A transaction of three rows was refused with SQLSTATE 53200, just as a greedy query on the same node reached its limit. It was one of about 11,000 in the runs with such queries. | It was told that nothing was applied, and nothing was. The likely cause, that a `COPY` was charged 64 KiB at a time, is mended. A shorter run of that seed then kept every promise, but its 1,682 transactions are too few to prove the mend. |
