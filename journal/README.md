# The journal

One entry for each key decision: the problem, the options with their numbers and commits, the choice, and what we got
wrong. An entry describes the commit that it names, and is not kept up to date.

**Writes and reads**

- [001](001-how-does-a-batch-take-effect-exactly-once.md) How does a producer's batch take effect exactly once?
- [002](002-where-do-update-and-delete-run.md) Where do UPDATE and DELETE run?
- [003](003-how-do-a-thousand-subscribers-hear-from-a-thousand-owners.md) How do a thousand subscribers hear from a thousand owners?
- [065](065-who-runs-the-postgres-conversation.md) Who runs the Postgres conversation: pgwire's handlers, or a loop of our own?
- [066](066-what-does-a-transaction-see.md) What does a transaction see of its own writes?
- [093](093-how-is-a-time-between-two-ticks-read.md) How is a time between two ticks read?

**Batches and spines**

- [010](010-how-should-rows-be-sorted-and-merged.md) How should rows be sorted and merged?
- [011](011-how-many-batches-should-merge-at-once.md) How many batches should merge at once?
- [012](012-one-spine-a-worker-or-one-a-shard.md) One spine a worker, or one a shard?
- [013](013-when-should-a-spine-merge.md) When should a spine merge?
- [014](014-how-small-is-a-chunk-and-how-short-a-merge-step.md) How small is a chunk, and how short a merge step?

**Hot keys and large changes**

- [020](020-where-does-a-hot-keys-row-live.md) Where does a hot key's row live?
- [021](021-how-is-a-tables-hot-key-saved.md) How is a table's hot key saved?
- [022](022-how-heavy-must-a-key-be.md) How heavy must a key be to be spread?
- [023](023-how-much-time-does-a-trailing-view-get.md) How much of a worker does a trailing view get?
- [024](024-what-should-a-joins-input-keep.md) What should a join's input keep?
- [025](025-must-a-top-store-its-winners-twice.md) Must a top store its winners twice?
- [155](155-what-should-a-long-history-cost.md) What should a long history cost a reducer or a join?
- [156](156-how-is-a-step-bounded-when-rows-say-nothing.md) How is a step bounded when a count of rows says nothing?
- [157](157-what-may-all-of-a-ticks-views-cost-together.md) What may all of a tick's views cost together?
- [158](158-how-is-one-rows-history-read.md) How is one huge row's history read?

**SQL**

- [030](030-who-gives-a-query-its-meaning.md) Who gives a query its meaning?
- [031](031-how-does-a-maximum-stay-cheap.md) How does a maximum stay cheap?
- [032](032-in-what-order-are-tables-joined.md) In what order are tables joined?
- [033](033-must-an-inequality-meet-every-row.md) Must an inequality meet every row?
- [034](034-how-does-a-view-follow-the-clock.md) How does a view follow the clock?
- [035](035-how-much-text-may-an-expression-make.md) How much text may an expression make?
- [036](036-what-did-reading-find-that-random-queries-did-not.md) What did reading find that random queries did not?
- [100](100-how-can-a-random-query-have-one-right-answer.md) How can a random query have one right answer?
- [101](101-what-did-the-random-tester-find.md) What did the random tester find, and what does it miss?
- [102](102-how-far-can-datafusions-sorts-be-trusted.md) How far can DataFusion's sorts be trusted?
- [175](175-how-do-two-uses-of-one-query-agree.md) How do two uses of one query agree?
- [176](176-how-does-case-skip-a-subquery-that-is-a-join.md) How does CASE skip a subquery that is a join?
- [177](177-how-is-no-clause-passed-over.md) How is no clause passed over?

**Ticks, failures and consensus**

- [004](004-how-many-hops-and-how-long-a-tick.md) How many hops, and how long a tick?
- [005](005-what-does-a-cluster-owe-while-it-limps.md) What does a cluster owe while it limps?
- [006](006-how-much-history-does-a-storm-of-failures-keep.md) How much history does a storm of failures keep?
- [007](007-why-did-one-link-go-deaf.md) Why did one link go deaf?
- [040](040-one-tick-or-a-separate-ingest-log.md) One tick, or a separate ingest log?
- [041](041-when-should-a-tick-open.md) When should a tick open?
- [265](265-what-sizes-a-tick.md) What sizes a tick?
- [266](266-how-few-steps-can-a-tick-take.md) How few steps can a tick take?
- [042](042-when-is-a-node-evicted.md) When is a node evicted?
- [043](043-where-do-shards-live.md) Where do shards live, and how do they move?
- [044](044-does-the-simulation-catch-bugs.md) Does the simulation catch bugs?
- [050](050-how-does-raft-survive-an-old-disk.md) How does Raft survive a disk that goes back in time?
- [051](051-when-may-an-empty-node-found-a-cluster.md) When may a node with an empty folder found a cluster?
- [052](052-how-long-does-the-coordinator-stall.md) How long does the coordinator's log stall?
- [053](053-can-an-old-disk-be-told-by-looking-at-it.md) Can an old disk be told by looking at it?
- [150](150-what-quorum-survives-old-disks.md) What quorum survives old disks?
- [055](055-why-not-timely-dataflows-exchange.md) Why is the exchange ours, and what shape is it?
- [056](056-what-may-a-disk-claim.md) What may a disk claim, and how does it know?
- [145](145-how-should-a-shard-move.md) How should a shard move?

**Memory and disk**

- [090](090-which-allocator.md) Which allocator?
- [091](091-what-does-the-memory-budget-count.md) What does the memory budget count, and what happens when it is spent?
- [092](092-when-are-snapshots-due.md) When are snapshots due, and how much of a disk must stay free?

**Measuring and speed**

- [070](070-how-can-billions-of-rows-be-generated-and-checked.md) How can billions of rows be generated, and checked?
- [071](071-how-are-answers-checked-under-load.md) How are answers checked under load?
- [072](072-how-are-the-peers-given-their-best.md) How are the peers given their best?
- [120](120-what-does-the-baseline-do.md) What does the baseline do?
- [121](121-where-does-a-cluster-spend-its-cores.md) Where does a cluster spend its cores?
- [122](122-what-is-left-in-a-workers-kernels.md) What is left in a worker's kernels?
- [123](123-which-aims-for-speed-were-missed.md) Which aims for speed were missed?

**Audits**

- [080](080-do-the-promises-hold-on-real-machines.md) Do the promises hold on real machines?
- [081](081-does-an-hour-of-faults-leak-anything.md) Does an hour of faults leak anything?
- [094](094-why-did-the-first-soak-grow.md) Why did the first soak grow?
- [095](095-does-the-mended-engine-pass-the-soak.md) Does the mended engine pass the soak?
- [082](082-what-did-the-audit-itself-miss.md) What did the audit itself miss?

**Operating it**

- [140](140-how-does-the-console-know-why-it-is-behind.md) How does the console know why the cluster is behind?
- [141](141-what-can-an-attacker-do.md) What can an attacker do?
- [142](142-what-does-tls-cost.md) What does TLS cost?
- [146](146-how-does-a-load-know-where-it-stopped.md) How does a load know where it stopped?
- [170](170-how-is-an-isolation-level-kept.md) How is an isolation level kept?
- [171](171-what-may-a-write-wait-for.md) What may a write wait for?
- [172](172-how-large-is-a-batch.md) How large is a batch?
- [165](165-how-does-a-reader-know-it-is-the-same-relation.md) How does a reader know that it is the same relation?
- [166](166-what-has-a-silent-subscriber-received.md) What has a silent subscriber received?
- [167](167-how-does-a-restore-know-it-restored.md) How does a restore know that it restored?
- [190](190-how-does-compaction-catch-up-under-a-stream.md) How does compaction catch up under a stream that never rests?
- [191](191-what-does-a-catalog-change-cost.md) What does a change of the catalog cost, and what if a view kills every node?
- [173](173-when-is-a-producer-forgotten.md) When is a producer forgotten?
- [160](160-what-may-a-returning-worker-keep.md) What may a returning worker keep?
- [161](161-what-must-wait-for-a-rebuild.md) What must wait for a rebuild?
- [162](162-when-is-a-key-too-large-to-spread.md) When is a key too large to spread?
- [180](180-what-does-a-query-of-the-catalog-mean.md) What does a query of the catalog mean?
- [181](181-when-are-two-values-the-same.md) When are two values the same, and can each be read back?
- [185](185-what-may-one-statement-take.md) What may one statement take?
- [192](192-what-should-a-replica-hold.md) What should a replica hold?
- [193](193-what-did-independent-searches-find.md) What did independent searches find, once the known faults were mended?
- [195](195-how-soon-is-a-node-taken-for-dead.md) How soon is a node taken for dead?
- [230](230-where-does-a-shared-joins-filter-run.md) Where does the filter of a shared join's side run?
- [231](231-what-does-the-search-for-hot-keys-count-on.md) What does the search for hot keys count on?
- [232](232-when-does-a-new-node-plan-the-catalog.md) When does a new node plan the catalog?
- [250](250-where-does-a-checkpoint-spend-its-time.md) Where does a checkpoint spend its time?
- [281](281-what-did-the-long-simulation-find.md) What did 200,000 seeds of the whole-node simulation find?
- [280](280-what-does-a-takeover-wait-for.md) What does a takeover wait for, on separate machines?
- [255](255-how-does-a-rebuild-outlast-failures.md) How does a rebuild outlast failures?
- [256](256-whose-rows-does-an-upgrade-leave.md) Whose rows does an upgrade leave?
- [270](270-how-is-a-straggler-found.md) How is a straggler found, and what is done about it?
- [271](271-what-need-not-reach-every-node.md) What need not reach every node?
- [275](275-where-did-a-workers-cpu-go.md) Where did a worker's CPU go, and what could it leave undone?
- [260](260-how-can-whole-nodes-be-simulated.md) How can whole nodes be simulated?
- [245](245-why-did-acknowledgements-wait-beside-hostile-users.md) Why did acknowledgements wait beside hostile users?
- [246](246-how-small-can-an-idle-producers-record-be.md) How small can an idle producer's record be?
- [240](240-how-is-a-statement-stopped-at-its-memory.md) How is a statement stopped at its memory?
- [285](285-why-did-leaders-resign-on-an-overloaded-machine.md) Why did leaders resign on an overloaded machine?
