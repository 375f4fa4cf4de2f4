# What did the audit itself miss?

## The problem

The [second round](080-do-the-promises-hold-on-real-machines.md) of the [audit](../tests/audit) left two violations, and the engine
changed after it. The worse one, B, was found by reading logs: one cluster had acknowledged nothing for 79 s, and the checker
said that every promise was kept. So before the next round we listed the promises again, from the documents alone, and asked of
each check whether it could fail.

    python audit/keeper.py keeper.log deltrie node ...            # on each machine
    python -m audit record run.jsonl H:P H:P H:P --credentials DIR
    python -m audit check run.jsonl */keeper.log

## The gaps

| Before | Now |
| --- | --- |
| Nothing objected to B. | `history_is_let_go` and `no_outage_lasts_a_minute`. Given round 2's records, the first objects to all four and the second to one. |
| Peaks of memory, nodes' exits, and reads on full disks were read by hand. | Each has a check. |
| "Within three times" took the engine's own count of updates. | Memory and disk are also weighed from outside, against the random bits that were sent. |
| Memory was called tight, but was never full on separate machines. | A client fills it until it is refused, a machine loses power, and another client deletes it all. |
| One slow answer from a node's `/health` excused any wait on that node. | A wait that ends in a reply is excused only for as long as the node was silent. |
| `AS OF` only read times that `retain` covers. | It also reads times that nothing keeps, and times to come. |
| No two batches were equal, and the only gap in numbers was of 2,000. | `tally`'s are all equal, and one gap is of 1. |
| Idle time, `DROP`, passwords and rights were not looked at. | They are. |

Each new check has a forgery in `test_faults_checker.py`. But a forgery does not show that the machines' loss of power is real. So
we ran three nodes of d7ebeeb with `fsync` and `fdatasync` made to do nothing for the last second or so before all lost power. Six
checks objected, among them `answers_equal_recomputation`, `batches_take_effect_once_in_order` and `transactions_end_as_told`.

One gap was made by a fix. Since d7ebeeb a node knows a copied log by its time of birth, and the local tests rolled disks back by
copying, so they had become easy. They now put the old bytes back into the very files, and pass.

## Where we were wrong

We first took every slow `/health` for a pause, and subtracted only its length. On round 2's records that found 75 waits of
18 to 31 s. Those that we looked at all began at a loss of power: the connection was dead, and the node was back so soon that the
probe took just the second of one repeated SYN. Postgres clients now send keepalives, so for them a dead connection ends at once.

Round 4 had one such false alarm left: a slow subscriber read what was buffered, and began to wait 5 s after its node had lost
power. We left the check as it was, and gave Flight's clients pings too (b8315fd).

## The rounds

The machines, clusters and faults are on [the audit's page](640-what-did-the-first-eight-audits-find.md#the-rounds). Each round is one run. The figures
are of the stretch with a fault every 6 s. Rounds 3 to 6 drew the same faults, and round 2 others of the same kinds.
By our mistake the benchmark's cluster had three copies in round 3, where round 2's logs point to two.

| | Round 2, 4f31ff6 | Round 3, d7ebeeb | Round 4, 54b7ceb | Round 5, b508773 | Round 6, 73302dd |
| --- | --- | --- | --- | --- | --- |
| Faults in the stretch | 85 | 96 | 96 | 96 | 96 |
| The machines' speed: loading the benchmark's parcels | | 0.9 s | 1.6 s | 1.2 s | 1.3 s |
| Most stored updates in a recorded cluster, millions | 19.8 | 9.7 | 10.1 | 9.7 | 9.0 |
| Longest without an acknowledgement, recorded clusters | 79 s | 5.7 s | 14.7 s | 17.5 s | 9.1 s |
| The same, the benchmark's cluster | 300 s, and it gave up | 16 s | 60 s | 47 s | 41 s |
| Requests that waited too long, in the whole round | 2 | 0 | 2 | 1 | 0 |

Round 3 was clean, and round 4 had the same faults on machines that were slower. It found two things. Neither lost data or gave
a wrong answer.

**H: recovery can lose the race without feeding on itself.** After all lost power, the benchmark's cluster took 6 to 10 s to
rebuild. The next fault came sooner, and started the rebuild over. There was no tick for 62 s, and two other gaps were of 49 and 44 s.
Unlike in B, history was let go whenever ticks ran. But the load does not wait, so its backlog came all at once, and the cluster
stored up to 96 million updates and used 772 of its 1,024 MiB.

**I: one direction of one link stayed dead.** A partition of 3 s began just as shards were moving. After it, one node's requests
to one other were never answered, while ticks and the other direction worked. So the node was a member and said that it was ready,
and for 64 s gave no subscriber a time. Only the next power loss ended it. The audit noticed by luck, since two of the refusals took
over 17 s. `a_ready_node_serves` now looks for the thing itself, and objects to that record alone of the four. We could not make it
happen again, in 107 such partitions on one machine and 38 on five. Dropping all packets of one connection does not do it
either: 54b7ceb recovers from that within 7 s.

Round 5 repeated everything after b508773, which replaces a link that answers nothing. I did not come back, but it was rare before,
and links were given up only during the long faults. So what speaks for the fix is its own test, and the cause is still unknown.
H came back, with gaps of up to 47 s. And there was one new finding.

**J: two waits still add up.** A batch waited 9 s for its node to be let back in after a slow disk, and by then all disks were
full, so it waited for room as well. It was refused after 18.5 s. Earlier rounds had the same two faults, and no batch that waited
out both. Since 73302dd they count together.

Round 6 repeated everything at that commit, and no check objected. H was still there, with gaps of up to 41 s. Of the local tests,
one failed, and we did not run it again. **K:** its last `deltrie dump`, with no fault under way, gave up because the recorder had
created or dropped something meanwhile.

What round 3 showed that is within the promises, but worth knowing:

- The longest outage with room on the disks was 17 s, after all lost power and one machine never came back. In the cluster whose log
  we read, 5 s went to the election, and 8 s to waiting for the lost node.
- Faults 6 s apart are still about as fast as the benchmark's cluster can recover. Its rebuilds took up to 6.8 s, and its freshness
  reached 26 s in that stretch.
- With memory full and a machine lost, a node reached 92% of `--memory`. In round 5 one reached 96%.
- `deltrie drain` fails at once if the node that it asks has just restarted. It said why, and worked when run again.
