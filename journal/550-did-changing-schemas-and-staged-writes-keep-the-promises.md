# Did changing schemas and staged writes keep the promises?

A new catalog, `ALTER`, sequences, staged writes, a new rule for the time of a read, aggregates on the owners and a new pace of ticks all landed within two hours. A model that wrote
none of them ran these, on debug builds. The machine had three to nine times as much work as cores.

| Check | Engine | Size | Outcome |
| --- | --- | --- | --- |
| Simulation in six modes, seeds from 5,000,000 | 379d3c6 | 2,550 seeds | one failure, finding 5 |
| An outside record of clients, seeds 1 and 2 | 379d3c6 | 2.4 million updates, 880 transactions, 2,524 answers, 15,457 subscribers' times | right answers; finding 4; full memory not reached |
| `tests/random_faults.py --network`, seed 5501 | 379d3c6 | 2.3 million updates | every promise kept |
| Seed 5502, `--memory-mib 384` | 379d3c6 | 5.9 million updates, 158 s with memory full | every promise kept |
| `tests/faults/test_faults_changes.py`, which is new | 379d3c6 | two runs | findings 1 and 2 |
| `tests/queries/test_reads_beside_writes.py`, which is new | 379d3c6, d67d28e | 16 queries, beside kept, staged and negative rows | right answers; finding 3 |
| Simulation, seeds from 6,000,000 | d67d28e | 1,600 seeds | no failure |
| The outside record, seed 3 | d67d28e | 1.5 million updates, 543 transactions, 1,515 answers | every promise kept; full memory not reached |
| `random_faults.py --network`, seed 5503, four nodes | d67d28e | 6.4 million updates | every promise kept |
| `test_faults_changes.py`, and `test_faults_round_trip.py`, which is new too | d67d28e | ten runs, and three | right answers |
| Simulation, seeds from 7,000,000 | 5b12e8b | 720 seeds | no failure |
| `random_faults.py`, seed 5504, four nodes; the three new tests | 5b12e8b | 4.1 million updates | every promise kept |

That is far fewer seeds than the 200,000 that a change to recovery calls for. Kafka, JSON, arrays, enums and the migration of old folders were not checked.

## Findings

1. **A subscriber's columns changed when its node failed.** The Python client resumed `SELECT *` after an `ADD COLUMN`, and the star was expanded again. Its retractions then matched no row
   that it had given. The clients now name the columns when they resume. A program that resumes by hand must do so itself.
2. **An `ALTER TABLE` whose node was paused said that the table had been dropped.** Only its staged successor had. It now gets SQLSTATE 40001.
3. [A staged deletion lacks memory on a small node](bugs/bug-new-a-staged-deletion-lacks-memory-on-a-small-node.md). It is open. The test of reads was moved to 1 GiB for that reason.
4. **A `DELETE` of 48 MB held its table's producer for 24 s.** At 512 MiB it is staged, in parts of 2 MiB that each take a tick, and ticks took up to a second. That wait is documented, but it is new for deletions of this size.
5. In seed 5400293 with lookups, every worker stalled for up to 20 s at a time, and a healthy view was set aside. That is documented too. But a stall that all nodes share is no fault of a view, and it costs that view for good.

**A false alarm.** The outside checker called 36 answers of seed 1 wrong. It takes all reads after a plain `BEGIN` to share one time, and that has been `READ COMMITTED` since before this work. The figures above leave out
such reads, of which there were 413. Without them no answer differs.

One `INSERT` of 20,000 wide rows got 53200 at 1 GiB, with `generate_series` in its select list. With that in `FROM` it went through. This was not looked into.

## The fault tests that were changed

| Test | Verdict |
| --- | --- |
| `known_cuts.rs` | As strict. Each of 28 sets of cuts also met its limit under ten timings. Seed 538 is not in the table, and so still draws its cuts. |
| `the_last_disk_to_come_out_of_a_stall_that_all_shared_is_left_alone` | The old test was wrong. Started at 20 other moments, it evicted a node in 56 of 160 runs at 72e08a1, and in 39 now. With `end_syncs` none does, nor if each disk's sync ends with its own stall. |
| `the_lead_soon_comes_to_a_voter_that_can_go_on` | Wider, but looser. It demanded progress within 120 s of one timing. It now demands that of a third of 40, and 600 s of all. The known issue named only 62 s, and now names 347 s too. |
| The simulation's stalls, cut from 20 s to 4 s | The fault was new, and demanded more than is promised: see finding 5. The checks are the same, but no tick now stays open for 13 s by one stall. So overdue ticks are hardly tested, as [520](520-how-does-a-read-learn-its-time.md) says. |
| `repair.rs`, `placement/tests.rs`, `test_faults_processes.py` | Stricter. They only gained assertions and cases. |
| `test_hostile.py` | As strict. The query that now streams must still keep the node within its memory, and another that grows must be refused. |
| `test_random_sql.py`, with `ALTER` | Cut to a third of its queries. It was new. |

The other tests that went were of refusals that are now features, or of `delete_in_parts`, which staged writes replace.
