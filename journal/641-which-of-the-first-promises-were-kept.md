# Which of the first promises were kept?

This is the list as it stood at c356bd0, with its runs. [Today's list](../tests/PROMISES.md) replaces it.

These are all that the project's requirements, its documents and `deltrie --help` promised at f0d07c3, at full strength. They were
written down in an audit that was independent of the work on the engine. **None is ever dropped or reworded.** Where a fix forced a change, that is
[listed as its cost](#what-fixes-cost). Measurements, aims and the dialect's listed differences are not promises. A **carve-out** is
a known limit that takes something back from a promise made elsewhere: it counts as a bug.

<!-- summary -->
**At 408d7df, 53 of the 71 were kept, 18 were broken, and none went unchecked,** though P44 was not measured again. Of those kept, 15 are kept only as a fix has changed them.
<!-- end -->

*Source:* B is the requirements, and U their sentence about killing, pausing, cutting off and restarting. The others are R `README.md`,
A `ARCHITECTURE.md`, and in `docs/`: G guarantees, C clients, Q sql, O operations, M memory, H hot-keys, S security, N monitoring, T tutorial.

*Checked by:* a name is a check of the **history**. That is a program apart from [this audit](../tests/audit/README.md), and is not in the repository.
It runs three or five nodes as processes, with two or three copies and TLS, and records all that 31 clients send and get back.
Meanwhile nodes are killed, paused, cut off, restarted, emptied, rolled back, added and drained, and memory is filled. Seeds above 7 also damage
files, slow or cut links, stop all nodes at once or twice running, restart them in a storm or in a commit, and drain a paused one.
Those from 13000 cut links briefly, fail a disk's snapshots during a repair, and start a full cluster cold. It does not cut power or move clocks.
A number is a **case**: a reproduction of one known bug on real processes. Once that bug is
mended, the [journal](README.md) has it and its test under that number. A **script** tries, on real processes too, what neither of those has.

*Results:* a promise is broken if the history, one of its cases or a limit that the documents admit breaks any part of it. "Kept" means
only that none did. "History (19)" means that the history showed it, by the cause of case 19.

## Writes

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P1 | An acknowledged write is synced on at least two machines (only `--copies 1` gives that up), and on every node that keeps a copy. With too few machines for two copies, writes are refused. | B; R 1; G Writes; T 2 | `saved`, with disks emptied; 51c, 79a; scripts: power cuts beside a hot key; one machine | kept in history; **broken** by 51c | kept | 408d7df |
| P2 | An acknowledged write is never lost, nor is data that can't be replaced. **Carve-out:** two cases of a rolled-back disk, unless `--wait-for-all-voters`. | B; U; R 1; G Writes, Failures | `saved`, `sql_saved`, `ddl_saved`; 00, 08c, 19, 32, 40e, 50, 51, 58a, 60, 73, 86, 100; scripts: upgrades from three releases, and files that are copied in | **broken**: history (19) | kept in history; **broken**: [a write on two lost disks of three](bugs/bug-new-a-write-on-two-lost-disks-of-three.md), while the third machine is down, [empty seeds that still have `--expect`](bugs/bug-new-empty-seeds-with-expect-found-a-new-cluster.md), and [a file of another cluster](bugs/bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md) in place of one that 1e53fc6 or earlier wrote | 408d7df |
| P3 | A write is never applied twice. A batch sent again under its number, to any node, takes no effect, and is answered with its first time and `duplicate`. The last 1,024 of each producer are remembered, also when memory is full. | B; R 1; G Writes; C Flight; M One budget | `once`, `answers`; 30; scripts: 1,024 batches again on another node; upgrades, and full memory | kept in history; **broken** by 30 | kept, [as changed](#what-fixes-cost) | 408d7df |
| P4 | A gap, a number older than 1,024 batches, or a used number with other rows gets `FAILED_PRECONDITION`, names the next number, and is never applied. | G Writes; C Flight | `bad_batches`, `answers`, `superseded`; a script: an old stream on a node that is cut off; the simulation | kept | kept, [as changed](#what-fixes-cost) | 408d7df |
| P5 | A Flight batch (64 MiB), a statement, a `COPY` or a transaction (1 GiB) takes effect wholly, at one time, or not at all. | G Writes; C Transactions, Flight; O Loading | `atomic`, `answers`, `ddl_whole`; 106; a script: Flight SQL under kills | kept in history; **broken** by 106 | kept | 408d7df |
| P6 | An error says whether the write may have taken effect. Only `UNAVAILABLE`, `ABORTED` and 40003 leave that open. After 57P03, 40001, `INVALID_ARGUMENT`, `NOT_FOUND` or `RESOURCE_EXHAUSTED` it did not. | G Writes; C both tables | `sql_saved`, `in_doubt`, `ddl_undone`; 101, 102, 108a; scripts: Flight SQL under kills; 40003 on stalled disks and without a quorum | kept in history; **broken** by cases | kept | 408d7df |
| P7 | Batches are answered in order, and a producer may be 1,024 ahead. Its newest stream ends its older ones. `DoAction producer` gives its last saved number and time. | C Flight | `once`, `saved`, `superseded`; scripts: 1,024 ahead, and the ending of streams | kept | kept | 408d7df |
| P8 | A batch may have any types that convert without loss. A bad one is refused whole, naming column and row. Once a table is dropped, even its duplicates get `NOT_FOUND`. | C Flight | `old_batches`; 08c, 28b, 40e, 109, 123 | **broken**: history (08c) | kept | 408d7df |
| P9 | In a stream of updates to an upsert table, a row replaces the one with its key, and a negative count deletes by key. | Q Tables | `upserts`; 11, 40j, 40n | kept in history; **broken** by cases | kept | 408d7df |
| P10 | A retraction with no row stays as a negative count until it is cancelled, so the order of arrival never matters. `negative_rows` lists them. Sums, joins and subscriptions carry them, and `SELECT` passes over them. **Carve-outs:** a view and its query may then differ, and `TRUNCATE` leaves them. | G Answers; Q Negative counts | `negative_counts`; 58c, 58d, 122; a script: limits over negative counts | kept in history; **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |

## Answers

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P11 | At every complete time each table, index and view equals its query from scratch over all acknowledged input up to that time. No failure costs a right answer. | B; U; R 2; G Answers | `answers`; 05, 20, 40a, 40b, 52, 58c, 117b; a script: files that are copied in | kept in history; **broken** by cases | kept in history; **broken**: [a file of another cluster](bugs/bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md) can be read as one that 1e53fc6 or earlier wrote, and its rows served | 408d7df |
| P12 | Each row or key appears once in a time's changes, and never with a count of zero. | B; G Answers | `consolidated` | kept | kept | 408d7df |
| P13 | A request that starts after an acknowledgement or a read of time T, on any node, sees T or later. | G Answers; T 2 | `in_order`, `ddl_saved`; 104c; scripts: the catalog of a node that is cut off; clocks that jump | kept in history; **broken** by 104c | kept | 408d7df |
| P14 | One statement reads everything at one time, which `current_tick()`, `now()` and Flight's `time` name. | G Answers; Q Additions | `atomic`, `answers` | kept | kept | 408d7df |
| P15 | A complete time never changes: it reads the same, or fails as too old (72000, `OUT_OF_RANGE`). | G Answers; C | `final`, `old_times`; 08a, 40c; a script: files that are copied in | **broken**: history (08a, 19) | kept in history; **broken**: as P11, since past times then have those rows too | 408d7df |
| P16 | `AS OF` reads a past time while `retain` covers it or a reader holds it. | Q Tables, Additions | `retained`; 119e; scripts: a time within an outage; upgrades | kept in history; **broken** by 119e | kept, [as changed](#what-fixes-cost) | 408d7df |
| P17 | A row that makes a view's expression fail makes reads of it, and of views on it, fail, and ends their subscriptions, until it is retracted. Writes and other views go on. | G Answers; Q Errors in views | `view_errors`; 29, 117 | kept in history; **broken** by cases | kept | 408d7df |
| P18 | SQL means what it does in PostgreSQL 15, but for the listed differences, and the same in a view as in a `SELECT`. Errors have its SQLSTATE or class. | Q top, Differences | 10, 12, 16, 17, 32 to 35, 40h to 40o, 58e, 91 to 99, 104, 64, 121, 124 to 127; scripts: queries that were once wrong, and decimals and nanoseconds as parameters | **broken** by cases | kept | 408d7df |
| P19 | What is not supported is refused by name, and for a view at `CREATE`. | Q top | 01, 32, 41e, 90, 108b | **broken** by cases | kept | 408d7df |
| P20 | Overflow is an error. A sum of floats is exact, and never drifts or depends on order. | Q Types, Numbers | 12, 40k, 118 | **broken** by cases | kept | 408d7df |
| P21 | In a view that compares with `now()`, rows change at the first tick at which they should. | Q Time in views | `time_in_views`; a script: nested comparisons through restarts | kept | kept | 408d7df |
| P22 | `CREATE MATERIALIZED VIEW` returns when the view can be read. `CREATE` and `DROP` take effect at once. Cancelling a build, or its timeout, drops what was built. | Q Tables; C Transactions; H Large changes | `catalog`; 100, 108a, 110a; a script: a build that is held up | kept in history; **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P23 | Answers are exact while a hot key is spread and gathered (10 to 20 s after it cools), and through a failure in the middle. It needs no configuring. | H Hot keys | `hot_keys`; 20, 22, 25a; a script: the 10 to 20 s | kept in history; **broken** by cases | kept | 408d7df |
| P24 | An index serves lookups, filtered subscriptions and later joins. Equal definitions share one arrangement, which is freed with its last user. | Q Tables; H Sharing; A Words | `indexes`; 27, 112; a script: sharing and freeing | answers kept in history; **broken** by 27 | kept | 408d7df |

## Subscriptions

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P25 | Each reader sees complete times in increasing order. | B; R 3; G Subscriptions | `in_order` | kept | kept | 408d7df |
| P26 | No reader sees part of a time. Times may be merged into the last. An answer that is cut short ends in an error. A snapshot and its changes add up to the answer. | B; R 3; G Subscriptions; C | `changes`, `old_subscribers`; 08b, 40d | **broken**: history (08b, 19) | kept | 408d7df |
| P27 | A subscriber at most 2 s behind can resume on any node with no gap or repeat, for 15 s, counted after a failure from when the cluster is ready; and 4 s after a further outage. Otherwise it gets `OUT_OF_RANGE`. **Carve-out:** 3 s while writes have no room. | G Subscriptions, Space | `resumes`, `changes`; 24, 27b, 56b, 113; a script: a further outage | **broken**: history (24, 27b, 56b, 113) | kept in history; **broken**: the carve-out stands [for a subscriber with much history](bugs/bug-056b-a-full-disk-cut-the-time-to-resume.md), and none can resume on a view that is emptied as in P38 | 408d7df |
| P28 | A subscription never ends by itself, and is told of a complete time several times a second. | C Subscriptions; T 3 | `steady`; 25a, 27a, 111, 114a; scripts: clocks that jump, and the drop of a full table | **broken**: history (27a) | kept in history, [as changed](#what-fixes-cost); **broken**: [an upgrade can end one](bugs/bug-new-an-upgrade-can-cut-a-long-answer-short.md) in the middle of a large time, and at 1e53fc6 there was a silence of 4.2 s [on starved cores](#the-runs), which nothing has mended | 408d7df |

## Transactions and isolation

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P29 | A transaction's writes take effect at one time, at `COMMIT`. So do statements sent together. `ROLLBACK` and savepoints undo writes. Each Flight SQL call is one transaction. **Carve-outs:** `CREATE` and `DROP` are not undone, and commit what was sent before them. | C Transactions, Flight SQL | `atomic`, `sql_saved`, `ddl_whole`, `ddl_undone`; 58a, 58b, 106, 107c; scripts: `ROLLBACK` of definitions, and Flight SQL under kills | kept in history; **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P30 | Under `REPEATABLE READ` its reads share one time, that of the first. `READ COMMITTED`, the default, gives each statement the latest. | C Transactions | `one_time`, `answers`; 107 | kept in history; **broken** by cases | kept | 408d7df |
| P31 | It sees its own writes in tables. Reading a view of a table that it has written is refused. | C Transactions | `own_writes`; 16, 40m, 120; a script: tables that others replace | kept in history; **broken** by cases | kept | 408d7df |
| P32 | `UPDATE`, `DELETE`, `TRUNCATE` and `ON CONFLICT` are serializable, against producers too. | Q Writing | `serial_updates`, `upserts` | kept | kept | 408d7df |
| P33 | Under `REPEATABLE READ` or `SERIALIZABLE`, what would break that level is refused with 0A000. | C Transactions | `isolation`; 09, 40f, 40g; a script: tables that others replace | **broken**: history (09a, 09b) | kept, [as changed](#what-fixes-cost) | 408d7df |
| P34 | A lock is held until the commit, unless its lease of 20 s ends, and holds up only writers of its keys or tables. A plain `INSERT` takes none. | C Transactions; Q Writing | in part by `waits`; 06, 42k, 105, 43; scripts: a lock of 14 s; an idle lock's 20 s | **broken**: history (06) | kept | 408d7df |

## Space

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P35 | Once compaction catches up, a worker stores at most 3 times its live, consolidated records. | B; R 4; G Space | `space`; 23, 115, 119a | **broken**: history (23a) | kept | 408d7df |
| P36 | More history is kept only for `retain`, for a reader that makes progress (10 minutes), for one that stalls (20 s, or 3 s while writes have no room), and for 15 s after a failure or a subscriber's leaving. | G Space; M One budget | `space`, for the 15 s only; 114, 119a, 119c | **broken**: history (23a), and cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P37 | A node's disk stays within 3 times the live size of its copies plus 32 MiB, and its resident memory within 3 times live plus 128 MiB over its empty 60. | M Measured; O Sizing | `disk`, at the end; a script: resident memory, of which the 128 MiB is most | kept, by a generous measure | kept in history; **broken**: [a disk passes the bound under fast churn](bugs/bug-new-a-disk-passes-three-times-its-live-size.md) | 408d7df |

## Memory, and bounded work

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P38 | `--memory` bounds the whole process (give it 320 MiB or more), whatever a hot key does. **Carve-outs:** 256 MiB of a view's text, a huge group, and joins, windows and catalog queries built to grow. | B; M One budget; O Sizing; `node --help`; G Known limits; S Not done | `memory`; 04a, 13, 18, 25b, 31, 54c, 54d, 62a, 119d; a script: full memory | kept in history; **broken** by cases | kept in history, [as changed](#what-fixes-cost); **broken**: [a node that starts with a failed node's shards](bugs/bug-new-a-node-with-every-shard-can-pass-its-memory-limit.md) can pass a small limit | 408d7df |
| P39 | Past 75% of memory, or on a full disk, inserts wait, and after 12 s get `RESOURCE_EXHAUSTED` (53200), until under 69%. Data is safe. Reads (scans to 92%), deletes (to 88%) and `DROP` go on. **Carve-out:** no deletes if another program fills the disk. | G Failures; M both | `full`, for memory; 04, 53, 54b, 77a, 77b; scripts: another program fills the disks, memory is filled in three ways, and writes meet `EDQUOT` | kept in history; **broken** by cases | kept in history; **broken**: reads and deletes stop after [a failure of a full cluster](bugs/bug-054b-a-recovery-that-did-not-fit-stopped-drop.md), deletes are refused [while a repair does not fit](bugs/bug-new-deletes-are-refused-while-a-repair-does-not-fit.md), views can be emptied as in P38, and the carve-out stands in part, for [a disk that another program fills, or a quota](bugs/bug-new-deletes-are-refused-after-another-program-fills-the-disk.md) | 408d7df |
| P40 | A view that outgrows a node is emptied, says so, and is built again when there is room, or every 5 minutes. Tables and other views go on. A recovery that doesn't fit stops and names the node. | M One budget | 13a, 25c, 116 | **broken** by cases | kept | 408d7df |
| P41 | Queries and open transactions get at most a third of `--memory`. A statement ends after `--max-query-seconds` (1 hour) or `statement_timeout`. | M; S Limits; C Settings | 03, 07, 18, 42, 105d; scripts: `--max-query-seconds`, and a long chain of views | **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P42 | A view that is being built or trails holds up only reads of itself, not acknowledgements or other views. **Carve-out:** `string_agg` or a rank over a huge group. | A From SQL; H Large changes; G Known limits | 02, 21, 26, 42g, 112 | **broken** by cases | **broken**: work that can't be cut, such as [millions of upserts in one batch](bugs/bug-new-millions-of-upserts-hold-up-other-writes.md) | 408d7df |
| P43 | Merges are spread out, so that none stalls a worker for seconds. Updates travel as column-packed tries, never as rows. Each construct costs what the table says. | B; A Words; Q What a change costs | 21b, 26, 110; a script: the longest step, bytes sent, and the cost of a change to eight views; not every construct | **broken** by cases | kept | 408d7df |
| P44 | Three views stay fresh within 2 s at 6 million updates a second, 40% of them retractions, over 3 billion records on 128 workers, and in proportion on up to 1,000 machines, with 30% on one key. **Carve-out:** "measured, not promised". | B; G Known limits | not checked | **missed** by `docs/scale.md`: 2 of 30 minutes, and at 1,000 nodes | **broken**: [the misses stand](bugs/bug-new-views-are-not-always-fresh-at-full-size.md), and it was not measured again | 408d7df |

## Failures

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P45 | Data is safe through any crashes, pauses, power losses and partitions, and through one fewer than `--copies` disks lost, damaged or rolled back between repairs. **Carve-out:** as P2. | U; G Failures; A Fault budget | `saved`, `answers`; 00, 19, 60, 73 to 75, 79; a script: power cuts beside a hot key | **broken**: history (19) | kept in history; **broken**: as P2, since a machine that is down counts against the disks that may be lost | 408d7df |
| P46 | A node that comes back with an old or empty disk catches up before it votes or answers. The same command restarts it, whatever is in its folder. **Carve-outs:** as P2, and seeds that all come back empty found a new cluster. | U; O Installing, Backups; G Where a disk goes back | `saved`, `in_order`; 00, 19, 51b, 86; a script: files that are copied in | **broken**: history (19) | kept in history; **broken**: as P2 | 408d7df |
| P47 | During a failure the only symptoms are lag and explicit refusals. No node dies by itself. | B; R 3; G Failures | `symptoms`; 01, 03, 27a, 41e, 65 | no node died in history; **broken** there by 27a | kept in history; **broken**: [one node once ended](bugs/bug-new-a-node-once-ended-with-nothing-in-its-log.md) for no known cause | 408d7df |
| P48 | No request waits more than 15 s for a failure to be handled. A `CREATE` that is held up fails with 40003, and its build goes on. | G Failures | `waits`; 84b; scripts: outages of 18 s, and a `CREATE` that is held up | **broken**: history (06, with no failure), and 84b | kept in history; **broken**: at 1e53fc6 writes took up to 24 s [on starved cores](#the-runs), though no failure was being handled, and nothing has mended that | 408d7df |
| P49 | Service goes on while a majority of the voters and a whole copy of every shard can reach each other: three or four machines without any one, five with three copies without any two. **Carve-outs:** failures that come faster than a rebuild, and a dead link for 7 s. | G Failures, Known limits; A | `service`, for one away; 02, 21, 22, 54b, 55a, 81, 82, 83a, 84; scripts: a hung disk at a cut, cut machines of many nodes, an outage of names, and a stopped worker; two cuts among five, and a node that hangs in a recovery | kept in history; **broken** by cases | kept in history; **broken**: the carve-outs stand, for [a storm](bugs/bug-new-views-stay-stale-in-a-storm.md) and [a dead link](007-why-did-one-link-go-deaf.md). Service also stops on [very slow disks](bugs/bug-new-no-write-succeeds-while-all-disks-are-very-slow.md), after [many cuts](bugs/bug-new-the-lead-wanders-after-many-cuts.md), where a slow disk is the only bridge across a cut, since [no coordinator is elected](bugs/bug-new-a-slow-coordinator-resigns-though-no-other-can-be-elected.md) or [the lead does not cross it](bugs/bug-new-the-lead-does-not-cross-a-slow-bridge.md), and as in P39 | 408d7df |
| P50 | Repair is automatic, also after all lose power, and is over when no shard is short of copies. The scrub mends slight damage. | G Failures; O Failures | `repair`, `repair_beside_a_faulty_disk`; 01, 02b, 21, 22, 25c, 50a, 71 to 74, 110b | kept in history; **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P51 | A node is evicted after about 2 s of silence, 6 s of lag (20 s in a recovery), or 10 s of a stuck worker. Producers on other nodes see only a pause. Nothing is refused without a cause. | G Known limits; A One failure; O Failures | `calm`; 77c; scripts: silence, a hung disk, a stall of all disks, a stuck or stopped worker, and a node that hangs in a recovery | kept in history; **broken** by 77c | kept in history, [as changed](#what-fixes-cost); **broken**: [a node that lags is evicted after about 9 s](bugs/bug-new-a-node-that-lags-is-evicted-after-nine-seconds.md), and a script showed that [a stall of all disks can get one node evicted](bugs/bug-new-a-stall-that-all-disks-shared-evicted-one-node.md) | 408d7df |
| P52 | Beyond the budget, a cluster with no whole copy of a shard waits and names it, and never goes on without the data. Old nodes refuse to join a new cluster, and keep their data. | G Failures; O Failures | 00, 19, 51b, 87; a script: two of five lost with two copies | **broken** by cases | **broken**: two losses can't be seen from the disks that are left, as in P2 | 408d7df |
| P53 | A wrong or jumping clock harms neither data nor service. Times follow the voters' median, and never go back. | G Failures | 85; a script: nine states of the clocks | **broken** by 85 | kept | 408d7df |
| P54 | Copies are on different `--machine`s, and the cluster keeps the most `--copies` that any node asks for. `deltrie init` founds it once `--expect` nodes and all seeds are there. | A Words; O Installing; `node --help` | 51c, 86a; scripts: each machine of two nodes is destroyed in turn; one node asks for more copies | **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P55 | `/ready` is 200 only in a cluster that commits ticks, and `/health` while the process answers. `status` says what is awaited, and system tables can be read while the cluster is down. | N; O Failures | 50a, 59, 84a; scripts: a stuck worker; three kinds of outage | **broken** by cases | kept | 408d7df |

## Resizing and upgrades

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P56 | A new node copies its share in the background, and shards move with brief pauses. If a handover fails, recovery makes up for it. | O Growing; A Planned move | `resizing`, `repair`, `answers`; 88; a script: drains beside a crash or a faulty disk | kept in history; **broken** by 88 | kept in history, [as changed](#what-fixes-cost); **broken**: the last drain of an upgrade can [cut a long answer short](bugs/bug-new-an-upgrade-can-cut-a-long-answer-short.md), where it should only pause | 408d7df |
| P57 | Once `drain` returns, the node can be stopped, and its clients get `UNAVAILABLE`. Several can be drained at once, and a dead one is forgotten. A restart brings a drained node back. A drain that leaves too little memory is refused. | O Growing; `drain --help` | `resizing`, `saved`; 50b, 50c, 53c, 54a, 89; scripts: an only copy on a disk that takes no snapshots; two drains and a crash | kept in history; **broken** by cases | kept | 408d7df |
| P58 | A release that can't read a folder exits and leaves it as it was. One that can't speak to its peers, or plans a view differently, is left out. **Carve-out:** builds that only evaluate differently. | O Restarts; G Known limits | 52; scripts: upgrades from e6ebbe2, be0037a and 1e53fc6, folders that can't be read, and two builds of one protocol | **broken** by 52 | kept | 408d7df |
| P59 | `deltrie up` on the same folder brings back the same data and settings. Flags come before the environment, and that before `--config`. | R Try it; `up --help`; O Installing | scripts: `up` again after Ctrl-C and after a kill, and each way to give a flag; `up` interrupted, moved, grown, upgraded and with a damaged `cluster.json` | not checked | kept | 408d7df |

## Dumps and loads

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P60 | A dump has every table at one time, with negative counts and all definitions, and doesn't stop writes. It is whole once it has `dump.json`. It ends in an error after 10 minutes, a failure, or a change of tables. | O Backups; `dump --help` | `dumps`; 14, 37, 38, 41a, 57a, 103e, 103j; a script: dumps at a kill | kept in history; **broken** by cases | kept | 408d7df |
| P61 | A dump restores into a cluster of any size, in each format, and can be run again if interrupted. A restore is refused if a table has other rows. | O Backups; T 7 | 28, 36, 39, 41b, 57b, 57c, 69b, 103i; scripts: a restore that is killed; three formats into another size | **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P62 | Running a load again finishes it, and doubles nothing. | O Loading; T 4; `load --help` | `loads`; 103; a script: loads that stop at a bad row | kept in history; **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P63 | A load stops at a bad row and names it. A file that differs from what was loaded under its name is refused (last 512 batches), as is resuming with `DEFAULT now()`. A new first row or `--label` is a new file. | O Loading | 57d; a script: bad rows in three formats, changed files, `DEFAULT now()` and labels | **broken** by 57d | kept, [as changed](#what-fixes-cost) | 408d7df |

## Security

| | Promise | Source | Checked by | At f0d07c3 | Latest result | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| P64 | Beyond loopback a node starts only with `--credentials` or `--insecure`. With credentials all four ports speak only TLS, and all but `/health` and `/ready` need the password. | S top, Signing in | `passwords`, over Flight; 61; a script: plain text on each port, HTTP's paths, and a start beyond loopback | kept in history; **broken** by 61 | kept | 408d7df |
| P65 | A node of another cluster can't join or ask for anything. Nonsense from a peer crashes nothing. | S Credentials, Not done | scripts: foreign nodes with the same, other and no credentials, and nonsense with right checksums; another cluster at a member's address, and nonsense to every method | not checked | kept | 408d7df |
| P66 | `READ`, `WRITE` and `ADMINISTER` allow only what is listed. They are checked for each statement, batch and time, so a `REVOKE`, a `DROP USER` or a new password reaches open connections. | S Users | `rights`, for `WRITE`; 15, 41c, 41d, 68; scripts: a grant that is rolled back, and a `REVOKE` on an open stream; 195 forbidden statements | **broken**: history (15) | kept | 408d7df |
| P67 | Each user's producers are its own. Changes to users and the catalog are logged with who made them. A node that is cut off signs in only `deltrie`, but for monitoring. | S Users, Signing in | 69c, 69e; scripts: three users with one name of a producer; the log, and a node that is alone | **broken** by cases | kept | 408d7df |
| P68 | Idle strangers keep no one out, and checking passwords takes at most one core. On loopback, `/sql` and `/drain` take only JSON, under an address, `localhost` or `--host`. | S Signing in | 62, 63, 69a, 69d | **broken** by cases | kept | 408d7df |
| P69 | Limits hold: 4,096 connections a port, 20 s a handshake, 10 kB or 64 KiB before signing in, 512 MiB a message, 64 KiB + 256 KiB of HTTP, 64 MiB a batch once decompressed (256 MiB of text), 256 bytes a name. | S Limits | 13b, 31, 62a; scripts: handshakes, HTTP's body and names; batches, messages, headers and `--max-connections` | **broken** by cases | kept, [as changed](#what-fixes-cost) | 408d7df |
| P70 | A user who may only read can't stop a node or its writes. **Carve-out:** "trust whoever may read not to attack the node's memory". | S Users, Limits, Not done | 03, 04b, 07a, 42, 54e, 65, 66, 119b | **broken** by cases | kept | 408d7df |
| P71 | No SQL reads or writes the server's files. Passwords are never logged or given on a command line. Catalog queries can't read data. | S Limits; C Catalog | scripts: files, catalog queries and passwords on three ports, with the log at `debug`; the same over Flight, and the folders and logs at `trace` | not checked | kept | 408d7df |

## What fixes cost

[Measured](670-what-did-earlier-engines-measure.md#what-the-fixes-for-correctness-cost) from f0d07c3 to 5bab65c: the highest fresh rate on four cores went from 5.5–5.9 to 5.3–6.5 million a second, which shows no difference. On another machine it went from 4.5–5.0 to 4.5–5.2 at 835074c. With 20 million parcels, the pause after a kill went from 1.1–1.3 s to 0.1–0.6 s, and after a silence from 3.6–3.9 s to 1.3–1.4 s.

These promises stand above as they were made. Here is how the engine now differs from them on purpose.

| | What has changed | Why |
| --- | --- | --- |
| P49, P50 | **After a cold start, five machines or fewer with three copies wait for all their voters**, and six or seven for all but one. Three or four also wait if one restarts while another is away. `--disk-never-goes-back` opts out. | A majority with old disks [lost acknowledged writes](bugs/bug-000-old-disks-lost-acknowledged-writes.md). |
| P2 | `--wait-for-all-voters` is gone. | The same. It did not prevent every loss. |
| P3, P4 | After a week with no batch, only a producer's last is remembered. Earlier ones are refused, and never applied. | [Records piled up](bugs/bug-new-records-of-producers-piled-up.md). |
| P16 | A time before a relation was created can't be read, nor one before a view failed and gave up its history. | [A new relation passed for the old](bugs/bug-008a-a-new-relation-passed-for-the-dropped-one.md), and [a view failed for ever](bugs/bug-029-a-view-went-on-failing-without-its-bad-rows.md). |
| P33 | Such transactions now run. One that would break its level fails with 40001, and not 0A000. | [The refusals had holes](bugs/bug-009-isolation-levels-were-not-kept.md). |
| P36 | A view with a subscriber on the Postgres port keeps 19 s of history. A worker also keeps the changes since the last checkpoint, up to half of its live bytes. | [Resuming after a silent cut](bugs/bug-024-a-subscriber-could-not-resume-after-a-silent-cut.md), and [taking views over](192-what-should-a-replica-hold.md). |
| P41 | Queries may take half of `--memory`. A transaction's writes still have a third. | [All that a statement allocates now counts](bugs/bug-new-hostile-statements-passed-the-memory-limit.md). |
| P51 | A silent node is evicted after about a second, and a slow one can be after about 4 s. | [Shorter pauses](195-how-soon-is-a-node-taken-for-dead.md). |
| P63 | All of a file is compared, and not only its last 512 batches. A load with `DEFAULT now()` can be resumed. | [A changed file was taken for loaded](167-how-does-a-restore-know-it-restored.md). |
| P10 | A one-off query that can't carry a negative count is refused, and [the guide](../docs/sql.md#negative-counts) lists them. | [A query passed over negative rows](bugs/bug-058c-a-query-passed-over-negative-rows.md). |
| P28 | A subscriber that stalls in the middle of a time is ended with 72000: after 20 s on a node that is past 55% of its memory, and after 3 s past 75%. It can resume. | [Stalled subscribers filled a node](bugs/bug-119c-stalled-subscribers-filled-a-node.md). |
| P22, P29 | In a transaction, every change to the catalog waits for the commit, so a program that never commits keeps nothing. The old table and the new must fit at once. If the transaction does more than create views and indexes, a view whose build is cancelled or fails stays until it is dropped. So does one whose transaction says `OR REPLACE`. One commit may create only [so much](../docs/limits.md#sizes-and-times). Statements sent together are never committed in parts: a read of a view of what they wrote runs the view's query, and `SUBSCRIBE` after their changes is refused, as is a `DROP PRODUCER` among them. Only at the head of a pipeline does that take effect at once, whatever follows. | [`ROLLBACK` did not bring back a table](bugs/bug-058a-rollback-did-not-bring-back-a-dropped-table.md) or [undo a `CREATE`](bugs/bug-new-rollback-does-not-undo-a-create.md), [a commit stopped half way](bugs/bug-new-a-crash-left-a-staged-table.md), [an error hid an early commit](bugs/bug-058b-an-error-hid-that-earlier-statements-had-committed.md), and [one commit held up all writers](bugs/bug-new-a-commit-of-many-views-held-up-all-writers.md). |
| P36 | After a failure, a relation with subscribers keeps up to 35 s of history. On a full disk a stalled reader keeps its 20 s. A view of the clock keeps 2 s more than `retain`, and up to twice `retain` after a node starts. | [A hold went with its node](bugs/bug-113-a-hold-went-with-its-node.md), [a full disk cut the time to resume](bugs/bug-056b-a-full-disk-cut-the-time-to-resume.md), and [a view forgot an outage](bugs/bug-119e-a-view-of-the-clock-forgot-an-outage.md). |
| P46 | Only `deltrie init` founds a cluster. | [Empty seeds founded in silence](bugs/bug-051b-empty-seeds-founded-in-silence.md). |
| P54 | `--copies` is at most 7. A container's default `--machine` is its host's boot id. | [More copies than voters](bugs/bug-075-more-copies-than-voters.md), and [containers counted as machines](bugs/bug-051c-containers-counted-as-machines.md). |
| P56 | A node with too little memory for its share stays out. A repair or a move that would only just fit on the disk waits. | [A node joined with too little](bugs/bug-088-a-node-joined-with-too-little-memory.md), and [repair took the room for deletes](bugs/bug-053b-repair-took-the-room-for-deletes.md). |
| P50, P56 | A copy that a disk fails to save is made on another node. It still waits for that disk if no other machine can hold it, or while a drain is under way for which the others would then lack the room. | [Copies waited for a disk that took no snapshots](bugs/bug-new-copies-wait-for-a-disk-that-takes-no-snapshots.md). |
| P46, P50 | If most voters lose their logs, as two of three may, the cluster waits for `deltrie init --accept-loss`. So does a lone node whose consensus log is found damaged at a start. | [A write was given up in silence](bugs/bug-new-a-write-on-two-lost-disks-of-three.md). |
| P16 | Readers can't keep a time for over ten minutes beyond `retain`, even in turns. | [They stopped all compaction](bugs/bug-new-readers-in-turn-stopped-all-compaction.md). |
| P36 | A scan that nobody reads keeps its chunks for up to ten minutes, while its time is held. | [A working query seemed stalled](bugs/bug-114b-a-computing-query-seemed-stalled.md). |
| P61, P62 | After a restore, batch numbers and files from before the dump are refused, even a file that was half loaded. A restore is refused while a producer is behind the dump, or ahead of it through another dump. Whoever may dump sees all producers' names. Until a restore is finished, or those producers are dropped one by one, all the dump's producers are refused, and so is a dump. | [A restore forgot the producers](bugs/bug-057c-a-restore-forgot-the-producers.md), [a refused one moved them](bugs/bug-new-a-refused-restore-moved-producers.md), and one that stopped let [new](bugs/bug-new-a-restore-that-was-given-up-let-producers-skip.md) and [known ones](bugs/bug-new-a-restore-does-not-hold-back-a-known-producer.md) skip rows. |
| P27, P58 | An upgrade that touches the crates `sql` or `dataflow`, or their libraries, restarts all nodes together. Subscribers to views then take a new snapshot. | [Two builds gave two answers](bugs/bug-new-builds-that-evaluate-differently-are-not-told-apart.md). |
| P39 | After another program fills a disk, deletes have some megabytes, and then a `DROP` is needed. The write that first meets a quota can cause a pause. | [All deletes were refused](bugs/bug-new-deletes-are-refused-after-another-program-fills-the-disk.md), and [a quota stopped reads](bugs/bug-new-a-disk-quota-is-not-seen.md). |
| P38 | A view that needs much memory for one step, or an index of huge rows, is emptied until there is room. On a full node even deletes can cause that. | [Huge texts](bugs/bug-new-a-view-of-huge-texts-passes-the-memory-limit.md) and [huge rows](bugs/bug-new-a-huge-row-in-many-indexes-passes-the-memory-limit.md) passed the limit. |
| P69 | With a limit of under 16,544 open files there are fewer than 4,096 connections a port, and a warning says so. | [Strangers used up the files](bugs/bug-069a-strangers-used-up-the-files.md). |

The other costs follow, each with the number of its file in the [journal](README.md). Those marked "new" have a name there and no number.

**What now waits**

| | |
| --- | --- |
| Starting | A new cluster waits for every seed, under each name that `--seeds` gives it (60, 86a). An address that is among another cluster's seeds can't found one (87), and none is founded while a node of another build calls (new). A node that can't read its log exits, and needs an empty folder if that lasts (new). A node that starts with far more than its share, and may lack the memory, waits until others have fetched some of it (new). A node that holds a file of another cluster's history stays out until that is moved away and the node is restarted (new). |
| Failures | A deaf leader may take 3.5 s to resign (new). Ticks pause to evict a node whose orders don't reach the coordinator (84b), or one end of a link that only reads have found broken (84a). A cut between two living nodes has one left out after about 10 s, and not 14 (new). A small node that joins waits until the others have been ready for 2 s (88). During a recovery that does not fit, a `DROP` must be outside a transaction, and two equal ones may both succeed (54b). A disk that hangs for over 10 s while it is needed costs a recovery, and a try without it. A second that hangs within 30 s of that is waited for at least twice as long (both new). Views that don't fit on the disk, or on which workers disagree, are computed from the tables (new, 20). A disk that stalls once for 6 to 8 s costs an eviction, and after a stall that all disks shared, it has up to 6 s more (both new). A coordinator that has twice passed the lead on in vain may keep it for two minutes or more, and a longer recovery beside a cut and a slow disk is begun again: with 150 s of loading, the simulation took up to 20 minutes. A lead that goes back to a member costs about 6 s where that does not help. If every majority needs a hung disk, the lead may pass round while a link is cut. Where service is not promised, the search after cuts has another order: of 2,311 simulated runs, 38 no longer go on within 85 s, and 123 now do (all new). |
| Reads | They wait for a tick that has been open for 1.5 s, and are refused after 13 s, so a 40003 can come 1.5 s later (102). A read that meets a `CREATE` or a `DROP` waits for its tick, and so for that commit's writes (new). A query of a plain view that reads no table needs a quorum (104c). `AS OF` and resuming wait for one step of a worker (119a). Flight sends a query's schema only with its first row or its end (new). A cheap view can be pushed out of a tick by a costly one (02a). A denial of rights, and a query of functions such as `current_user` or `version()`, need a quorum (new). A slow scan of a view or an index gives its first rows up to 100 ms later (new). |
| Writes | A commit under `REPEATABLE READ` or `SERIALIZABLE` takes one more tick (09). A very large write is sorted by one thread (new). Writes wait while a large definition is sent, and for up to half a second while a quota is measured (both new). A small delete waits up to 10 s for room on a disk, and later writes behind it (new). An ingest that creates its table takes one more tick (new). Each user's long messages queue one at a time (66a). A duplicate or a refused batch is answered only once a quorum has confirmed its stream. A node with a full disk holds up inserts until its drain is over (both new). |
| Tools and clients | A restore reads every table once more (28a), writes each producer's number twice, and leaves one small row (both new). Running a load again sends the whole file (57d). A status waits up to 250 ms (59). The drain of a dead node lasts as long as the repair, or with too few machines until every copy that can be made is whole (new). Behind a crowd of strangers, a client of a node of 512 MiB waits a second for each 256 (62b). The refusal of a drain needs a quorum (new). A node whose disk has been mended may wait up to 16 minutes for its share, unless it is restarted (new). |

**What is now refused**

| | |
| --- | --- |
| Statements | A plan that is too large (01), a pattern of over 32 KiB or a very slow search (18), a write inside `WITH` (32), a primary key with an `INTERVAL` (11), a `RANGE` that ends before it starts (12), a view that each node would plan differently (90a), a `LIMIT` drawn for each row (92), some alike or constant grouping keys (58e, 99c), `PASSWORD NULL` (61), `DROP PRODUCER` after `BEGIN` (new), `INTERVAL (3) '…'` (new), a `COPY` with an ambiguous delimiter or with `\.` inside a line (new), `(…){0}` or nested brackets in a pattern (new), and a statement that has `minus` or `pivot` as an unquoted name about 2,000 times (new). While a count is negative, a one-off query that sorts by a hidden column which came through a `LIMIT` or a ranking, or is one of several extremes (58c). A view over 1,000 levels above the tables, an `EXPLAIN` that would take over 10 s, and some bounds and counts of `width_bucket` (all new). A stored view that is now refused is set aside, and a dump that has one, or such a `DEFAULT`, is restored only once `dump.json` is corrected. `SET DateStyle` to a day-first order (new). `CREATE ROLE` without `LOGIN`, a password that looks like a hash or that libpq could not sign in with, `QUOTE` or `ESCAPE` in a `COPY` that is not CSV, a `COPY` option that is given twice, `DISCARD ALL` in a transaction, and `FROM only x`, also in a stored view (all new). A change gets the error of a query that was bound before it and had not started. A statement that was prepared before its table was made again keeps its parameters' types, and a prepared `FETCH` gets 0A000 if its cursor now has other columns (all new). |
| Commits | One that changes the catalog after it has lost a lock gets 40001. So does the second of two that create one name, even under `IF NOT EXISTS`. One that stages a table can get 57P03 or 40001 if its node is evicted meanwhile. All the writes of a message count towards one limit of 1 GiB (all new). A transaction that would go on with a table or view that another has replaced gets 40001 (new). |
| Values | A row of over 64 MiB (39), text with a NUL (new), a timestamp with a fraction of a microsecond in a load, an ingest or a Flight SQL parameter (new), the lowest 30 years of dates (28b), numbers that would lose digits (98b, 123, new), array literals with quoted or nested items (93a), and binary parameters of unknown types, such as `uuid` (104b). A date where an interval is wanted (new). Some malformed dates, such as `2024-01-02-10:30`, also in a stored view or default (new). A `date64` whose days don't fit in 32 bits (new). Rows that were stored from a `date64` before 1970 or a `decimal256` keep their values, which a retraction must give (new). |
| Batches and files | A batch that would not fit, or has nested encodings (13b). A batch for a table that was made again, under a number used for the old one (08c). Parquet's `INTERVAL` (103g), a bare carriage return in a value (103b), and a JSON line of over 512 MiB (103a). A node's folder with files of two folders, unless its list says which are its own (new). Malformed JSON, a text `COPY` that ends in a lone backslash, and the rest of a load whose table has been replaced (all new). A dump of one table onto a link, a pipe or a device, or whose table is replaced meanwhile, or whose two queries take over ten minutes. Two dumps at once into one folder may both be refused. `deltrie credentials` refuses a folder with secrets and no `ca.pem`, and `deltrie up` one that another `up` is using (all new). |
| For lack of room | A drain that would not fit, unless it has `--force` (54a). A large write, unless the fullest disk can hold it twice, and an insert twice for each copy (77a). Writes, where a view that grows with its tables used to give way (116). Long statements that run at once, when the memory for queries is full (66b). The largest `string_agg` and join that fit are smaller (new). |
| Connections | A Flight client with a wrong password, after 16 calls (62a). On loopback, a monitor that uses another name than an address, `localhost` or `--host` (69d). A subscriber whose waits for its first time add up to 13 s gets `UNAVAILABLE` (new). A client that asks at its start for another date style or time zone, or for `standard_conforming_strings=off` (new). One that asks for another user's `role` or `session_authorization`. The writes of one that asks for `transaction_read_only` (both new). |

**What takes more work**

| | |
| --- | --- |
| Queries | One more scan for negative counts, in most queries of a table without a primary key and in `TRUNCATE` (58c, 58d). Fewer optimisations (91): with both, TPC-H at scale 0.1 took 5.2 s of CPU against 4.9, in one run of a development build. A `WITH` query that is used twice may need all its rows, or a sort (05). Some patterns are searched twice (58e). Those with several choices and groups are looked at again: 100,000 URLs took 2.6 s against 0.15, in one run of a development build, and a match of 300 kB may be refused (new). A subquery for one value runs twice in some queries about the catalog (new). While a count is negative, a query that sorts by a hidden column sorts twice more (58c). The rows of a subquery under `IN` or `EXISTS` are hashed once more, and several functions over one window may need one more sort (both new). A lookup scans while its index is being built (112). Until its transaction commits, each read of a new materialized view runs its query (new). A `VARCHAR` that is compared with a `CHAR(n)` uses no index, nor does a column that is cast between types of text (58e). A statement's tree is walked once more for each operator: a `VALUES` of 100,000 rows took 3.3 s of CPU against 2.7, in one run of a development build (new). A Flight SQL query or a subscription with parameters and a decimal column is bound up to three more times, and may announce a larger scale (98c). The parser reads its CPU time once for each operator above more than three expressions (new). |
| Views | A maximum took up to a quarter more CPU time in one measurement (21). Some windows and filtered views keep a copy of their own (97f, 117a). A subquery that is correlated by more than equalities, or can fail, keeps one more copy of each outer table without a primary key, or of the outer join or window above it. An outer join or `EXISTS` of more than equalities keeps up to two more of its preserved side, unless that is unique (both new). A key that is too large to move is not spread (25b). A large view of sums is read once for each pass of a subscription's snapshot (111). Functions such as `exp` may differ from PostgreSQL's in the last bit (52). A view that can't fit is tried up to once a minute while huge rows of its tables change. One whose shard was copied from its owner's memory is computed from the tables at a takeover (both new). |
| Writes and upkeep | LZ4 is decompressed twice (31). Text is searched for NULs (new). Unanswered batches may take an eighth of the memory (06). The consensus log is read every ten seconds (74). Checkpoints compete more with ticks that are late (new). A load keeps about 12 bytes a batch for ever, and reads Parquet's `INT96` twice (new). An evicted node's address is called until it is drained (new). Each disk holds 8 MiB more, for deletes (new). A disk that takes no new copies is tried again after 30 s, and then at up to 16 minutes, for up to three generations each time. `ON CONFLICT … RETURNING` sorts once more, and a load parses JSON twice (all new). |

**Formats and protocols,** against f0d07c3. Releases can't be mixed, and the way across is [a dump](../docs/upgrades.md#from-the-first-format).
From e6ebbe2, be0037a or 1e53fc6 it is to [restart all nodes together](../docs/upgrades.md), on the same folders.

| | |
| --- | --- |
| Between nodes | Protocol 3 became 4 by e6ebbe2: the voters' messages (00), greetings (51b, 87), status (50a), drains (54a), a generation's first note (90b), the spare disk in votes and commits (77a), `DROP` during a recovery (54b), producers' numbers for a dump (57c), a voter's lost log (new), and changes to the catalog that votes and commits strike from a tick (new). It was 5 at be0037a: the evaluator in greetings, long requests and large edits, staged tables, a late worker's figures, and other plans for copied limits and mixed types of text, whose views may break ties otherwise (all new). It was 6 at 1e53fc6: a replica can ask for tables from their owner's memory (new). It is now 7: stamps, and a node's word that its disk takes no new copies (both new). |
| Consensus log | Format 4 is now 5: it has each change to the catalog, and not the whole catalog (04). One command is new (54b). A staged table's entry, the ledger and the command that begins a generation each have one more field (new). The ledger also has the coordinators' stamps, and the nodes that are passed over for new copies (both new). A stamp adds about 16 bytes for each change of coordinator, and an earlier build drops them. A user's entry may note that an administrator was not granted `WRITE` (new). |
| Tables' folder | Format 1 is now 2: a chunk's header has changed (23). A small file names the cluster (new). Another gives the series in which the folder numbers its files (new). Each record ends with a stamp of up to ten bytes, which earlier builds pass over (new). |
| Dumps | Intervals are text, and each row is there once with its count (14, 38). They hold the producers' numbers and which files were loaded, through two new Flight actions (57c). A third, `reserve producers`, marks them during a restore (new). Views that are set aside are kept, and marked (new). Older dumps still load, and their producers' numbers are [added by hand](../docs/upgrades.md#from-the-first-format). |
| Flags and HTTP | `--wait-for-all-voters` is gone, and `--disk-never-goes-back` is new (00). `drain` and `POST /drain` take `force` (54a). `/status` has `foreign_nodes` (51b) and `shards_being_copied` (new), and marks a worker `late` (new). `deltrie up` keeps its credentials, memory and workers in `cluster.json` (new). The producers of `deltrie load` are shared by all users (103c). The build needs `.cargo/config.toml` (new). The answer of `POST /drain` has its `generation` (new). `deltrie up` writes `cluster.json` before its nodes start, so a start that fails may leave its flags as the defaults (new). `/status` has `refuses_copies` (new). A renewal of credentials keeps the nodes' key (new). A decimal column of an answer may have fewer places than was announced, if a parameter is large (new). `DoPut` may name its table's `oid` (new). Materialized views are in `pg_matviews`, and no longer in `information_schema` (new). |

## The runs

The history ran 27 seeds at f0d07c3, with 394 faults, 52 million updates and 459,000 answers and subscribers' times. Its results there leave out
what followed once case 19 had lost writes.

At c57a5c8 it found no lost write and no wrong answer. Seeds 11 and 12 had a new fault, damaged files, beside kills. Seeds 3, 4, 5 and 7 ran
while the machine had six times as much work as cores, and ticks were a second apart. In each a repair or a move took over a minute, and in
seed 4 requests waited up to 21 s. Those four kept every promise when they were run again with a larger share of the cores, but the first
results are the ones above. Seed 3 also reported a failed drain. That was the history's own mistake: it had asked again for one that
was finished. Case 110a could not make its load on that machine. Case 67, a data folder that other local users can read, falls under no promise.

At c2a730b it found no lost write, wrong answer, crash or hang, though the machine mostly had two to nine times as much work as cores. In seed 0,
two subscribers could not resume after 7 s while memory was full, which is P27's carve-out. Seed 5002 had only damaged files and cuts of
18 s. The cases present were 54b, 57c, 77c, 81, 82a, 82b and 84a, none of which had a fix yet. Case 119c now opens its connections before it
subscribes, since a node that is short of memory refuses new ones. The three injectors of case 79 were not part of this check.

Before 9990369, on two builds between it and c57a5c8, the injectors of case 79 ran 528 rounds: 259 of power cuts, 203 of failing calls on files
and 66 of damage. They found no lost write and no wrong answer.

At 9990369 the history found nothing against any promise, though the machine mostly had two to four times as much work as cores. All 241 cases were absent,
with 79a to 79c at a minute of faults each. The [simulation](../crates/simulation/src/main.rs) passed 5,100 new seeds, 770000 to 775099, with 26,491 faults and 313,937
answers. Nothing was run twice.

At a320b7b the history found nothing against any promise, though the machine mostly had four to five times as much work as cores, which left time for fewer
faults. Three of its clients now mix `CREATE` and `DROP` with writes, or watch that. All 241 cases were absent. Eleven new scripts repeat the requests and faults
behind the bugs mended since e6ebbe2, but for quotas, two builds of one protocol and a cold start on slow links. None found anything. Nine were also run at e6ebbe2,
and eight failed there. Only two scripts were run again, after their own set-up had failed. So each promise that is broken above is broken by one of the README's known
issues, which these runs do not provoke. A lost write is counted against P2 and the promises about failures, and not again against the answers that then lack it.
The checks of a 40003 and of full memory are thin: the history gave each of them one episode.

At 945503b the history found nothing against any promise. All 241 cases were absent, and the 15 scripts found nothing. A separate try at the latest fixes found
[a statement built to be deep](bugs/bug-new-a-name-like-and-hid-a-deep-chain.md) that ended a node. 83ca40e mended that, and only such statements and ordinary ones were run on it. The simulation ran 12,650
new seeds: 880000 to 888899, and 890000 to 893749 with commits that change the catalog. **Three failed**, and the others had 64,759 faults and 842,524 answers. In 887083
[a producer was told an old number](bugs/bug-new-a-superseded-stream-names-an-old-number.md). In 886415 and 892141 the simulation took the cluster for whole as soon as its faults had
stopped. The node of its last read was then left out, for a slow link or a damaged snapshot from before, and refused that read. The simulation does not yet allow for that.
The README's known issues break the other 13 promises, and P44 rests on them alone. Failures were run again only to find their causes.
One of the project's own tests then met [a view that was emptied after a cold start](bugs/bug-new-a-full-node-refused-an-ordinary-step-of-a-view.md), which breaks P27 and P39 in one more way.

At be0037a the history found no lost write and no wrong answer, though the machine mostly had seven times as much work as cores. All 241 cases were absent,
in two runs. Of 32 scripts, 17 of them new, two failed. With the history, they broke six promises. A stream on a node that was cut off [named an old number](bugs/bug-new-a-superseded-stream-names-an-old-number.md) (P4, P7).
[A worker that never woke](bugs/bug-new-a-worker-that-never-woke-stopped-all-writes.md) stopped all writes (P49, P51). Seeds 13000 to 13002 had no repair beside a disk that took no snapshots (P50).
In seed 2 a `CREATE` succeeded after 18 s (P48). Its failures had been handled within 6 s, and the rest was a rebuild on starved cores, so we took that for no bug. It was not run again.
A hung disk also [stopped writes for 9 s](bugs/bug-new-a-hung-disk-stopped-writes-for-nine-seconds.md), which its script's slack let pass.

At fc3fc9e the history found no lost write and no wrong answer, though the machine mostly had six times as much work as cores. It broke only P50: in seed 13001,
three shards were still short of copies after a minute, while a disk that took no snapshots was given them again and again. No seed was run twice. All 241 cases were absent, and the 32 scripts
found nothing. Nor did eight new ones, which repeat requests and faults behind the bugs mended since be0037a: replaced tables, files that are copied in, parameters, an old catalog, an old default,
a long chain of views, a stall of all disks, and the drain of an only copy. Five of them were also run at be0037a, and all five failed there.
One more provoked a known issue. With a log file of another cluster copied in before the upgrade, a table of 1,500 rows had 1,005 of them and 510 of the other's, also at a past time (P2, P11, P15, P45, P46).
The README's known issues alone break the other 11 promises. Two of those bugs fall under none of the 71: [the refusal of an empty ingest](bugs/bug-new-an-ingest-of-an-empty-table-is-refused.md), and
[two cuts among four nodes](bugs/bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md), after which no nodes that all reach each other have every shard.

After that check, c02431e moved one line in the planning of [nested comparisons with `now()`](bugs/bug-new-a-view-refused-a-nested-comparison-with-now.md). A try at it found
[one more refusal](bugs/bug-new-a-view-refuses-months-of-now-as-a-date.md), which is made by name and at `CREATE`, as P19 asks.

The simulation passed 30,000 new seeds at be0037a, 25,000 at 4ecd482, and 30,000 at 677d12c, which has all the later changes to recovery and storage. The last were
1400000 to 1429999, with 153,278 faults and 2,434,121 answers. Half of them had commits that change the catalog, and a fifth a disk that takes no snapshots. At 99e9c80 three of 19,000 failed:
the scenario waited for damage to be mended on the very disk that it had made to refuse snapshots. It now lets that disk be mended first.

At 1e53fc6 the history found no lost write and no wrong answer, though the machine mostly had six times as much work as cores. Seed 13001 broke P50 as before.
While that load was nine times the cores, and ticks were a second apart, seeds 13000 to 13002 had 13 writes that took 18 to 24 s, which the check of P48 does not allow.
No failure was being handled, and 16 to 25 ticks committed during each. Eleven needed a table that others were locking, and two changed the catalog while memory was full. In seed 13002 a late
tick also left subscribers without a time for 4.2 s (P28). The other two clusters had such a tick within the same 11 s. To test whether load was the cause, seed 13002 was run once more, with
under three times as much work as cores for most of it. It then broke nothing, but the first results are the ones above.

All 241 cases were absent. Of 71 scripts, 29 of them new, three failed. Two provoke known issues: the file that was copied in before an upgrade, and a drain beside a disk that takes no snapshots.
The third is new (P59): `deltrie up` saves its settings only once all its nodes are ready. Interrupted before that, it next served a cluster that had passwords without them, and started three nodes of five.
The new scripts are for promises that had little evidence. In three runs, 63 writes got a 40003, and the first read after each was right for good. The set-up of one script failed, and was mended.
Upgrades from 1e53fc6 could only be tried on that same build. The README's known issues alone break the other 10 promises.

At 408d7df the history found nothing against any promise, though the machine had about four times as much work as cores. Seed 13001 now kept P50, and no seed was run twice.
All 241 cases were absent. Of the 71 scripts, 67 found nothing, among them that of [an interrupted `up`](bugs/bug-new-an-interrupted-up-forgot-its-settings.md) (P59). The other four were:

- The file that was copied in before an upgrade, which is still a known issue (P2, P11, P15, P45, P46).
- A stall of all disks, of which one in three [got a node evicted](bugs/bug-new-a-stall-that-all-disks-shared-evicted-one-node.md) (P51). To find the cause we made 18 more. One did the same, under a coordinator
  that was elected as the stall ended. 1e53fc6 has this bug too, though 18 such stalls did not show it there.
- A drain beside a disk that takes no snapshots, which again had not ended after 60 s. It leaves three machines for three copies, so none can stand in for that disk, and the drain
  [must wait](#what-fixes-cost). No shard is short of copies meanwhile, so we count P50 as kept. With a fifth machine, or with two copies, it took 7 s, and at 1e53fc6 had not ended after 60 s. Each is one run.
- One that gave no result, since it looked for a materialized view in `information_schema`, which [no longer has them](bugs/bug-new-information-schema-listed-materialized-views.md). It was mended, and then found nothing (P18).

The README's known issues alone break the other 12 promises. P28 and P48 count the starved cores of the run before, since this one had less load and nothing has mended that.
P48 was then counted as kept, because no failure was being handled. Only [the refusal of an empty ingest](bugs/bug-new-an-ingest-of-an-empty-table-is-refused.md) falls under none of the 71.
408d7df could also [refuse an idle cursor after an outage](bugs/bug-new-an-outage-counts-against-an-idle-cursor.md), which these runs did not provoke. f7f388e mended that after them.

f7f388e is the last change to the engine. On it the history and the cases were run again, but not the scripts, and found nothing.

One seed of the simulation [had failed](bugs/bug-new-a-read-was-refused-when-its-view-was-computed-again.md) at 677d12c, in 45,000 more. Since it was mended, none has: 83,000 new seeds passed on three builds before
the coordinator's last change, 12,000 on 408d7df's engine, and 34,000 at f7f388e. Those last were 2000000 to 2033999, with 175,733 faults and 2,655,754 answers. That is fewer than the 200,000 that we ask for.

| Commit | Build | Seeds of the history | Faults | Updates | Answers and times compared | Cases present |
| --- | --- | --- | --- | --- | --- | --- |
| c57a5c8 | Optimised, with assertions, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 11, 12, 1032, 2047 | 110 | 18 million | 171,683 | 94 of the 240 that gave a result, of 241 |
| c2a730b | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 3105, 4218, 5002 | 124 | 17 million | 148,709 | 7 of the 238 that gave a result, of 241 |
| 9990369 | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 6311, 8429 | 125 | 19 million | 193,059 | 0 of the 241 that gave a result, of 241 |
| a320b7b | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 7101, 7206, 7315 | 96 | 11 million | 77,338 | 0 of the 241 that gave a result, of 241 |
| 945503b | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 7315, 8110, 8215 | 139 | 22 million | 240,175 | 0 of the 241 that gave a result, of 241 |
| be0037a | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 7315, 12001, 12002, 13000, 13001, 13002 | 95 | 13 million | 87,980 | 0 of the 241 that gave a result, of 241 |
| fc3fc9e | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 12101, 12102, 13000, 13001, 13002 | 115 | 14 million | 95,505 | 0 of the 241 that gave a result, of 241 |
| 1e53fc6 | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 7315, 12201, 12202, 13000, 13001, 13002 | 102 | 12 million | 79,664 | 0 of the 241 that gave a result, of 241 |
| 408d7df | Development build, on a heavily loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 12301, 12302, 13000, 13001, 13002 | 130 | 19 million | 161,705 | 0 of the 241 that gave a result, of 241 |
| f7f388e | Development build, on a loaded machine | 0, 1, 2, 3, 4, 5, 6, 7, 12401, 12402 | 125 | 20 million | 203,221 | 0 of the 241 that gave a result, of 241 |
