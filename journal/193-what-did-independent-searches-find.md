# What did independent searches find, once the known faults were mended?

## The problem

Two searches of f0d07c3 had each found dozens of faults within hours, although its tests and its audit passed. So mending
those examples says little. The question is what fresh, independent searches find next.

## The method

Each search had one area, read its code, and proved each suspect on real processes. Each then mended the class, with a
test. Every round started afresh, and each search took 15 to 40 minutes on a busy machine. They also checked the
fault tests that earlier fixes had replaced.

## What was found

| Round | Area | Proved | Mended in |
| --- | --- | --- | --- |
| 1 | Writes, reads, dumps | A write that took effect and then failed, so that a retry doubled it. Wrong `_diff` filters after a transaction's own writes, and write skew through them. A cursor that survived `ROLLBACK TO`. `RESET` dropping the isolation level. A commit to two tables that starved. Unread `RETURNING` rows filling memory. A load that could not be run again. | 364a20e, 770d5a8 |
| 1 | Consensus, catalog, recovery, hot keys | The consensus log passing `--memory`. One node's restart stalling writes while it planned 549 views. A shared join that paired rows before it filtered them. | fa76c0f, 4e593bf, 8a2dbac |
| 1 | SQL and operators | Five wrong answers, among them `1e40 + 1 - 1e40`, `floor(log(10, 1000))` and two in regular expressions. Two ways to pass `--memory` with huge texts. Closing an unknown cursor succeeded. | 6491b2b, 8e4a2f8, ba29a24 |
| 2 | SQL that writes | `COPY` dropping lines that end in a carriage return. A long `INSERT ... UNION ALL` that doubled rows. One `random()` for all rows of `DELETE ... USING`. `READ ONLY` outliving its savepoint. A view that 8a2dbac had broken. | d558145, 45c344d, e29b0f7 |
| 2 | Control, exchange, hot keys | A large row that could never cross a slow link. Large batches waiting behind another table's lock. | 527eb54 |
| 2 | Checkpoints, snapshots, takeover | Deletes that jammed a full disk. A view larger than the disk stopping inserts. A chain that was fetched again and again. | 7991712, 899374a |
| 3 | Partitions, catalog, control | A large catalog on the probes' link, which caused a loop of evictions. A follower that never caught up on a slow link. | c6037c6, 8005dfb |
| 3 | Subscriptions, joins, compaction | An idle worker passing three times its live records, through the history that checkpoints hold. | bd96be5 |

**No round came back empty, so there are more.** What changed is the kind: none of these lost a write to a failure of
nodes or disks.

## Beside the searches

**The random tester** ran four times, each on new seeds, after mending what the run before had found.

| Queries | Found |
| --- | --- |
| 57,300 | `power('-Infinity', 0.5)` gave no error. A float was printed differently. Once PostgreSQL itself was wrong. |
| 53,500 | `exp` gave 0 and no error on underflow. |
| 51,600 | A scalar subquery turned infinity into the largest float. A product of decimals was rounded, which is documented, but which the tester does not allow for. |
| 51,700 | Nothing. |

All but the product of decimals are mended. At that rate, another run may well find more.

**The hostile generator still fails.** It had passed a few short seeds on a debug build. On release builds, a run of half an
hour failed within a minute, and 8 of 12 further seeds took a node past its 512 MiB within 150 s, one to 16 GB.

Most of the worst was `lag` with a long default, which the library leaves out of a call's arguments. That is mended, and
the sort keys of `array_agg` are now counted. On the same 12 seeds, **five still pass the limit**, up to 1,158 MiB, and in five an
acknowledgement waits over 2 s, up to 6.1 s.

| What was running | Cases |
| --- | --- |
| A node passed its limit | 213/2/359, thousands of sums; 214/0/189, many ordered `array_agg`; 224/2/250, a full join of texts; 224/1/73, `VALUES` of long texts; 228/1/34, a crowd of `UNION ALL` |
| An acknowledgement waited | Mostly a hostile Flight batch: 212/2/1, 213/2/635, 225/2/11, 228/2/6 |
| With `--views`, on an earlier build, all nodes passed their limit | 101/3/1333, a view with deeply nested subqueries |

Bounding each operator's appetite by a formula has now missed a case each time that it was attacked. The next attempt should
stop the allocation itself. [240](240-how-is-a-statement-stopped-at-its-memory.md) did that, and has the runs since.

## What the checks of replaced tests found

Four replacements had become weaker without need, and were restored: two cases of the consensus tests (3b511b9), the bounds
on nodes that pause or flap (e73f733), the disk's bound, which for a while weighed a model instead of files, and a long
comparison of rows. One test's workload had been changed to make it pass. The system was at fault, and the old workload is back (1b1842d).

One guarantee was given up on purpose. A node that was killed every 3 s used to be let in less and less often, at most 25 times
in 100. Now a visible death earns no ban, since a takeover is cheap and a rolling restart must not be slowed. Nodes that fall silent, or that
crash on joining, are still held to the old bound.

## Wrong guesses

- A mend is a good place to look for the next fault. 8a2dbac broke a view within the hour, and the tests' own random seeds caught it.
- Refusing `CREATE` at once while memory is full looked safe. It refused a `CREATE` just after the `DROP` that had made room.
