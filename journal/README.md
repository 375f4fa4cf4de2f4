# The journal

One entry for each key decision: the problem, the options with their numbers and commits, the choice, and what we got
wrong. An entry describes the commit that it names, and is not kept up to date. The commits between f0d07c3 and c57a5c8 were squashed into the
latter, so some that are named here are not in the history.

## Start here

These thirty explain the present design, in an order in which to read them.

**The tick**

- [040](040-one-tick-or-a-separate-ingest-log.md) One tick, or a separate ingest log?
- [001](001-how-does-a-batch-take-effect-exactly-once.md) How does a producer's batch take effect exactly once?
- [940](940-when-does-a-tick-open.md) When does a tick open, and what may a late node do?
- [955](955-how-do-a-nodes-workers-share-an-exchange.md) How do a node's workers share an exchange?
- [950](950-how-are-changes-pushed-to-subscribers.md) How are changes pushed to subscribers?
- [890](890-how-does-a-tick-say-what-it-waited-for.md) How does a tick say what it waited for?

**Storage**

- [010](010-how-should-rows-be-sorted-and-merged.md) How should rows be sorted and merged?
- [013](013-when-should-a-spine-merge.md) When should a spine merge?
- [380](380-where-do-rows-go-that-do-not-fit.md) Where do rows go that don't fit in memory?
- [192](192-what-should-a-replica-hold.md) What should a replica hold?
- [961](961-how-does-a-checkpoint-stop-showing.md) How does a checkpoint stop showing?
- [390](390-what-is-a-backup-made-of.md) What is a backup made of?

**Views**

- [030](030-who-gives-a-query-its-meaning.md) Who gives a query its meaning?
- [020](020-where-does-a-hot-keys-row-live.md) Where does a hot key's row live?
- [023](023-how-much-time-does-a-trailing-view-get.md) How much of a worker does a trailing view get?
- [031](031-how-does-a-maximum-stay-cheap.md) How does a maximum stay cheap?
- [600](600-how-does-a-window-read-only-what-changes.md) How does a window read only what changes?
- [965](965-what-should-an-idle-view-cost.md) What should a view cost when its input has not changed?
- [975](975-how-is-a-recursion-kept-up-to-date.md) How is a recursion kept up to date?
- [460](460-how-is-a-definition-bound-by-id.md) How is a definition bound by id?

**Failures**

- [150](150-what-quorum-survives-old-disks.md) What quorum survives old disks?
- [056](056-what-may-a-disk-claim.md) What may a disk claim, and how does it know?
- [145](145-how-should-a-shard-move.md) How should a shard move?
- [860](860-when-does-a-remedy-cost-more-than-its-trouble.md) When does a remedy cost more than its trouble?
- [862](862-can-one-table-judge-health.md) Can one table judge health?
- [260](260-how-can-whole-nodes-be-simulated.md) How can whole nodes be simulated?

**Beside other systems**

- [320](320-who-decides-a-write-by-key.md) Who decides a write by key?
- [480](480-where-does-a-source-keep-its-place.md) Where does a source keep its place, and who runs it?
- [980](980-how-is-one-table-copied-while-the-others-go-on.md) How is one table copied while the others go on?
- [492](492-how-does-a-sink-fence-its-last-writer.md) How does a sink fence its last writer?

## All entries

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
- [513](513-how-do-a-groups-aggregates-come-together.md) How do a group's aggregates come together?
- [514](514-when-is-a-whole-copy-cheaper.md) When is a whole copy cheaper?
- [600](600-how-does-a-window-read-only-what-changes.md) How does a window read only what changes?
- [601](601-how-does-an-error-name-its-row.md) How does an error name its row?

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
- [450](450-what-did-the-safer-engine-cost.md) What did the safer engine cost, on a quiet machine?
- [500](500-what-is-left-in-the-cost-of-an-update.md) What is left in the cost of an update?
- [501](501-what-does-a-wide-row-cost.md) What does a wide row cost, and what does an upsert?
- [570](570-is-full-speed-lost-to-idle-cores.md) Is full speed lost to idle cores?
- [510](510-who-waits-for-a-tick.md) Who waits for a tick?
- [511](511-what-does-an-idle-node-do.md) What does an idle node do?
- [580](580-how-often-is-a-byte-of-text-copied.md) How often is a byte of text copied?
- [581](581-what-must-an-upsert-touch.md) What must an upsert touch?
- [582](582-which-way-in-is-slowest.md) Which way in is slowest?
- [660](660-what-did-hot-keys-cost-an-earlier-engine.md) What did hot keys, large changes and sharing cost an earlier engine?
- [661](661-what-did-tpch-and-nexmark-cost-an-earlier-engine.md) What did TPC-H, Nexmark and one changed row cost an earlier engine?
- [670](670-what-did-earlier-engines-measure.md) What did earlier engines measure?
- [671](671-how-does-the-engine-compare-with-the-last-release.md) How does the engine compare with the last release?
- [690](690-what-does-a-long-scan-keep-alive.md) What does a long scan keep alive?
- [691](691-is-there-one-large-fixed-cost.md) Is there one large cost left?

**Audits**

- [080](080-do-the-promises-hold-on-real-machines.md) Do the promises hold on real machines?
- [081](081-does-an-hour-of-faults-leak-anything.md) Does an hour of faults leak anything?
- [082](082-what-did-the-audit-itself-miss.md) What did the audit itself miss?
- [094](094-why-did-the-first-soak-grow.md) Why did the first soak grow?
- [095](095-does-the-mended-engine-pass-the-soak.md) Does the mended engine pass the soak?
- [420](420-did-the-new-work-keep-the-promises.md) Did the new work keep the promises?
- [550](550-did-changing-schemas-and-staged-writes-keep-the-promises.md) Did changing schemas and staged writes keep the promises?
- [560](560-which-failures-were-only-a-busy-machine.md) Which failures were only a busy machine?
- [640](640-what-did-the-first-eight-audits-find.md) What did the first eight audits find?
- [641](641-which-of-the-first-promises-were-kept.md) Which of the first promises were kept?
- [642](642-does-everything-hold-at-once.md) Does everything hold at once?
- [760](760-did-earlier-claims-and-outboxes-keep-the-promises.md) Did earlier claims and outboxes keep the promises?
- [680](680-why-did-a-different-test-fail-each-time.md) Why did a different test fail each time?

**Operating it**

- [140](140-how-does-the-console-know-why-it-is-behind.md) How does the console know why the cluster is behind?
- [141](141-what-can-an-attacker-do.md) What can an attacker do?
- [142](142-what-does-tls-cost.md) What does TLS cost?
- [146](146-how-does-a-load-know-where-it-stopped.md) How does a load know where it stopped?
- [160](160-what-may-a-returning-worker-keep.md) What may a returning worker keep?
- [161](161-what-must-wait-for-a-rebuild.md) What must wait for a rebuild?
- [162](162-when-is-a-key-too-large-to-spread.md) When is a key too large to spread?
- [165](165-how-does-a-reader-know-it-is-the-same-relation.md) How does a reader know that it is the same relation?
- [166](166-what-has-a-silent-subscriber-received.md) What has a silent subscriber received?
- [167](167-how-does-a-restore-know-it-restored.md) How does a restore know that it restored?
- [170](170-how-is-an-isolation-level-kept.md) How is an isolation level kept?
- [171](171-what-may-a-write-wait-for.md) What may a write wait for?
- [172](172-how-large-is-a-batch.md) How large is a batch?
- [173](173-when-is-a-producer-forgotten.md) When is a producer forgotten?
- [180](180-what-does-a-query-of-the-catalog-mean.md) What does a query of the catalog mean?
- [181](181-when-are-two-values-the-same.md) When are two values the same, and can each be read back?
- [185](185-what-may-one-statement-take.md) What may one statement take?
- [190](190-how-does-compaction-catch-up-under-a-stream.md) How does compaction catch up under a stream that never rests?
- [191](191-what-does-a-catalog-change-cost.md) What does a change of the catalog cost, and what if a view kills every node?
- [192](192-what-should-a-replica-hold.md) What should a replica hold?
- [193](193-what-did-independent-searches-find.md) What did independent searches find, once the known faults were mended?
- [195](195-how-soon-is-a-node-taken-for-dead.md) How soon is a node taken for dead?
- [230](230-where-does-a-shared-joins-filter-run.md) Where does the filter of a shared join's side run?
- [231](231-what-does-the-search-for-hot-keys-count-on.md) What does the search for hot keys count on?
- [232](232-when-does-a-new-node-plan-the-catalog.md) When does a new node plan the catalog?
- [240](240-how-is-a-statement-stopped-at-its-memory.md) How is a statement stopped at its memory?
- [245](245-why-did-acknowledgements-wait-beside-hostile-users.md) Why did acknowledgements wait beside hostile users?
- [246](246-how-small-can-an-idle-producers-record-be.md) How small can an idle producer's record be?
- [250](250-where-does-a-checkpoint-spend-its-time.md) Where does a checkpoint spend its time?
- [255](255-how-does-a-rebuild-outlast-failures.md) How does a rebuild outlast failures?
- [256](256-whose-rows-does-an-upgrade-leave.md) Whose rows does an upgrade leave?
- [260](260-how-can-whole-nodes-be-simulated.md) How can whole nodes be simulated?
- [270](270-how-is-a-straggler-found.md) How is a straggler found, and what is done about it?
- [271](271-what-need-not-reach-every-node.md) What need not reach every node?
- [275](275-where-did-a-workers-cpu-go.md) Where did a worker's CPU go, and what could it leave undone?
- [280](280-what-does-a-takeover-wait-for.md) What does a takeover wait for, on separate machines?
- [281](281-what-did-the-long-simulation-find.md) What did 200,000 seeds of the whole-node simulation find?
- [285](285-why-did-leaders-resign-on-an-overloaded-machine.md) Why did leaders resign on an overloaded machine?
- [620](620-how-do-two-builds-share-a-cluster.md) How do two builds share a cluster?
- [630](630-how-does-the-first-format-open.md) How do folders of the first format open?

**One trouble after another**

- [300](300-how-little-can-a-takeover-compute.md) How little can a takeover compute?
- [301](301-why-did-catching-up-cascade.md) Why did catching up cascade?
- [310](310-how-does-repair-outrun-trouble.md) How does repair outrun trouble?
- [540](540-does-a-bad-day-pass-at-full-size.md) Does a bad day pass at full size?
- [750](750-who-waits-longest-after-a-failure.md) Who waits longest after a failure?
- [650](650-what-do-planned-changes-cost-at-full-size.md) What do planned changes cost at full size, and what sets the pace of 1,000 nodes?
- [330](330-how-does-a-subscriber-hear-every-time.md) How does a subscriber hear every time?
- [331](331-how-does-a-lagging-view-slow-its-producers.md) How does a lagging view slow its producers?
- [332](332-what-should-a-subscriber-cost.md) What should a subscriber cost?
- [340](340-who-may-found-a-cluster.md) Who may found a cluster?
- [341](341-why-was-a-start-slow.md) Why was a start slow?
- [342](342-what-should-a-coordinator-inherit.md) What should a coordinator inherit, after links are cut?
- [343](343-when-is-a-slow-node-not-to-blame.md) When is a slow or silent node not to blame?

**Exact values, types and schemas**

- [350](350-how-does-a-value-of-a-file-arrive-exactly.md) How does a value of a file arrive exactly?
- [351](351-why-could-a-view-not-join-forty-tables.md) Why could a view not join forty tables?
- [360](360-how-is-an-exact-numeric-held.md) How is an exact `NUMERIC` held?
- [370](370-how-does-a-view-keep-its-time-zone.md) How does a view keep its time zone?
- [431](431-how-little-can-a-safer-default-break.md) How little can a safer default break?
- [460](460-how-is-a-definition-bound-by-id.md) How is a definition bound by id?
- [461](461-how-does-a-table-change-under-load.md) How does a table change under load?
- [470](470-how-are-json-and-arrays-held.md) How are JSON and arrays held?
- [471](471-what-does-a-new-label-cost.md) What does a new label of an enum cost?
- [472](472-can-one-planner-answer-tools-too.md) Can one planner answer tools too?
- [610](610-what-do-postgresqls-tools-need.md) What do the tools that were written for PostgreSQL need?
- [710](710-what-do-100000-random-queries-find.md) What do 100,000 random queries find?
- [711](711-what-keeps-real-views-out.md) What keeps real views out?
- [712](712-what-does-a-uuid-key-cost.md) What does a UUID key cost?

**Beyond memory**

- [380](380-where-do-rows-go-that-do-not-fit.md) Where do rows go that don't fit in memory?
- [390](390-what-is-a-backup-made-of.md) What is a backup made of?
- [391](391-how-do-rows-expire.md) How do rows expire?
- [430](430-what-stops-first-on-a-filling-disk.md) What stops first on a filling disk?
- [530](530-how-does-a-write-larger-than-memory-take-effect-at-one-time.md) How does a write larger than memory take effect at one time?
- [531](531-what-does-a-worker-do-while-it-waits-for-the-disk.md) What does a worker do while it waits for the disk?
- [532](532-how-does-a-query-spill.md) How does a query spill?
- [533](533-what-does-it-cost-to-be-beyond-memory.md) What does it cost to be beyond memory?
- [534](534-what-did-nodes-weigh.md) What did nodes weigh?
- [631](631-what-fills-a-small-node.md) What fills a small node?
- [632](632-does-a-worker-hold-234-million-parcels-for-long.md) Does a worker hold 234 million parcels in 1 GiB for long?
- [730](730-what-do-four-nodes-do-with-four-times-their-memory.md) What do four nodes do with four times their memory?
- [731](731-how-do-deletes-free-a-disk-while-a-repair-does-not-fit.md) How do deletes free a disk while a repair does not fit?

**Serving**

- [320](320-who-decides-a-write-by-key.md) Who decides a write by key?
- [400](400-what-should-a-lookup-cost.md) What should a lookup cost?
- [410](410-how-does-a-top-read-only-its-first-rows.md) How does a top read only its first rows?
- [512](512-where-is-a-subscribers-batch-made.md) Where is a subscriber's batch made?
- [520](520-how-does-a-read-learn-its-time.md) How does a read learn its time, and what is left of a lookup?
- [521](521-how-do-the-owners-share-a-scan.md) How do the owners share a scan?
- [522](522-what-does-a-small-write-cost.md) What does a small write cost, and must each key wait a tick?
- [590](590-what-can-owners-do-for-a-join.md) What can the owners do for a join?
- [591](591-how-far-is-serving-from-its-aims.md) How far is serving from its aims?
- [700](700-what-do-lookups-wait-behind.md) What do lookups wait behind?
- [701](701-where-does-a-small-writes-time-go.md) Where does a small write's time go?

**Sources and sinks**

- [480](480-where-does-a-source-keep-its-place.md) Where does a source keep its place, and who runs it?
- [481](481-how-does-a-snapshot-meet-the-log.md) How does a snapshot meet the log, and what does the log not say?
- [482](482-how-fast-can-a-source-follow-postgresql.md) How fast can a source follow PostgreSQL?
- [490](490-how-does-a-sinks-backlog-last.md) How does a sink's backlog last?
- [491](491-how-are-kafkas-messages-read.md) How are Kafka's messages read?
- [492](492-how-does-a-sink-fence-its-last-writer.md) How does a sink fence its last writer?
- [493](493-what-did-a-second-reading-find-in-the-connectors.md) What did a second reading find in the connectors?
- [720](720-what-should-a-sink-that-is-down-keep.md) What should a sink that is down keep?
- [721](721-what-limits-a-sources-speed.md) What limits a source's speed?
- [722](722-what-did-debezium-and-avro-really-send.md) What do Debezium and Avro really send?

**The project**

- [290](290-why-was-the-build-slow.md) Why was the build slow, and which words do we use?
- [541](541-what-goes-into-the-wheel.md) What goes into the wheel?
- [740](740-what-does-a-newcomer-trip-over.md) What does a newcomer trip over?
- [741](741-what-did-the-build-wait-for.md) What did the build wait for?
- [775](775-how-do-we-check-interleaved-transactions.md) How do we check interleaved transactions?
- [780](780-what-did-the-fixes-cost.md) What did the fixes cost?
- [781](781-how-were-the-contradictions-settled.md) How were the manual's contradictions settled?

**Demanding what was guessed**

- [800](800-which-build-may-join.md) Which build may join a cluster?
- [801](801-what-does-an-earlier-version-leave-behind.md) What does an earlier version leave behind?
- [810](810-what-may-a-kafka-source-guess.md) What may a Kafka source guess?
- [820](820-how-does-a-load-know-a-file-again.md) How does a load know a file again?
- [821](821-how-wide-is-a-batchs-hash.md) How wide is a batch's hash?
- [830](830-how-does-a-retraction-keep-up-with-a-default.md) How does a retraction keep up with a default?
- [831](831-how-does-a-restart-commit-beside-writers.md) How does a RESTART commit beside writers?
- [840](840-what-is-read-while-a-source-stands-still.md) What is read while a source stands still?
- [841](841-who-checks-postgresqls-certificate.md) Who checks PostgreSQL's certificate?
- [842](842-what-type-has-a-column-that-we-cannot-compute-with.md) What type has a column that we can't compute with?
- [850](850-what-does-a-subscriber-resume-by.md) What does a subscriber resume by?
- [851](851-how-are-guesses-at-a-password-slowed.md) How are guesses at a password slowed?
- [852](852-how-are-secrets-sealed.md) How are connectors' secrets sealed?
- [900](900-which-stored-defaults-can-be-trusted.md) Which stored defaults can be trusted?
- [905](905-when-does-the-catalog-prove-a-partitions-birth.md) When does the catalog prove a partition's birth?
- [906](906-what-becomes-of-a-saved-sources-text-columns.md) What becomes of a saved source's text columns?
- [910](910-what-did-real-debezium-show-of-the-declarations.md) What did real Debezium show of the declarations?
- [920](920-how-does-a-load-learn-that-its-table-was-emptied.md) How does a load learn that its table was emptied?
- [921](921-what-becomes-of-a-saved-view-that-goes-by-a-text.md) What becomes of a saved view that goes by a text?

**Doing no harm, and saying why ticks are late**

- [860](860-when-does-a-remedy-cost-more-than-its-trouble.md) When does a remedy cost more than its trouble?
- [861](861-when-is-a-slow-node-as-bad-as-a-dead-one.md) When is a slow node as bad as a dead one?
- [862](862-can-one-table-judge-health.md) Can one table judge health?
- [863](863-how-much-sooner-could-a-lost-machine-go.md) How much sooner could a lost machine go?
- [875](875-what-may-a-returning-node-cost-the-others.md) What may a returning node cost the others?
- [876](876-what-must-entering-a-generation-wait-for.md) What must entering a generation wait for?
- [877](877-how-should-a-new-owner-get-its-shards.md) How should a new owner get its shards?
- [890](890-how-does-a-tick-say-what-it-waited-for.md) How does a tick say what it waited for?
- [930](930-what-does-doing-no-harm-gain.md) What does doing no harm gain?
- [931](931-what-became-of-the-bad-day.md) What became of the bad day?
- [935](935-do-steadier-generations-keep-the-promises.md) Do steadier generations keep the promises?

**The beat, and what an update costs**

- [940](940-when-does-a-tick-open.md) When does a tick open, and what may a late node do?
- [941](941-what-does-a-late-node-do.md) What should a late node do?
- [942](942-how-is-a-stream-read-once-a-beat.md) How is a stream read once a beat?
- [950](950-how-are-changes-pushed-to-subscribers.md) How are changes pushed to subscribers?
- [951](951-how-does-a-subscriber-catch-up.md) How does a subscriber catch up?
- [955](955-how-do-a-nodes-workers-share-an-exchange.md) How do a node's workers share an exchange?
- [956](956-how-does-an-owner-know-where-a-tail-ends.md) How does an owner know where a tail ends?
- [957](957-which-bytes-go-to-peers.md) Which bytes go to peers?
- [960](960-why-did-a-wave-of-restarts-pile-up.md) Why did a wave of restarts pile up?
- [961](961-how-does-a-checkpoint-stop-showing.md) How does a checkpoint stop showing?
- [990](990-where-does-the-time-go-at-full-size.md) Where does the time go at full size?
- [991](991-what-did-the-beat-change-at-full-size.md) What did the beat change at full size?

**Many views, pages and cold rows**

- [965](965-what-should-an-idle-view-cost.md) What should a view cost when its input has not changed?
- [966](966-who-pays-for-a-view-that-cannot-keep-up.md) Who pays for a view that can't keep up?
- [967](967-what-does-a-paused-view-keep.md) What does a paused view keep?
- [970](970-why-did-on-conflict-cost-nine-inserts.md) Why did `ON CONFLICT` cost nine inserts?
- [971](971-who-pays-for-the-order-of-keys.md) Who pays for the order of keys?
- [972](972-what-must-a-probe-read-of-rows-on-disk.md) What must a probe read of rows on disk?

**Recursion and joins over time**

- [975](975-how-is-a-recursion-kept-up-to-date.md) How is a recursion kept up to date?
- [1000](1000-how-does-a-row-find-the-last-before-it.md) How does a row find the last one before it?

**Upstreams that change**

- [980](980-how-is-one-table-copied-while-the-others-go-on.md) How is one table copied while the others go on?
- [981](981-what-becomes-of-views-when-the-upstream-migrates.md) What becomes of views when the upstream migrates?
- [985](985-how-does-a-cancel-find-its-node.md) How does a request to cancel find its node?
- [986](986-how-is-a-former-voters-log-erased.md) How is a former voter's log erased?
- [987](987-what-differed-where-people-deploy.md) What differed where people deploy?

**Independent checks of the beat and its companions**

- [1005](1005-can-one-subscriber-delay-all-others.md) Can one subscriber delay all others?
- [1010](1010-when-may-a-subquery-skip-its-pairs.md) When may a subquery skip its pairs?
- [1015](1015-which-lagging-view-is-to-blame.md) Which lagging view is to blame?
- [1020](1020-what-did-a-second-look-at-followed-migrations-find.md) What did a second look at followed migrations find?
- [1025](1025-what-breaks-a-recursion.md) What breaks a recursion?

**Slow machines, wide rows, event time and functions**

- [1030](1030-what-should-a-slow-machine-be-given.md) What should a slow machine be given?
- [1031](1031-why-was-every-spike-a-checkpoint.md) Why was every spike a checkpoint?
- [1040](1040-how-are-copies-and-voters-spread-over-zones.md) How are copies and voters spread over zones?
- [1042](1042-when-may-a-silent-machine-go-sooner.md) When may a silent machine go sooner?
- [1043](1043-how-does-the-lead-find-nodes-three-links-away.md) How does the lead find nodes three links away?
- [1050](1050-what-need-not-be-sent-to-a-replica.md) What need not be sent to a replica?
- [1051](1051-where-does-a-quiet-clusters-cpu-go.md) Where does a quiet cluster's CPU go?
- [1060](1060-can-text-be-stored-and-moved-once.md) Can text that no operator reads be stored and moved once?
- [1061](1061-what-does-a-message-of-json-cost.md) What does a message of JSON from Kafka cost?
- [1070](1070-who-knows-what-a-write-replaces.md) Who knows what a write replaces?
- [1071](1071-why-did-a-load-beyond-memory-write-all-again.md) Why did a load beyond memory write everything again and again?
- [1072](1072-what-may-a-build-hold.md) What may a build hold?
- [1080](1080-why-did-tpch-cost-more-than-recomputing.md) Why did keeping TPC-H cost more than computing it again?
- [1081](1081-which-features-are-furthest-from-duckdb.md) Which features are furthest from DuckDB?
- [1090](1090-how-does-a-window-close.md) How does a window close?
- [1091](1091-what-must-an-extreme-keep.md) What must an extreme keep?
- [1100](1100-what-does-alter-table-mean-for-a-kafka-source.md) What does ALTER TABLE mean for a Kafka source?
- [1101](1101-how-are-two-ends-compared-while-both-move.md) How are two ends compared while both move?
- [1102](1102-were-three-stated-limits-wrong-answers.md) Were three stated limits wrong answers?
- [1110](1110-what-is-a-users-function-to-the-catalog.md) What is a user's function to the catalog?
- [1111](1111-what-did-earlier-builds-measure.md) What did earlier builds measure?
- [1112](1112-why-is-there-no-mysql-source.md) Why is there no MySQL source?
- [1120](1120-what-broke-event-time.md) What broke event time?
- [1121](1121-can-a-repair-harm-rows-that-are-right.md) Can a repair harm rows that are right?
- [1122](1122-do-the-promises-hold-with-derived-increments.md) Do the promises hold with derived increments, new sorts and claims beside locks?
- [1123](1123-what-did-a-second-reader-find-in-inlined-functions.md) What did a second reader find in inlined functions?
- [1124](1124-did-the-cheaper-plans-change-an-answer.md) Did the cheaper plans change an answer?
- [1125](1125-how-do-the-two-days-go-on-the-present-tick.md) How do the two days go on the present tick?
- [1130](1130-why-did-slow-disks-end-terms.md) Why did slow disks end terms?
- [1135](1135-which-of-connects-defaults-may-be-a-null.md) Which of Connect's defaults may be a NULL?
- [1136](1136-which-caveats-still-hid-a-wrong-result.md) Which caveats still hid a wrong result?
- [1140](1140-where-do-the-seconds-after-a-loss-go.md) Where do the seconds after a loss go?
- [1141](1141-do-the-two-days-pass-now.md) Do the two days pass now?
- [1145](1145-do-the-promises-hold-in-combination.md) Do the promises hold in combination?
- [1150](1150-which-test-would-fail-next.md) Which test would fail next?
- [1155](1155-can-the-manual-have-30000-words.md) Can the manual have 30,000 words?
- [1160](1160-what-does-shedding-cost-under-overload.md) What does shedding cost under overload?
- [1161](1161-why-did-a-warm-move-hold-the-views-back.md) Why did a warm move hold the views back?
- [1162](1162-are-a-thousand-workers-fresh.md) Are a thousand workers fresh?
- [1165](1165-why-did-one-seed-in-400-fail.md) Why did one seed in 400 fail?
- [1200](1200-what-outlives-a-tick-that-never-commits.md) What outlives a tick that never commits?
- [1201](1201-when-do-several-owners-parts-add-up.md) When do several owners' parts add up?
- [1202](1202-can-the-seeded-tests-find-these-bugs.md) Can the seeded tests find these bugs?
- [1210](1210-what-may-pass-a-barrier.md) What may pass a barrier?
- [1220](1220-how-does-a-load-learn-of-any-retraction.md) How does a load learn of any retraction?
- [1230](1230-how-does-a-reader-cross-a-change-of-type.md) How does a reader cross a change of type?
- [1240](1240-when-does-a-followed-table-get-its-new-name.md) When does a followed table get its new name?
- [1250](1250-how-does-the-suite-stop-failing-by-chance.md) How does the suite stop failing by chance?
- [1251](1251-what-did-the-release-of-8e0aceb0-fix-in-place.md) What did the release of 8e0aceb0 fix in place?
- [1252](1252-what-did-the-fixes-cost-the-main-job.md) What did the fixes cost the main job?

## Bugs

One file for each: how it showed, its cause, its fix and its test. Those that are still open are the
[known issues](../docs/known-issues.md).

**Found at f0d07c3**, under the numbers that [the first list of promises](641-which-of-the-first-promises-were-kept.md) uses

- [0](bugs/bug-000-old-disks-lost-acknowledged-writes.md) Disks that went back in time lost acknowledged writes
- [1](bugs/bug-001-a-deep-plan-killed-every-node.md) A deep plan overflowed the stack of every node, at every start
- [2a](bugs/bug-002a-a-slow-view-got-workers-evicted-in-turn.md) A slow expression got workers evicted in turn, and its view could not be dropped
- [2b](bugs/bug-002b-a-restart-waited-for-every-view.md) After a restart, all writes waited for the slowest view
- [4](bugs/bug-004-each-catalog-change-logged-the-whole-catalog.md) Each change of the catalog logged all of it
- [5](bugs/bug-005-two-uses-of-a-with-query-disagreed.md) Two uses of one WITH query disagreed
- [6](bugs/bug-006-a-commit-waited-behind-the-producer-that-it-blocked.md) A COMMIT waited behind the producer that its lock blocked
- [7](bugs/bug-007-a-timeout-did-not-stop-the-work.md) A timeout stopped the waiting, and not the work
- [8a](bugs/bug-008a-a-new-relation-passed-for-the-dropped-one.md) A new relation passed for the dropped one of its name
- [8c](bugs/bug-008c-a-batch-for-a-new-table-was-taken-for-a-duplicate.md) A batch for a new table was acknowledged as a duplicate, and dropped
- [9](bugs/bug-009-isolation-levels-were-not-kept.md) REPEATABLE READ lost updates, and reads did not repeat
- [10](bugs/bug-010-an-array-parameter-lost-its-type.md) An array parameter lost its type
- [11](bugs/bug-011-equal-values-were-two-keys.md) Equal values were two keys
- [12](bugs/bug-012-window-frames-had-the-wrong-rows.md) Window frames had the wrong rows
- [13a](bugs/bug-013a-one-row-in-a-join-passed-the-memory-limit.md) One long row in a join passed the memory limit
- [13b](bugs/bug-013b-a-small-batch-grew-past-the-memory-limit.md) A batch of no bytes grew past the memory limit
- [14](bugs/bug-014-a-dump-failed-on-an-interval.md) A dump in Parquet failed on an interval
- [15](bugs/bug-015-a-dropped-user-went-on-writing.md) A user went on writing after losing the right
- [16](bugs/bug-016-a-transaction-failed-on-a-row-that-it-had-deleted.md) A transaction failed on a row that it had deleted
- [17](bugs/bug-017-a-subquery-lost-its-order.md) An ordered subquery lost its order
- [17](bugs/bug-017-case-did-not-skip-a-subquery.md) CASE did not keep a subquery from being evaluated
- [17](bugs/bug-017-intervals-and-dates-were-misread.md) Intervals and dates were misread
- [17](bugs/bug-017-literals-got-the-wrong-type.md) Literals got the wrong type, or lost digits
- [17](bugs/bug-017-operators-and-odd-aggregates-were-misbound.md) Some operators and aggregates were misread
- [18](bugs/bug-018-one-pattern-passed-the-memory-limit.md) One pattern passed the memory limit and the timeout
- [20](bugs/bug-020-workers-disagreed-about-a-hot-key.md) After a failure, workers disagreed about a hot key
- [21](bugs/bug-021-a-long-history-kept-a-cluster-from-recovering.md) A top-ten view with a long history kept a healthy cluster from recovering
- [23](bugs/bug-023-garbage-stayed-under-a-trickle-of-writes.md) Garbage stayed for as long as writes trickled in
- [24](bugs/bug-024-a-subscriber-could-not-resume-after-a-silent-cut.md) A subscriber could not resume after a silent cut
- [25a](bugs/bug-025a-spreading-a-key-ended-its-subscribers.md) Spreading a hot key ended its subscribers
- [25b](bugs/bug-025b-spreading-a-key-passed-the-memory-limit.md) Spreading a hot key passed the memory limit
- [25c](bugs/bug-025c-a-view-of-one-row-was-taken-for-hot.md) A view of one row was taken for hot, and ran out of memory
- [26](bugs/bug-026-keys-with-one-hash-stalled-every-table.md) Keys with one hash stalled every table
- [27](bugs/bug-027-an-index-showed-through-to-subscribers.md) An index that came or went showed through to subscribers
- [28a](bugs/bug-028a-a-restore-succeeded-and-restored-nothing.md) A restore reported success and restored nothing
- [28b](bugs/bug-028b-stored-values-could-not-be-read-from-their-text.md) Some stored values could not be read back from their text
- [29](bugs/bug-029-a-view-went-on-failing-without-its-bad-rows.md) A view went on failing after its bad rows were gone
- [30](bugs/bug-030-an-equal-batch-was-refused.md) An equal batch was refused as other content
- [31](bugs/bug-031-a-compressed-batch-lied-about-its-size.md) A compressed batch lied about its size
- [32](bugs/bug-032-a-write-inside-with-was-never-made.md) A write inside WITH was acknowledged and never made
- [33](bugs/bug-033-an-ambiguous-column-deleted-every-row.md) An ambiguous column deleted every row
- [34](bugs/bug-034-a-sort-key-in-parentheses-meant-something-else.md) A sort key in parentheses meant something else
- [35](bugs/bug-035-a-comparison-with-a-negative-number-needed-a-space.md) A comparison with a negative number needed a space
- [36](bugs/bug-036-a-restore-failed-on-an-index-that-was-named-for-us.md) A restore failed on an index whose name had been made up
- [37](bugs/bug-037-a-dump-failed-on-a-name-with-two-quotes.md) A dump failed on a name with two quotes in a row
- [38](bugs/bug-038-a-dump-spelled-out-each-count.md) A dump spelled out a row as often as its count
- [39](bugs/bug-039-a-row-could-be-dumped-and-not-loaded.md) A row could be written and dumped, but not loaded
- [40k](bugs/bug-040k-integers-wrapped-beside-the-catalog.md) Integers wrapped in a query that touched the catalog
- [40n](bugs/bug-040n-an-update-swallowed-a-row.md) An UPDATE that moved a row onto another's key swallowed that row
- [42b](bugs/bug-042b-a-readers-statement-passed-the-limits.md) A reader's statement killed a node, or took it past its memory
- [43](bugs/bug-043-a-large-delete-waited-behind-small-inserts.md) A large DELETE waited behind small inserts
- [50a](bugs/bug-050a-status-took-an-empty-node-for-the-member.md) The status took a process on an empty disk for the member that it replaced
- [50b](bugs/bug-050b-a-drained-node-came-back.md) A node that was paused during its drain came back and took data
- [50c](bugs/bug-050c-two-drains-called-each-other-off.md) Two drains at once called each other off without end
- [51b](bugs/bug-051b-empty-seeds-founded-in-silence.md) Empty seeds founded a new cluster, and turned the old data away in silence
- [51c](bugs/bug-051c-containers-counted-as-machines.md) Containers on one host counted as machines
- [52](bugs/bug-052-results-depended-on-the-processor.md) A view kept rows after its shard moved to another kind of processor
- [53b](bugs/bug-053b-repair-took-the-room-for-deletes.md) Repair took the room that is kept for deletes
- [54a](bugs/bug-054a-a-drain-that-did-not-fit-was-started.md) A drain that did not fit was started
- [54b](bugs/bug-054b-a-recovery-that-did-not-fit-stopped-drop.md) A recovery that did not fit stopped DROP
- [54e](bugs/bug-054e-ended-subscriptions-kept-their-scans.md) Subscriptions that had ended filled memory for good
- [56b](bugs/bug-056b-a-full-disk-cut-the-time-to-resume.md) A full disk cut the time to resume to three seconds
- [57a](bugs/bug-057a-a-damaged-dump-was-restored.md) A damaged dump was restored as if it were whole
- [57b](bugs/bug-057b-a-restore-went-ahead-over-other-rows.md) A restore went ahead over other rows
- [57c](bugs/bug-057c-a-restore-forgot-the-producers.md) A restore forgot the producers' numbers
- [57d](bugs/bug-057d-a-long-file-was-taken-for-loaded.md) A long file that differed early was taken for loaded
- [58a](bugs/bug-058a-rollback-did-not-bring-back-a-dropped-table.md) ROLLBACK did not bring back a dropped table
- [58b](bugs/bug-058b-an-error-hid-that-earlier-statements-had-committed.md) An error hid that earlier statements had been committed
- [58c](bugs/bug-058c-a-query-passed-over-negative-rows.md) A query differed from its view while a count was negative
- [58d](bugs/bug-058d-truncate-left-negative-rows.md) A truncated table swallowed a later insert
- [58e](bugs/bug-058e-alike-grouping-keys-were-one.md) Grouping keys that compute the same were one key
- [58e](bugs/bug-058e-patterns-and-char-differed-silently.md) Patterns and `CHAR(n)` differed from PostgreSQL with no error
- [59](bugs/bug-059-monitoring-missed-a-failing-row.md) Monitoring said that all was well while a row made a view fail
- [60](bugs/bug-060-a-link-never-checked-who-answered.md) A link never checked who answered
- [61](bugs/bug-061-password-null-was-a-password.md) PASSWORD NULL set the password "null"
- [62a](bugs/bug-062a-empty-calls-filled-a-node.md) A stranger filled a node's memory with empty calls
- [62b](bugs/bug-062b-strangers-together-had-no-limit.md) Strangers together could take the memory for writes
- [63a](bugs/bug-063a-passwords-stalled-the-cluster.md) Strangers' passwords stalled the whole cluster
- [63b](bugs/bug-063b-a-full-queue-shut-out-proven-passwords.md) A full queue shut out passwords that had been right
- [64](bugs/bug-064-a-parameter-became-sql.md) A parameter became SQL in a query about the catalog
- [65](bugs/bug-065-open-parentheses-overflowed-the-stack.md) Parentheses that never closed overflowed the stack
- [66a](bugs/bug-066a-announced-messages-stalled-producers.md) A reader stalled producers with five bytes a call
- [66b](bugs/bug-066b-a-long-subscription-kept-its-turn.md) A long subscription stopped all long statements
- [67](bugs/bug-067-the-data-folder-was-open-to-all.md) Every local user could read the salted passwords
- [68a](bugs/bug-068a-a-dropped-user-committed-its-transaction.md) A dropped user committed its transaction
- [68b](bugs/bug-068b-a-dropped-user-kept-its-places.md) A dropped user kept the administrator out
- [69a](bugs/bug-069a-strangers-used-up-the-files.md) Idle strangers used up a node's open files
- [69b](bugs/bug-069b-a-restore-obeyed-its-dump.md) A restore obeyed whatever its dump said
- [69c](bugs/bug-069c-a-drop-left-no-line-in-the-log.md) A DROP left no line in the log
- [69d](bugs/bug-069d-another-site-could-read-the-status.md) Another site could read the status of a node on loopback
- [69e](bugs/bug-069e-a-restarted-node-refused-its-monitor.md) A restarted node called its monitor's password wrong
- [71](bugs/bug-071-a-log-that-could-not-be-read-was-taken-for-empty.md) A voter that could not read its log took it for empty
- [72](bugs/bug-072-a-failed-read-counted-as-damage-for-good.md) A read that failed once counted as damage for good
- [73](bugs/bug-073-writes-went-to-a-deleted-file.md) Writes went to a deleted file after repair
- [74](bugs/bug-074-damage-to-the-consensus-log-was-never-repaired.md) Damage to the consensus log was never repaired
- [75](bugs/bug-075-more-copies-than-voters.md) More copies were promised than there were voters
- [77a](bugs/bug-077a-a-write-larger-than-the-disk-failed-every-node.md) A write that was larger than the free disk failed every node
- [77c](bugs/bug-077c-a-coordinators-hung-disk-stopped-writes-for-20-s.md) A coordinator's hung disk stopped writes for over 20 s
- [81](bugs/bug-081-a-coordinator-that-was-cut-off-kept-the-lead.md) A coordinator that could not reach two nodes stopped everybody
- [82](bugs/bug-082-the-end-of-a-link-that-was-blamed-could-not-be-spared.md) The end of a broken link that was blamed could not be spared
- [83a](bugs/bug-083a-a-living-voter-was-unseated-first.md) A living voter was unseated before the dead one
- [84a](bugs/bug-084a-a-cut-that-no-tick-crossed.md) A cut that no tick crossed was never handled
- [84b](bugs/bug-084b-orders-never-reached-the-coordinator.md) A node that heard ticks but could not reach the coordinator waited for ever
- [85](bugs/bug-085-a-clock-in-1970-refused-the-certificates.md) A clock that started again from 1970 refused the cluster's certificates
- [86a](bugs/bug-086a-some-of-the-seeds-founded-a-cluster.md) Some of the seeds founded a second cluster
- [86b](bugs/bug-086b-an-empty-seed-founded-beside-the-cluster.md) A lone seed on an empty disk founded a cluster beside the running one
- [87](bugs/bug-087-a-new-cluster-joined-the-old-one.md) A new cluster on a drained seed's address was the old cluster
- [88](bugs/bug-088-a-node-joined-with-too-little-memory.md) A node that joined with too little memory stopped the cluster
- [90a](bugs/bug-090a-each-node-drew-its-own-plan.md) Each node drew its own plan for a view
- [90b](bugs/bug-090b-a-disputed-view-could-not-be-dropped.md) A view that nodes planned differently could not be dropped
- [91](bugs/bug-091-false-beliefs-about-constants.md) Groups came out in pieces, and a distinct count of no rows was one
- [92](bugs/bug-092-a-limit-that-was-no-literal-was-one.md) A LIMIT or OFFSET that was not a literal was 1
- [93a](bugs/bug-093a-an-empty-array-had-one-item.md) '{}' was an array of one text
- [93b](bugs/bug-093b-a-window-was-compared-before-it-was-computed.md) A window function was compared with a subquery before it was computed
- [93c](bugs/bug-093c-unnest-did-not-see-its-neighbours.md) unnest had no scope of its own
- [93e](bugs/bug-093e-a-key-lost-its-inner-subquery.md) A key with a subquery before IN was an internal error
- [94a](bugs/bug-094a-a-distinct-aggregate-had-no-order.md) A DISTINCT aggregate came in a hash table's order
- [94b](bugs/bug-094b-a-distinct-aggregate-came-out-backwards.md) A DISTINCT aggregate came out backwards
- [95a](bugs/bug-095a-a-column-called-interval-dropped-out.md) A column called interval dropped out of a sum
- [95b](bugs/bug-095b-a-continued-text-was-cut-short.md) A text that went on in the next line was cut short
- [95c](bugs/bug-095c-clauses-after-parentheses-were-nested.md) Clauses after a query in parentheses were applied to its result
- [95d](bugs/bug-095d-with-recursive-read-a-table.md) WITH RECURSIVE read a table in place of a later query
- [95e](bugs/bug-095e-trim-forgot-its-side.md) trim with a comma forgot its side
- [95f](bugs/bug-095f-a-table-named-again-lost-every-row.md) A table that was named again in USING lost every row
- [97a](bugs/bug-097a-cet-had-summer-time.md) `CET` had summer time
- [97b](bugs/bug-097b-an-hour-that-comes-twice.md) The hour before the clocks go back was cut to the next
- [97c](bugs/bug-097c-seconds-of-mixed-signs.md) The seconds of an interval of mixed signs were wrong
- [97d](bugs/bug-097d-a-time-with-no-type-was-given-a-zone.md) A time with no type was given a zone
- [97e](bugs/bug-097e-fm-reached-past-a-blank.md) `FM` reached past a blank
- [97f](bugs/bug-097f-a-range-frame-ended-too-soon.md) A `RANGE` frame missed peers in later batches
- [98a](bugs/bug-098a-a-parameter-was-rounded-as-a-float.md) A parameter was rounded as a float
- [98b](bugs/bug-098b-a-cast-dropped-digits.md) A cast of text to `NUMERIC` dropped digits
- [98c](bugs/bug-098c-an-answer-with-a-decimal-parameter-was-rounded.md) An answer with a decimal parameter was rounded
- [98d](bugs/bug-098d-a-null-array-had-one-item.md) A NULL array had one item
- [98e](bugs/bug-098e-an-array-parameter-kept-its-blank-space.md) An array parameter kept its blank space
- [98f](bugs/bug-098f-a-logarithm-was-not-whole.md) The logarithm of a power of its base was not whole
- [99c](bugs/bug-099c-a-constant-key-replaced-equal-literals.md) A constant key took the place of every equal literal
- [99d](bugs/bug-099d-a-filter-missed-the-sort-key.md) A DISTINCT aggregate with an order and a filter failed
- [100a](bugs/bug-100a-a-cancelled-create-dropped-what-others-used.md) A cancelled CREATE dropped a table that others had written to
- [101](bugs/bug-101-a-write-with-returning-failed-and-took-effect.md) A write with RETURNING failed and took effect
- [102](bugs/bug-102-a-write-in-doubt-took-effect-after-a-read.md) A write in doubt took effect after a read had shown that it did not
- [103a](bugs/bug-103a-json-lines-changed-characters.md) A load changed characters in JSON lines
- [103b](bugs/bug-103b-lines-that-end-in-returns.md) Lines that ended in carriage returns were taken for one line
- [103c](bugs/bug-103c-a-load-was-known-for-each-user-apart.md) A load that another user ran again doubled its rows
- [103e](bugs/bug-103e-many-tables-could-not-be-dumped.md) A cluster with many tables could not be dumped
- [103f](bugs/bug-103f-int96-timestamps-wrapped.md) A load wrapped far timestamps of a Parquet file
- [103g](bugs/bug-103g-parquet-intervals-lost-their-months.md) A load dropped the months of a Parquet interval
- [103h](bugs/bug-103h-a-header-was-loaded-as-a-row.md) A header after a blank line was loaded as a row
- [103i](bugs/bug-103i-a-restore-waited-for-ever.md) A restore waited for ever on a node that had stopped
- [103j](bugs/bug-103j-a-dumps-folder-was-not-synced.md) A dump was reported before its folder was on disk
- [104a](bugs/bug-104a-a-prepared-query-gave-values-under-the-wrong-names.md) A prepared query gave values under the wrong names
- [104b](bugs/bug-104b-a-binary-parameter-of-an-unknown-type-was-stored-as-garbage.md) A binary parameter of an unknown type was stored as garbage
- [104c](bugs/bug-104c-a-node-that-was-behind-answered-from-a-replaced-view.md) A node that was behind answered from a view that had been replaced
- [105a](bugs/bug-105a-a-write-to-two-busy-tables-never-committed.md) A write to two busy tables never committed
- [105b](bugs/bug-105b-transactions-that-locked-in-one-order-deadlocked.md) Transactions that locked in the same order deadlocked
- [105d](bugs/bug-105d-a-write-that-waited-for-a-lock-ignored-its-timeout.md) A write that waited for a lock ignored its timeout
- [106](bugs/bug-106-a-commit-succeeded-with-part-of-its-writes.md) A commit succeeded with part of its writes
- [107a](bugs/bug-107a-a-setting-of-transactions-was-ignored.md) A setting of transactions was ignored
- [108b](bugs/bug-108b-ingest-passed-over-its-schema.md) An ingest passed over its schema
- [109](bugs/bug-109-intervals-kept-nanoseconds.md) An interval kept nanoseconds that nothing shows
- [110](bugs/bug-110-a-join-paired-all-versions.md) A join that caught up paired every version with every other
- [111](bugs/bug-111-a-large-view-of-sums-had-no-subscribers.md) A large view of sums could not be followed
- [112](bugs/bug-112-lookups-waited-for-an-index.md) Lookups waited for an index that was not built
- [113](bugs/bug-113-a-hold-went-with-its-node.md) The hold of a subscriber that had left went with its node
- [114a](bugs/bug-114a-a-slow-subscriber-seemed-stalled.md) A subscriber that read steadily was taken for stalled
- [114b](bugs/bug-114b-a-computing-query-seemed-stalled.md) A query that computed was taken for stalled
- [114c](bugs/bug-114c-a-resting-cursor-lost-its-owners.md) A cursor that rested was told that a node was unreachable
- [115](bugs/bug-115-hot-keys-copied-unused-texts.md) A hot key's pieces held copies of texts that no view used
- [116](bugs/bug-116-a-growing-view-was-blamed.md) A view that merely grew with its table was emptied
- [117a](bugs/bug-117a-a-view-failed-on-anothers-filter.md) A view failed on a row that only another view's filter failed on
- [117b](bugs/bug-117b-a-trailing-view-read-a-failed-input.md) A trailing view was computed from an input that had failed
- [118](bugs/bug-118-distinct-floats-were-summed-inexactly.md) A one-off sum of distinct floats lost terms
- [119a](bugs/bug-119a-refused-readers-held-history.md) Readers that were refused stopped compaction
- [119b](bugs/bug-119b-lookups-read-all-past-errors.md) Each lookup read the whole history of errors
- [119c](bugs/bug-119c-stalled-subscribers-filled-a-node.md) Subscribers that had stopped reading filled their node
- [119d](bugs/bug-119d-many-subscribers-passed-the-limit.md) One write to many subscribers took their node past its memory
- [119e](bugs/bug-119e-a-view-of-the-clock-forgot-an-outage.md) A view of the clock forgot retained times in an outage
- [120](bugs/bug-120-negative-rows-in-a-transaction.md) `negative_rows` showed what its transaction had deleted
- [121](bugs/bug-121-a-number-in-a-range-of-dates-meant-seconds.md) A number in a RANGE of dates meant seconds
- [123](bugs/bug-123-ingest-rounded-decimals.md) An ingest made a column that rounded its decimals
- [125](bugs/bug-125-a-real-parameter-gained-digits.md) A REAL parameter gained digits
- [126](bugs/bug-126-a-date-was-cut-at-a-blank.md) A date was cut at its first blank
- [127](bugs/bug-127-to-regclass-gave-a-number.md) to_regclass gave a number in place of the name

**Found later, or with no number**

- [A backup starves among staged writes](bugs/bug-new-a-backup-starves-among-staged-writes.md)
- [A backup succeeded, and could not be restored](bugs/bug-new-a-backup-succeeded-and-could-not-be-restored.md)
- [A backup relied on an earlier one's damaged file](bugs/bug-new-a-backup-trusted-a-damaged-file.md)
- [A bare FETCH was refused](bugs/bug-new-a-bare-fetch-was-refused.md)
- [A binary REAL was rounded twice](bugs/bug-new-a-binary-real-was-rounded-twice.md)
- [A build is trusted beyond its samples](bugs/bug-new-a-build-is-trusted-beyond-its-samples.md)
- [A busy machine replaced a healthy coordinator](bugs/bug-new-a-busy-machine-replaced-a-healthy-coordinator.md)
- [A call of a sequence runs under a false condition](bugs/bug-new-a-call-of-a-sequence-runs-under-a-false-condition.md)
- [A cancelled build left its view](bugs/bug-new-a-cancelled-build-left-its-view.md)
- [A cancelled build lost a view that its commit had replaced](bugs/bug-new-a-cancelled-build-lost-a-view-that-its-commit-had-replaced.md)
- [A cancelled claim lost a commit's rows](bugs/bug-new-a-cancelled-claim-lost-a-commits-rows.md)
- [A `CASE` before `IN` did not spare its subquery](bugs/bug-new-a-case-before-in-did-not-spare-its-subquery.md)
- [A cast in a frame's offset was a syntax error](bugs/bug-new-a-cast-in-a-frames-offset-was-a-syntax-error.md)
- [A chain of snapshots was fetched again and again](bugs/bug-new-a-chain-of-snapshots-was-fetched-again-and-again.md)
- [A change after a new label ends subscribers](bugs/bug-new-a-change-after-a-new-label-ends-subscribers.md)
- [A change to an expired row left a negative one](bugs/bug-new-a-change-to-an-expired-row-left-a-negative-one.md)
- [A `CHAR` literal was cut to one character](bugs/bug-new-a-char-literal-was-cut-to-one-character.md)
- [A check counted a COPY's rows from zero](bugs/bug-new-a-check-counted-a-copys-rows-from-zero.md)
- [A checkpoint could wait for ever after a failure](bugs/bug-new-a-checkpoint-could-wait-for-ever-after-a-failure.md)
- [A checkpoint read a whole shard from disk at once](bugs/bug-new-a-checkpoint-read-a-whole-shard-from-disk.md)
- [A cluster waited for `--accept-loss`, though it could have lost nothing](bugs/bug-new-a-cluster-waited-for-a-loss-that-it-had-not-had.md)
- [A cluster waited for ever for data that its disks had between them](bugs/bug-new-a-cluster-waited-for-data-that-its-disks-had.md)
- [A cold start gave a hot key to a node without room](bugs/bug-new-a-cold-start-gave-a-hot-key-to-a-node-without-room.md)
- [A cold start left shards on nodes where they did not fit](bugs/bug-new-a-cold-start-left-shards-where-they-did-not-fit.md)
- [A doubtful default could be altered unchecked](bugs/bug-new-a-doubtful-default-could-be-altered-unchecked.md)
- [A failed flush at exit was only printed](bugs/bug-new-a-failed-flush-at-exit-was-only-printed.md)
- [A false alert while a source reloaded](bugs/bug-new-a-false-alert-while-a-source-reloads.md)
- [A file was doubled by its other name](bugs/bug-new-a-file-was-doubled-by-its-other-name.md)
- [A former voter keeps secrets in the clear](bugs/bug-new-a-former-voter-keeps-clear-secrets.md)
- [A Kafka source guessed units and scales](bugs/bug-new-a-kafka-source-guessed-units-and-scales.md)
- [A Kafka source skipped what it should have asked about](bugs/bug-new-a-kafka-source-skipped-what-it-should-have-asked-about.md)
- [A Kafka source took hidden settings for the defaults](bugs/bug-new-a-kafka-source-took-hidden-settings-for-the-defaults.md)
- [A load mixed two versions of its file](bugs/bug-new-a-load-mixed-two-versions-of-its-file.md)
- [A load went on after a truncation and a write](bugs/bug-new-a-load-went-on-after-a-truncation-and-a-write.md)
- [A load went on without its first rows](bugs/bug-new-a-load-went-on-without-its-first-rows.md)
- [A new file was refused for its rows](bugs/bug-new-a-new-file-was-refused-for-its-rows.md)
- [A node stayed out for a minute after its connections had stopped being reset](bugs/bug-new-a-node-stayed-out-after-its-connections-were-reset.md)
- [A node's folder had enough to sign in as any user](bugs/bug-new-a-folder-had-enough-to-sign-in.md)
- [A null value did not delete its row](bugs/bug-new-a-null-value-did-not-delete-its-row.md)
- [A paused pod was ready before it had caught up](bugs/bug-new-a-paused-pod-was-ready-before-it-had-caught-up.md)
- [A producer's array was rounded](bugs/bug-new-a-producers-array-was-rounded.md)
- [A RANGE of months differed in a view](bugs/bug-new-a-range-of-months-differed-in-a-view.md)
- [A reader's failing condition saw past a view](bugs/bug-new-a-failing-condition-saw-past-a-view.md)
- [A reader's materialized view had no barrier if someone else had planned it](bugs/bug-new-a-restored-view-had-no-barrier.md)
- [A replaced view gave a time of a standstill](bugs/bug-new-a-replaced-view-gave-a-time-of-a-standstill.md)
- [A restore left a producer to skip batches](bugs/bug-new-a-restore-left-a-producer-to-skip-batches.md)
- [A rollback's room left out its scratch files](bugs/bug-new-a-rollbacks-room-left-out-its-scratch-files.md)
- [A saved view compared a stored type's text](bugs/bug-new-a-saved-view-compared-a-stored-types-text.md)
- [A sink was told to subscribe again](bugs/bug-new-a-sink-was-told-to-subscribe-again.md)
- [A snapshot that was finished late was taken for the heir's own](bugs/bug-new-a-late-snapshot-was-taken-for-the-heirs-own.md)
- [A source's fingerprint was short](bugs/bug-new-a-sources-fingerprint-was-short.md)
- [A source's `money` was text](bugs/bug-new-a-sources-money-was-text.md)
- [A summer's date fell in the bucket before](bugs/bug-new-a-summer-date-fell-in-the-bucket-before.md)
- [A vector that was cast to an array started at 1](bugs/bug-new-a-cast-vector-started-at-one.md)
- [A wildcard that libpq takes was refused](bugs/bug-new-a-wildcard-that-libpq-takes-was-refused.md)
- [An aggregate sorted `regclass` by name](bugs/bug-new-an-aggregate-sorted-regclass-by-name.md)
- [An attached partition passed for new after a crash](bugs/bug-new-an-attached-partition-passed-for-new-after-a-crash.md)
- [An earlier release's file was loaded again](bugs/bug-new-an-earlier-releases-file-was-loaded-again.md)
- [An impostor got the upstream's password](bugs/bug-new-an-impostor-got-the-upstreams-password.md)
- [An upgrade marked every serial key](bugs/bug-new-an-upgrade-marked-every-serial-key.md)
- [An upsert was stored and deleted by different keys](bugs/bug-new-an-upsert-was-stored-and-deleted-by-different-keys.md)
- [Another batch passed for a duplicate](bugs/bug-new-another-batch-passed-for-a-duplicate.md)
- [Arrays and defaults compared stored types as text](bugs/bug-new-arrays-and-defaults-compared-stored-types-as-text.md)
- [Connect's JSON became rows of NULLs](bugs/bug-new-connects-json-became-rows-of-nulls.md)
- [Connectors' secrets lay in the nodes' folders in the clear](bugs/bug-new-secrets-lay-in-the-clear.md)
- [`encodings` could not name every column](bugs/bug-new-encodings-could-not-name-every-column.md)
- [Guesses at a password were not slowed](bugs/bug-new-guesses-at-a-password-were-not-slowed.md)
- [Kubernetes removed the next pod before the last one's copies were whole](bugs/bug-new-kubernetes-removed-pods-before-copies-were-whole.md)
- [`round` did not round nanoseconds](bugs/bug-new-round-did-not-round-nanoseconds.md)
- [Saturated members shed a node for its round trip](bugs/bug-new-saturated-members-shed-a-node-for-its-round-trip.md)
- [SCRAM ignored a request to act as another user](bugs/bug-new-scram-ignored-a-request-to-act-as-another.md)
- [The schema before a column's table was ignored](bugs/bug-new-a-columns-schema-was-ignored.md)
- [A command crashed as it ended](bugs/bug-new-a-command-crashed-as-it-ended.md)
- [A command ignored `--user` without `--credentials`](bugs/bug-new-a-command-ignored-its-user.md)
- [A commit dropped a table after it had lost its lock](bugs/bug-new-a-commit-dropped-a-table-after-losing-its-lock.md)
- [A commit dropped a table before the rows of its successor were saved](bugs/bug-new-a-commit-dropped-a-table-before-its-rows-were-saved.md)
- [A commit of many views held up all writers](bugs/bug-new-a-commit-of-many-views-held-up-all-writers.md)
- [A compressed backlog filled a node's memory](bugs/bug-new-a-compressed-backlog-filled-a-nodes-memory.md)
- [A connection that asked only to read, or to be another user, could write](bugs/bug-new-a-connection-that-asked-for-less-could-write.md)
- [A connection to PostgreSQL had no deadline, or the server's](bugs/bug-new-a-connection-to-postgresql-had-no-deadline.md)
- [A connection was answered by an old catalog](bugs/bug-new-a-connection-was-answered-by-an-old-catalog.md)
- [A connection's date style and time zone were ignored](bugs/bug-new-a-connections-date-style-and-zone-were-ignored.md)
- [A coordinator kept the lead between the two ends of a cut](bugs/bug-new-a-coordinator-kept-the-lead-between-the-ends-of-a-cut.md)
- [A coordinator resigned before a long recovery could end](bugs/bug-new-a-coordinator-resigned-before-a-long-recovery-could-end.md)
- [A coordinator that had resigned twice kept the lead](bugs/bug-new-a-coordinator-that-had-resigned-twice-kept-the-lead.md)
- [A `COPY` of no columns failed in a time zone](bugs/bug-new-a-copy-of-no-columns-failed-in-a-time-zone.md)
- [A correlated subquery misses outer rows while a count is negative](bugs/bug-new-a-correlated-subquery-misses-negative-rows.md)
- [A commit stopped between its writes and its changes to the catalog](bugs/bug-new-a-crash-left-a-staged-table.md)
- [A CREATE moved a snapshot whose time was known](bugs/bug-new-a-create-moved-a-snapshot-whose-time-was-known.md)
- [A CREATE moved any snapshot](bugs/bug-new-a-create-moved-any-snapshot.md)
- [A cursor outlasted a `REVOKE`](bugs/bug-new-a-cursor-outlasted-a-revoke.md)
- [A cursor skipped the rows of a failed `FETCH`](bugs/bug-new-a-cursor-skipped-the-rows-of-a-failed-fetch.md)
- [A cursor survived ROLLBACK TO](bugs/bug-new-a-cursor-survived-rollback-to.md)
- [A cut between two machines of many nodes was handled a few nodes at a time](bugs/bug-new-a-cut-between-two-machines-is-handled-node-by-node.md)
- [A damaged chunk broke the status, and was reported as a panic](bugs/bug-new-a-damaged-chunk-broke-the-status.md)
- [A date style with the day first was accepted](bugs/bug-new-a-date-style-with-the-day-first-was-accepted.md)
- [A date was read as an interval](bugs/bug-new-a-date-was-read-as-an-interval.md)
- [A date with four fields was accepted](bugs/bug-new-a-date-with-four-fields-was-accepted.md)
- [A `date64` before 1970 landed a day late](bugs/bug-new-a-date64-before-1970-landed-a-day-late.md)
- [A default that was no longer accepted stopped the node](bugs/bug-new-a-default-that-was-no-longer-accepted-stopped-the-node.md)
- [A default was read again as another type](bugs/bug-new-a-default-was-read-again-as-another-type.md)
- [A delete was refused while snapshots filled the disk for a moment](bugs/bug-new-a-delete-was-refused-while-snapshots-filled-the-disk.md)
- [A deleted log segment went on taking ticks](bugs/bug-new-a-deleted-log-segment-went-on-taking-ticks.md)
- [A delivered outbox kept the disks full](bugs/bug-new-a-delivered-outbox-kept-the-disks-full.md)
- [A disk passes three times its live size under fast churn](bugs/bug-new-a-disk-passes-three-times-its-live-size.md)
- [A disk quota is not seen](bugs/bug-new-a-disk-quota-is-not-seen.md)
- [A domain that overrode its parent's default failed its proof](bugs/bug-new-a-domain-that-overrode-a-default-failed-its-proof.md)
- [A drain waited for a node that couldn't save the only copy of a shard](bugs/bug-new-a-drain-waits-for-a-node-that-cannot-save-an-only-copy.md)
- [A drain went by an old list of nodes](bugs/bug-new-a-drain-went-by-an-old-list-of-nodes.md)
- [A change to the catalog that was in doubt took effect after a read had shown that it did not](bugs/bug-new-a-drop-in-doubt-took-effect-after-a-read.md)
- [A DROP took a sink's backlog along](bugs/bug-new-a-drop-took-a-sinks-backlog-along.md)
- [A dropped column took a domain's sequence](bugs/bug-new-a-dropped-column-took-a-domains-sequence.md)
- [A dump left out the views that were set aside](bugs/bug-new-a-dump-left-out-views-that-were-set-aside.md)
- [A dump of one table left out negative counts](bugs/bug-new-a-dump-of-one-table-left-out-negative-counts.md)
- [A dump of one table replaced a pipe](bugs/bug-new-a-dump-replaced-a-pipe.md)
- [A duplicate key was seen before it was refused](bugs/bug-new-a-duplicate-key-was-seen-before-it-was-refused.md)
- [A failed ingest left its table](bugs/bug-new-a-failed-ingest-left-its-table.md)
- [A script that failed kept its `DROP SOURCE`](bugs/bug-new-a-failed-script-kept-its-drop-source.md)
- [A few long rows sized all batches](bugs/bug-new-a-few-long-rows-sized-all-batches.md)
- [A file that had changed at both ends was loaded whole](bugs/bug-new-a-file-changed-at-both-ends-was-loaded-whole.md)
- [A file in another partition was passed over](bugs/bug-new-a-file-in-another-partition-was-passed-over.md)
- [A file of a clone, or a renamed one, was read as the node's own](bugs/bug-new-a-file-of-a-clone-was-read.md)
- [A file of another cluster can pass for a node's own](bugs/bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md)
- [A file of flags was one comment](bugs/bug-new-a-file-of-flags-was-one-comment.md)
- [A file that was copied in was read as the node's own](bugs/bug-new-a-file-that-was-copied-in-was-read.md)
- [A file that was sorted anew was doubled](bugs/bug-new-a-file-that-was-sorted-anew-was-doubled.md)
- [A file was doubled after a column was dropped](bugs/bug-new-a-file-was-doubled-after-a-column-was-dropped.md)
- [A file was loaded twice](bugs/bug-new-a-file-was-loaded-twice.md)
- [A file was passed over after its table was emptied](bugs/bug-new-a-file-was-passed-over-after-a-truncate.md)
- [A file was taken for loaded after its table was restored to before it](bugs/bug-new-a-file-was-taken-for-loaded-after-a-restore.md)
- [Filtering inside a join broke a view whose key could be NULL](bugs/bug-new-a-filter-inside-a-join-broke-a-view.md)
- [A finished restore freed the producers that a later one held back](bugs/bug-new-a-finished-restore-freed-anothers-producers.md)
- [A float was printed differently from PostgreSQL](bugs/bug-new-a-float-was-printed-differently.md)
- [A follower never caught up on a slow link](bugs/bug-new-a-follower-never-caught-up-on-a-slow-link.md)
- [A foreign key within a sink's table changed its rows, or held it up](bugs/bug-new-a-foreign-key-within-a-sinks-table.md)
- [A former administrator could write, though that was never granted](bugs/bug-new-a-former-administrator-kept-write.md)
- [A frame's `EXCLUDE` was a syntax error](bugs/bug-new-a-frames-exclude-was-a-syntax-error.md)
- [A frozen node made a dropped source's slot again](bugs/bug-new-a-frozen-node-made-a-dropped-sources-slot.md)
- [A full node refused an ordinary step of a view](bugs/bug-new-a-full-node-refused-an-ordinary-step-of-a-view.md)
- [A grant opened a dropped column's history](bugs/bug-new-a-grant-opened-a-dropped-columns-history.md)
- [A grant was restored on another object with a like name](bugs/bug-new-a-grant-was-restored-on-a-namesake.md)
- [A growing view was once emptied](bugs/bug-new-a-growing-view-was-once-emptied.md)
- [A password's hash became the password](bugs/bug-new-a-hash-became-the-password.md)
- [A huge BYTEA was not measured](bugs/bug-new-a-huge-bytea-was-not-measured.md)
- [A huge literal made exact numbers lose digits](bugs/bug-new-a-huge-literal-made-exact-numbers-lose-digits.md)
- [A huge row in many indexes passed the memory limit](bugs/bug-new-a-huge-row-in-many-indexes-passes-the-memory-limit.md)
- [A hung disk at the end of a cut that was kept stopped the cluster](bugs/bug-new-a-hung-disk-at-the-end-of-a-cut-that-was-kept.md)
- [A hung disk kept a cut-off coordinator in the lead](bugs/bug-new-a-hung-disk-kept-a-cut-off-coordinator-in-the-lead.md)
- [A hung disk stopped writes for nine seconds, and not six](bugs/bug-new-a-hung-disk-stopped-writes-for-nine-seconds.md)
- [A hung disk that seemed to be needed stopped writes](bugs/bug-new-a-hung-disk-that-seemed-needed-stopped-writes.md)
- [A hung disk was called back and evicted without end](bugs/bug-new-a-hung-disk-was-called-back-and-evicted-without-end.md)
- [A hung writer kept its lock if its user took another role](bugs/bug-new-a-hung-writer-with-a-role-kept-its-lock.md)
- [A join had nodes with equal disks shed](bugs/bug-new-a-join-had-nodes-with-equal-disks-shed.md)
- [A join stops writes while all disks are very slow](bugs/bug-new-a-join-stops-writes-while-all-disks-are-very-slow.md)
- [A JSON column's default held a whole source up](bugs/bug-new-a-json-default-held-a-whole-source-up.md)
- [A Kafka position did not say what it was in](bugs/bug-new-a-kafka-position-did-not-say-what-it-was-in.md)
- [A Kafka sink ignored its topic's settings](bugs/bug-new-a-kafka-sink-ignored-its-topics-settings.md)
- [A Kafka sink needed a right that was not documented](bugs/bug-new-a-kafka-sink-needed-a-right-that-was-not-documented.md)
- [A Kafka sink never sent a message of over 33 MB](bugs/bug-new-a-kafka-sink-never-sent-a-message-of-over-33-mb.md)
- [A Kafka sink took its key on trust](bugs/bug-new-a-kafka-sink-took-its-key-on-trust.md)
- [A Kafka source ignored its creator's zone and path](bugs/bug-new-a-kafka-source-ignored-its-creators-zone.md)
- [A Kafka source skipped what it could not read](bugs/bug-new-a-kafka-source-skipped-what-it-could-not-read.md)
- [A Kafka source's questions waited behind its fetches](bugs/bug-new-a-kafka-sources-questions-waited-behind-its-fetches.md)
- [A kept plan read a retired table](bugs/bug-new-a-kept-plan-read-a-retired-table.md)
- [A key from a sequence was said to exist](bugs/bug-new-a-key-from-a-sequence-was-said-to-exist.md)
- [A key's tombstone and its row could overtake each other](bugs/bug-new-a-key-moved-between-partitions.md)
- [A large catalog caused a loop of evictions](bugs/bug-new-a-large-catalog-caused-a-loop-of-evictions.md)
- [A large catalog stopped a cold start on slow links](bugs/bug-new-a-large-catalog-stops-a-cold-start-on-slow-links.md)
- [A large decimal parameter was out of range](bugs/bug-new-a-large-decimal-parameter-was-out-of-range.md)
- [A large edit of the catalog broke the links of the tree](bugs/bug-new-a-large-edit-broke-the-links-of-the-tree.md)
- [A large list lost its nanoseconds](bugs/bug-new-a-large-list-lost-its-nanoseconds.md)
- [A large row could never cross a slow link](bugs/bug-new-a-large-row-never-crossed-a-slow-link.md)
- [A later backup was read by older rules](bugs/bug-new-a-later-backup-was-read-by-older-rules.md)
- [A leader spun on a change of voters that Raft had refused](bugs/bug-new-a-leader-spun-on-a-refused-change.md)
- [A node said that it led for a moment after its term had ended](bugs/bug-new-a-leader-still-led-after-its-term.md)
- [A leader that was given fewer copies did not wait for the third voter](bugs/bug-new-a-leader-with-fewer-copies-skipped-the-third-voter.md)
- [A `LIMIT` that was computed twice cancelled other rows](bugs/bug-new-a-limit-that-is-computed-twice-cancels-other-rows.md)
- [A link outlived its task](bugs/bug-new-a-link-outlived-its-task.md)
- [A load could not be run again if its table had DEFAULT now()](bugs/bug-new-a-load-could-not-be-run-again.md)
- [A load kept the time of its first run](bugs/bug-new-a-load-kept-the-time-of-its-first-run.md)
- [A load promised a `SERIAL` column's default](bugs/bug-new-a-load-promised-a-serial-columns-default.md)
- [A load was doubled after going back](bugs/bug-new-a-load-was-doubled-after-going-back.md)
- [A load went on into a new table of the same name](bugs/bug-new-a-load-went-on-into-a-new-table.md)
- [A load's retractions miss a time that was made up](bugs/bug-new-a-loads-retractions-miss-a-made-up-time.md)
- [A lock's queue has no deadline](bugs/bug-new-a-locks-queue-has-no-deadline.md)
- [A long batch lost its table to an ALTER](bugs/bug-new-a-long-batch-lost-its-table-to-an-alter.md)
- [A long batch of upserts waited twice for a quorum](bugs/bug-new-a-long-batch-waited-twice.md)
- [A long chain of views held up every write](bugs/bug-new-a-long-chain-of-views-held-up-every-write.md)
- [A long INSERT with UNION ALL doubled rows](bugs/bug-new-a-long-insert-with-a-union-doubled-rows.md)
- [A long path into deep JSON ignored its timeout](bugs/bug-new-a-long-path-into-json-ignored-its-timeout.md)
- [A lookup kept another schema's types](bugs/bug-new-a-lookup-kept-another-schemas-types.md)
- [A lost lock went unnoticed](bugs/bug-new-a-lost-lock-went-unnoticed.md)
- [A lost temporary sequence's name led to a lasting one](bugs/bug-new-a-lost-temporary-sequences-name-led-to-a-lasting-one.md)
- [A mean of intervals overflowed](bugs/bug-new-a-mean-of-intervals-overflowed.md)
- [A mended file was doubled](bugs/bug-new-a-mended-file-was-doubled.md)
- [A message's keys found the wrong column or row](bugs/bug-new-a-messages-keys-found-the-wrong-column-or-row.md)
- [A migration left out a lone node's last writes](bugs/bug-new-a-migration-left-out-a-lone-nodes-last-writes.md)
- [A migration mixed up its tables](bugs/bug-new-a-migration-mixed-up-its-tables.md)
- [A mistaken type kept a table out of a restore](bugs/bug-new-a-mistaken-type-kept-a-table-out-of-a-restore.md)
- [A name such as `and` or `union` hid a chain that overflowed the stack](bugs/bug-new-a-name-like-and-hid-a-deep-chain.md)
- [A name with a dot replaced another's view](bugs/bug-new-a-name-with-a-dot-replaced-anothers-view.md)
- [A new column ended subscribers during an upgrade](bugs/bug-new-a-new-column-ended-subscribers-in-an-upgrade.md)
- [A new column staged a source's whole backlog](bugs/bug-new-a-new-column-staged-a-sources-whole-backlog.md)
- [A new column's type was altered unseen](bugs/bug-new-a-new-columns-type-was-altered-unseen.md)
- [A new coordinator started the search for members afresh](bugs/bug-new-a-new-coordinator-starts-the-search-for-members-afresh.md)
- [A new file is taken for one that the last release loaded](bugs/bug-new-a-new-file-is-taken-for-one-that-the-last-release-loaded.md)
- [A new label of an enum failed its readers](bugs/bug-new-a-new-label-failed-readers.md)
- [A new subscriber missed a table that was being replaced](bugs/bug-new-a-new-subscriber-missed-a-table-that-was-being-replaced.md)
- [A node once ended with nothing in its log](bugs/bug-new-a-node-once-ended-with-nothing-in-its-log.md)
- [A node that restarted after a large load stayed full](bugs/bug-new-a-node-stays-full-after-a-restart.md)
- [A node that lags is evicted after nine seconds, and not six](bugs/bug-new-a-node-that-lags-is-evicted-after-nine-seconds.md)
- [A node that was both shed and cut off never returned](bugs/bug-new-a-node-that-was-both-shed-and-cut-off-never-returned.md)
- [A node that had long been away never found its cluster](bugs/bug-new-a-node-that-was-long-away-never-found-its-cluster.md)
- [A node with a full disk could not be drained](bugs/bug-new-a-node-with-a-full-disk-could-not-be-drained.md)
- [A node that starts with every shard can pass its memory limit](bugs/bug-new-a-node-with-every-shard-can-pass-its-memory-limit.md)
- [A NUMERIC that was added to an old table was rounded](bugs/bug-new-a-numeric-added-to-an-old-table-was-rounded.md)
- [A parameter could not be a pattern with `ESCAPE`](bugs/bug-new-a-parameter-could-not-be-a-pattern-with-escape.md)
- [A parameter took the type of a new table](bugs/bug-new-a-parameter-took-the-type-of-a-new-table.md)
- [A past time led to a table that was hidden then](bugs/bug-new-a-past-time-led-to-a-hidden-table.md)
- [A past time read otherwise after an upgrade](bugs/bug-new-a-past-time-read-otherwise-after-an-upgrade.md)
- [A pipeline missed a `setval`](bugs/bug-new-a-pipeline-missed-a-setval.md)
- [A placeholder of pg_dump gave a row](bugs/bug-new-a-placeholder-of-pg-dump-gave-a-row.md)
- [A portal saw changes that came after its `Bind`](bugs/bug-new-a-portal-saw-changes-after-its-bind.md)
- [A portal took a later search path](bugs/bug-new-a-portal-took-a-later-search-path.md)
- [A PostgreSQL sink could not apply some updates](bugs/bug-new-a-postgres-sink-could-not-apply-some-updates.md)
- [A power cut in the founding left no way on](bugs/bug-new-a-power-cut-in-the-founding-left-no-way-on.md)
- [A prepared `FETCH` gave values under the wrong names](bugs/bug-new-a-prepared-fetch-gave-values-under-the-wrong-names.md)
- [A producer forgot the names that were newer than it](bugs/bug-new-a-producer-forgot-its-newer-names.md)
- [A producer forgot its number when its user began to count](bugs/bug-new-a-producer-forgot-its-number-as-a-user.md)
- [A producer that connects again returns to the table that it had left](bugs/bug-new-a-producer-returns-to-the-table-that-it-left.md)
- [A producer took its name back from a rival](bugs/bug-new-a-producer-took-its-name-back-from-a-rival.md)
- [A producer's batch is converted with no budget](bugs/bug-new-a-producers-batch-is-converted-with-no-budget.md)
- [A producer's values were lost when a column was replaced](bugs/bug-new-a-producers-values-were-lost-when-a-column-was-replaced.md)
- [A Python producer lost batches in silence](bugs/bug-new-a-python-producer-lost-batches-in-silence.md)
- [A Python subscriber never got Expired](bugs/bug-new-a-python-subscriber-never-got-expired.md)
- [A Python subscriber that merged fell behind](bugs/bug-new-a-python-subscriber-that-merged-fell-behind.md)
- [A Python user without a password was the administrator](bugs/bug-new-a-python-user-without-a-password-was-the-administrator.md)
- [A query with `schema.table.column` does not resume after `SET SCHEMA`](bugs/bug-new-a-qualified-column-does-not-resume-after-set-schema.md)
- [A query of only a type used a stale catalog](bugs/bug-new-a-query-of-only-a-type-used-a-stale-catalog.md)
- [A read on a healthy node ended when another node stopped](bugs/bug-new-a-read-ended-when-another-node-stopped.md)
- [A read missed a table that was being replaced](bugs/bug-new-a-read-missed-a-table-that-was-being-replaced.md)
- [A read was refused when its view was computed again](bugs/bug-new-a-read-was-refused-when-its-view-was-computed-again.md)
- [A reader kept writers out](bugs/bug-new-a-reader-kept-writers-out.md)
- [A reader locked a table through a view of its own](bugs/bug-new-a-reader-locked-a-table-through-its-own-view.md)
- [A view that had been built again went on failing while it trailed](bugs/bug-new-a-rebuilt-view-that-trailed-went-on-failing.md)
- [A refused BEGIN and a missing index differed from PostgreSQL](bugs/bug-new-a-refused-begin-and-a-missing-index-differed-from-postgresql.md)
- [A refused restore moved producers forward](bugs/bug-new-a-refused-restore-moved-producers.md)
- [A reload brought back an unlogged partition](bugs/bug-new-a-reload-brought-back-an-unlogged-partition.md)
- [A rename or a drop kept no writer out](bugs/bug-new-a-rename-or-a-drop-kept-no-writer-out.md)
- [A repeated key hid the next one in an aggregate's order](bugs/bug-new-a-repeated-key-hid-the-next-in-an-aggregates-order.md)
- [A request over HTTP failed, and committed](bugs/bug-new-a-request-over-http-failed-and-committed.md)
- [A batch that was sent again after an ALTER was refused](bugs/bug-new-a-resent-batch-was-refused-after-an-alter.md)
- [A restart ahead set a sequence back](bugs/bug-new-a-restart-ahead-set-a-sequence-back.md)
- [One node's restart stalled all writes while it planned the catalog](bugs/bug-new-a-restart-stalled-writes-while-it-planned.md)
- [A restore did not hold back a producer that the cluster knew already](bugs/bug-new-a-restore-does-not-hold-back-a-known-producer.md)
- [A restore lost track of its progress](bugs/bug-new-a-restore-lost-track-of-its-progress.md)
- [A restore stopped at rows that it could not read back](bugs/bug-new-a-restore-stopped-at-rows-that-it-could-not-read-back.md)
- [A restore that was given up let producers skip batches](bugs/bug-new-a-restore-that-was-given-up-let-producers-skip.md)
- [A restore took the wrong backup for the latest](bugs/bug-new-a-restore-took-the-wrong-backup.md)
- [A restored column owned only one of its sequences](bugs/bug-new-a-restored-column-owned-one-sequence.md)
- [A restored source forgot its fingerprint](bugs/bug-new-a-restored-source-forgot-its-fingerprint.md)
- [A resumed star took in new columns](bugs/bug-new-a-resumed-star-took-in-new-columns.md)
- [A retired view failed its subscribers](bugs/bug-new-a-retired-view-failed-its-subscribers.md)
- [A retraction got a default that had changed](bugs/bug-new-a-retraction-got-a-changed-default.md)
- [A retraction was given a made-up key](bugs/bug-new-a-retraction-was-given-a-made-up-key.md)
- [A retried write forgot its script's draws](bugs/bug-new-a-retried-write-forgot-its-scripts-draws.md)
- [A rewrite hid conflicts](bugs/bug-new-a-rewrite-hid-conflicts.md)
- [A rewrite is cut by the old rows' size](bugs/bug-new-a-rewrite-is-cut-by-the-old-rows-size.md)
- [A rewrite merged rows whose generated keys became equal](bugs/bug-new-a-rewrite-merged-generated-keys.md)
- [A connection that asked for a lesser role kept all its rights](bugs/bug-new-a-role-at-the-start-was-passed-over.md)
- [A role without LOGIN could sign in](bugs/bug-new-a-role-without-login-could-sign-in.md)
- [A rollback did not undo settings](bugs/bug-new-a-rollback-did-not-undo-settings.md)
- [A rollback was refused the memory of statements](bugs/bug-new-a-rollback-was-refused-the-memory-of-statements.md)
- [A rollback's room left out the replaced rows](bugs/bug-new-a-rollbacks-room-left-out-the-replaced-rows.md)
- [A root and its partition each took a sink](bugs/bug-new-a-root-and-its-partition-each-took-a-sink.md)
- [A root's replica identity had to match its partitions'](bugs/bug-new-a-roots-replica-identity-had-to-match-its-partitions.md)
- [A row got a deleted row's large value](bugs/bug-new-a-row-got-a-deleted-rows-large-value.md)
- [A running source reloads for two harmless migrations](bugs/bug-new-a-running-source-reloads-for-two-harmless-migrations.md)
- [A sample of short columns held their long neighbours](bugs/bug-new-a-sample-of-short-columns-held-their-long-neighbours.md)
- [A saved batch was said to be unapplied](bugs/bug-new-a-saved-batch-was-said-to-be-unapplied.md)
- [A scalar subquery turned infinity into the largest float](bugs/bug-new-a-scalar-subquery-turned-infinity-into-a-number.md)
- [A scan of huge rows was refused](bugs/bug-new-a-scan-of-huge-rows-was-refused.md)
- [A second outage uses up a subscriber's time to resume, as promised](bugs/bug-new-a-second-outage-uses-up-the-time-to-resume.md)
- [A session misread its own sequences](bugs/bug-new-a-session-misread-its-own-sequences.md)
- [A shared filter kept a new label out](bugs/bug-new-a-shared-filter-kept-a-label-out.md)
- [A shared join paired rows before it filtered them](bugs/bug-new-a-shared-join-paired-rows-before-filtering.md)
- [A short lack of memory emptied a view for minutes](bugs/bug-new-a-short-squeeze-empties-a-view-for-minutes.md)
- [A sink resumed by the word of a deposed leader](bugs/bug-new-a-sink-believed-a-deposed-leader.md)
- [A sink came to need PostgreSQL 13](bugs/bug-new-a-sink-came-to-need-postgresql-13.md)
- [A sink can't group a key that is a box](bugs/bug-new-a-sink-cannot-group-a-key-that-is-a-box.md)
- [A sink changed its key](bugs/bug-new-a-sink-changed-its-key.md)
- [A sink could not get past the time when a source's table had stopped](bugs/bug-new-a-sink-could-not-pass-a-tables-stop.md)
- [A sink cut JSON into a date](bugs/bug-new-a-sink-cut-json-into-a-date.md)
- [A sink cut values for a column that had been replaced](bugs/bug-new-a-sink-cut-values-for-a-replaced-column.md)
- [A sink cut ranges of instants](bugs/bug-new-a-sink-cuts-ranges-of-instants.md)
- [A sink delivered what was written after it had been dropped](bugs/bug-new-a-sink-delivered-after-its-drop.md)
- [A sink destroyed what it had not been told to](bugs/bug-new-a-sink-destroyed-what-it-was-not-told-to.md)
- [A sink went on after an unclean election had cut its topic](bugs/bug-new-a-sink-goes-on-after-an-unclean-election.md)
- [A sink missed that its table had been emptied](bugs/bug-new-a-sink-missed-that-its-table-was-emptied.md)
- [A sink missed the emptying of one partition](bugs/bug-new-a-sink-missed-the-emptying-of-one-partition.md)
- [A sink obeyed its server's `array_nulls`](bugs/bug-new-a-sink-obeyed-array-nulls.md)
- [A sink only counted the rows of a rewritten table](bugs/bug-new-a-sink-only-counted-the-rows-of-a-rewritten-table.md)
- [A sink overwrote a row with one whose key was equal there](bugs/bug-new-a-sink-overwrote-a-row-with-an-equal-key.md)
- [A sink waited on a frozen backend](bugs/bug-new-a-sink-waits-on-a-frozen-backend.md)
- [A sink waited without need](bugs/bug-new-a-sink-waits-without-need.md)
- [A sink went on into a topic that had been created again](bugs/bug-new-a-sink-went-on-into-another-topic.md)
- [A sink wrote another column](bugs/bug-new-a-sink-wrote-another-column.md)
- [A sink's second connection waited for its first](bugs/bug-new-a-sinks-second-connection-waited-for-its-first.md)
- [A sink's second snapshot emptied other tables](bugs/bug-new-a-sinks-snapshot-emptied-other-tables.md)
- [A sink's table cut its texts](bugs/bug-new-a-sinks-table-cut-its-texts.md)
- [A sink's table rounded its values](bugs/bug-new-a-sinks-table-rounded-its-values.md)
- [A sink's types were checked only when it connected, and an old sink's never](bugs/bug-new-a-sinks-types-were-checked-only-when-it-connected.md)
- [A slow coordinator resigns though no other can be elected](bugs/bug-new-a-slow-coordinator-resigns-though-no-other-can-be-elected.md)
- [A slow link failed backups and restores](bugs/bug-new-a-slow-link-failed-backups-and-restores.md)
- [A small batch retracts more than fits in memory](bugs/bug-new-a-small-batch-retracts-more-than-fits.md)
- [A small, busy node refused writes while its disk was empty](bugs/bug-new-a-small-busy-node-refused-writes.md)
- [A small query is refused beside a greedy one](bugs/bug-new-a-small-query-is-refused-beside-a-greedy-one.md)
- [A small worker computed its views from their tables after a restart](bugs/bug-new-a-small-worker-computed-its-views-again.md)
- [A source converted rows with no budget](bugs/bug-new-a-source-converted-rows-with-no-budget.md)
- [A source misses rows of a table that was briefly unlogged](bugs/bug-new-a-source-misses-rows-of-a-briefly-unlogged-table.md)
- [A source passed DDL that waited for a standby](bugs/bug-new-a-source-passed-ddl-that-waited-for-a-standby.md)
- [A source retried for ever what could not pass](bugs/bug-new-a-source-retried-for-ever-what-could-not-pass.md)
- [A source stopped when an upgrade was called off](bugs/bug-new-a-source-stopped-when-an-upgrade-was-called-off.md)
- [A source took DDL that it did not know for harmless](bugs/bug-new-a-source-took-unknown-ddl-for-harmless.md)
- [A source's buffers were bounded by counts](bugs/bug-new-a-sources-buffers-were-bounded-by-counts.md)
- [A source's new column showed before its values](bugs/bug-new-a-sources-new-column-showed-before-its-values.md)
- [A source's rows expired in UTC](bugs/bug-new-a-sources-rows-expired-in-utc.md)
- [A source's table took constraints that are not enforced](bugs/bug-new-a-sources-table-took-unenforced-constraints.md)
- [A source's types differed from the upstream's](bugs/bug-new-a-sources-types-differed-from-the-upstreams.md)
- [A staged deletion lacks memory on a small node](bugs/bug-new-a-staged-deletion-lacks-memory-on-a-small-node.md)
- [A staged write left no room for its rollback](bugs/bug-new-a-staged-write-left-no-room-for-its-rollback.md)
- [A stall set a healthy view aside](bugs/bug-new-a-stall-set-a-healthy-view-aside.md)
- [A stall that all disks shared evicted one node](bugs/bug-new-a-stall-that-all-disks-shared-evicted-one-node.md)
- [A stalled upload ended a backup](bugs/bug-new-a-stalled-upload-ended-a-backup.md)
- [A statement was refused for memory that was free](bugs/bug-new-a-statement-was-refused-for-memory-that-was-free.md)
- [A stopped load could not go on once its column had another type](bugs/bug-new-a-stopped-load-could-not-go-on-with-another-type.md)
- [A subquery of two rows gave the greatest](bugs/bug-new-a-subquery-of-two-rows-gave-the-greatest.md)
- [A subquery's items were joined back by their document](bugs/bug-new-a-subquerys-items-were-joined-back-by-their-document.md)
- [A subquery's `setval` ran after an `OR` was decided](bugs/bug-new-a-subquerys-setval-ran-after-or.md)
- [A subscriber that fell behind among many nodes never caught up](bugs/bug-new-a-subscriber-among-many-nodes-never-caught-up.md)
- [A subscriber resumed in another cluster](bugs/bug-new-a-subscriber-resumed-in-another-cluster.md)
- [A subscriber resumed into another relation](bugs/bug-new-a-subscriber-resumed-into-another-relation.md)
- [A subscriber resumed with wider rows after a rename](bugs/bug-new-a-subscriber-resumed-with-wider-rows-after-a-rename.md)
- [A subscriber waited out two outages](bugs/bug-new-a-subscriber-waited-out-two-outages.md)
- [A subscriber was taken for an unanswered statement](bugs/bug-new-a-subscriber-was-taken-for-an-unanswered-statement.md)
- [A subscription outran its rights](bugs/bug-new-a-subscription-outran-its-rights.md)
- [A stream that had been superseded named an old number](bugs/bug-new-a-superseded-stream-names-an-old-number.md)
- [A table made of a query rounded later writes](bugs/bug-new-a-table-made-of-a-query-rounded-later-writes.md)
- [A table that was named like a schema could not be loaded](bugs/bug-new-a-table-named-like-a-schema-could-not-be-loaded.md)
- [A table's time zone missed some of its expressions](bugs/bug-new-a-tables-zone-missed-some-expressions.md)
- [A takeover on full disks empties views](bugs/bug-new-a-takeover-on-full-disks-empties-views.md)
- [A temporary table was open to other sessions](bugs/bug-new-a-temporary-table-was-open-to-other-sessions.md)
- [A test had to do all its reads within one lease](bugs/bug-new-a-test-had-to-read-within-its-locks-lease.md)
- [A test of a subquery went through all pairs of equal rows](bugs/bug-new-a-test-of-a-subquery-went-through-all-equal-pairs.md)
- [A test of full disks allowed no eviction](bugs/bug-new-a-test-of-full-disks-allowed-no-eviction.md)
- [A fault test waited for a move that was already over](bugs/bug-new-a-test-waited-for-a-move-that-was-over.md)
- [A TEXT constant was compared as a CITEXT](bugs/bug-new-a-text-constant-was-compared-as-citext.md)
- [A time that was a parameter could not reach before an `ALTER`](bugs/bug-new-a-time-that-was-a-parameter-could-not-reach-before-an-alter.md)
- [A timeout did not stop setval for each row](bugs/bug-new-a-timeout-did-not-stop-setval-for-each-row.md)
- [A transaction read on after its lock was lost](bugs/bug-new-a-transaction-read-on-after-its-lock-was-lost.md)
- [A transaction went on with a table that another had replaced](bugs/bug-new-a-transaction-went-on-with-a-replaced-table.md)
- [A transaction's grant fell on another table](bugs/bug-new-a-transactions-grant-fell-on-another-table.md)
- [A transaction's grant fell on another user](bugs/bug-new-a-transactions-grant-fell-on-another-user.md)
- [A transaction's sequence lost its place](bugs/bug-new-a-transactions-sequence-lost-its-place.md)
- [A truncation left later rows](bugs/bug-new-a-truncation-left-later-rows.md)
- [A union's column was printed under a name that had moved](bugs/bug-new-a-unions-column-was-printed-under-a-name-that-had-moved.md)
- [In some expressions, a `VARCHAR` beside a `CHAR(n)` kept or lost its last blanks wrongly](bugs/bug-new-a-varchar-beside-a-char-keeps-or-loses-blanks.md)
- [A very slow disk cost a generation for each tick](bugs/bug-new-a-very-slow-disk-cost-a-generation-for-each-tick.md)
- [A view that was larger than the disk stopped inserts](bugs/bug-new-a-view-larger-than-the-disk-stopped-inserts.md)
- [A view that was made during an upgrade evicted its node](bugs/bug-new-a-view-made-during-an-upgrade-evicted-its-node.md)
- [A view that made huge texts passed the memory limit](bugs/bug-new-a-view-of-huge-texts-passes-the-memory-limit.md)
- [A view that was read after a write broke ties otherwise](bugs/bug-new-a-view-read-after-a-write-broke-ties-otherwise.md)
- [A view refused a nested comparison with now()](bugs/bug-new-a-view-refused-a-nested-comparison-with-now.md)
- [A view refused months of now() as a date](bugs/bug-new-a-view-refuses-months-of-now-as-a-date.md)
- [A view stayed empty after its huge row was deleted](bugs/bug-new-a-view-stayed-empty-after-its-huge-row-was-deleted.md)
- [A view that names a dropped schema splits two builds](bugs/bug-new-a-view-that-names-a-dropped-schema-splits-two-builds.md)
- [A view that was set aside during its build vanished](bugs/bug-new-a-view-that-was-set-aside-in-its-build-vanished.md)
- [A view was committed over another column](bugs/bug-new-a-view-was-committed-over-another-column.md)
- [A view with a column `top` evicted an upgraded node](bugs/bug-new-a-view-with-top-evicted-an-upgraded-node.md)
- [A view's columns were shown as not null](bugs/bug-new-a-views-columns-were-shown-as-not-null.md)
- [A voter that had saved no charter named the wrong wait](bugs/bug-new-a-voter-without-a-charter-named-the-wrong-wait.md)
- [A wait for a lock counted as an outage](bugs/bug-new-a-wait-for-a-lock-counted-as-an-outage.md)
- [A batch that waited for `ALTER TYPE` lost its column's type](bugs/bug-new-a-waiting-batch-lost-its-columns-type.md)
- [A waiting reader holds up another table's writers](bugs/bug-new-a-waiting-reader-holds-up-another-tables-writers.md)
- [A wave of restarts outruns a saturated disk](bugs/bug-new-a-wave-of-restarts-outruns-a-saturated-disk.md)
- [A whole row of a subquery was NULL](bugs/bug-new-a-whole-row-of-a-subquery-was-null.md)
- [A window held thousands of large rows](bugs/bug-new-a-window-held-thousands-of-large-rows.md)
- [A window view held all its new rows at once](bugs/bug-new-a-window-replays-too-much-at-once.md)
- [A worker that never woke stopped all writes](bugs/bug-new-a-worker-that-never-woke-stopped-all-writes.md)
- [A write by key found a deleted row](bugs/bug-new-a-write-by-key-found-a-deleted-row.md)
- [A write by key ran costly checks within the tick](bugs/bug-new-a-write-by-key-ran-costly-checks-in-the-tick.md)
- [A write that was only on two lost disks of three was given up in silence](bugs/bug-new-a-write-on-two-lost-disks-of-three.md)
- [A write read rows without `SELECT`](bugs/bug-new-a-write-read-rows-without-select.md)
- [A write that joins drew one random number for all rows](bugs/bug-new-a-write-that-joins-drew-one-random-number.md)
- [A write never commits if it reads a busy table that its user may only read](bugs/bug-new-a-write-that-reads-a-busy-table-never-commits.md)
- [A write was charged for one batch for each row](bugs/bug-new-a-write-was-charged-for-a-batch-a-row.md)
- [A write went to a table that was swapped away](bugs/bug-new-a-write-went-to-a-table-that-was-swapped-away.md)
- [A write's error quoted a table that its user may not read](bugs/bug-new-a-writes-error-quoted-its-table.md)
- [a4d8d79 recorded too little of its loads and backups](bugs/bug-new-a4d8d79-recorded-too-little-of-loads-and-backups.md)
- [Acknowledgements waited for seconds beside hostile users](bugs/bug-new-acknowledgements-waited-beside-hostile-users.md)
- [ALTER, COPY and UPDATE called sequences out of order](bugs/bug-new-alter-copy-and-update-called-sequences-out-of-order.md)
- [ALTER forgot what a column had by implication](bugs/bug-new-alter-forgot-what-a-column-had-by-implication.md)
- [ALTER was interpreted twice](bugs/bug-new-alter-was-interpreted-twice.md)
- [Altering a table under many views stops all writes](bugs/bug-new-altering-a-table-under-many-views-stops-all-writes.md)
- [ALTER's actions ran as they were written](bugs/bug-new-alters-actions-ran-as-they-were-written.md)
- [An added column hid its new domain's default](bugs/bug-new-an-added-column-hid-its-new-domains-default.md)
- [An aggregate of an empty table of the catalog had no row](bugs/bug-new-an-aggregate-of-an-empty-catalog-table-had-no-row.md)
- [An array of a subquery about the catalog was always empty](bugs/bug-new-an-array-of-a-subquery-was-empty.md)
- [An early retraction got a value of its own](bugs/bug-new-an-early-retraction-got-a-value-of-its-own.md)
- [An empty CITEXT was loaded as NULL](bugs/bug-new-an-empty-citext-was-loaded-as-null.md)
- [A worker that had met damage saved an empty snapshot over the good ones](bugs/bug-new-an-empty-snapshot-replaced-good-ones.md)
- [An error quoted a value that its reader may not read](bugs/bug-new-an-error-quoted-a-value-that-its-reader-may-not-read.md)
- [An error was taken for a partition's first offset](bugs/bug-new-an-error-was-taken-for-a-partitions-first-offset.md)
- [An idle worker passed three times its live records](bugs/bug-new-an-idle-worker-passed-three-times-its-live-records.md)
- [An index on a missing table was skipped](bugs/bug-new-an-index-on-a-missing-table-was-skipped.md)
- [An ingest of an empty table is refused](bugs/bug-new-an-ingest-of-an-empty-table-is-refused.md)
- [An ingest could not create a table from `float32`](bugs/bug-new-an-ingest-refused-narrow-floats.md)
- [An insert was kept twice](bugs/bug-new-an-insert-was-kept-twice.md)
- [An interrupted repeat of a restore brought back rights](bugs/bug-new-an-interrupted-repeat-of-a-restore-brought-back-rights.md)
- [An interrupted restore held producers back for good](bugs/bug-new-an-interrupted-restore-held-producers-for-good.md)
- [An interrupted `deltrie up` forgot its settings](bugs/bug-new-an-interrupted-up-forgot-its-settings.md)
- [An interval lost its precision](bugs/bug-new-an-interval-lost-its-precision.md)
- [A password of invisible characters was an empty one](bugs/bug-new-an-invisible-password-was-an-empty-one.md)
- [A load could not be run again after a week](bugs/bug-new-an-old-load-could-not-be-run-again.md)
- [An older command lost a backup's version](bugs/bug-new-an-older-command-lost-a-backups-version.md)
- [An open stream kept its first table](bugs/bug-new-an-open-stream-kept-its-first-table.md)
- [An outage counts against an idle cursor](bugs/bug-new-an-outage-counts-against-an-idle-cursor.md)
- [An outage of DNS stopped writes](bugs/bug-new-an-outage-of-dns-stopped-writes.md)
- [An unfinished restore spoiled its next run](bugs/bug-new-an-unfinished-restore-spoiled-its-next-run.md)
- [An unnamed UNIQUE index fails a dump](bugs/bug-new-an-unnamed-unique-index-fails-a-dump.md)
- [An unused call of a sequence was left out](bugs/bug-new-an-unused-call-of-a-sequence-was-left-out.md)
- [An upgrade can cut a long answer short](bugs/bug-new-an-upgrade-can-cut-a-long-answer-short.md)
- [An upgrade changed a table's rules](bugs/bug-new-an-upgrade-changed-a-tables-rules.md)
- [An upgrade stopped a table with a domain over enums](bugs/bug-new-an-upgrade-stopped-a-table-with-a-domain-over-enums.md)
- [A check from before the upgrade failed every backup](bugs/bug-new-an-upgraded-check-failed-every-backup.md)
- [An upgraded source stopped at the sinks' table](bugs/bug-new-an-upgraded-source-stopped-at-the-sinks-table.md)
- [An upgraded view read another table's signed rows](bugs/bug-new-an-upgraded-view-read-another-tables-signed-rows.md)
- [An upstream that was put back just after a snapshot was not noticed](bugs/bug-new-an-upstream-put-back-after-a-snapshot-was-not-noticed.md)
- [AS OF read a table that its transaction had dropped](bugs/bug-new-as-of-read-a-table-that-its-transaction-had-dropped.md)
- [Binary keys, and Debezium's units, were misread in Avro](bugs/bug-new-avros-keys-and-debeziums-units-were-misread.md)
- [Avro's values changed on their way through Arrow](bugs/bug-new-avros-values-changed-on-their-way-through-arrow.md)
- [Binary COPY ignored what followed its trailer](bugs/bug-new-binary-copy-ignored-what-followed-its-trailer.md)
- [Binary COPY took unknown bytes for text](bugs/bug-new-binary-copy-took-unknown-bytes-for-text.md)
- [Builds that only evaluated differently were not told apart](bugs/bug-new-builds-that-evaluate-differently-are-not-told-apart.md)
- [Catalog queries missed defaults, and followed DataFusion's rules](bugs/bug-new-catalog-queries-miss-defaults-and-misprint-arrays.md)
- [Beside an array, catalog queries got wrong subqueries and joins](bugs/bug-new-catalog-queries-with-arrays-got-wrong-joins.md)
- [Changes that waited for a commit took memory that was not counted](bugs/bug-new-changes-that-waited-for-a-commit-took-uncounted-memory.md)
- [Closing a cursor that did not exist succeeded](bugs/bug-new-closing-an-unknown-cursor-succeeded.md)
- [Compaction removed a deletion before it was read](bugs/bug-new-compaction-removed-a-deletion-before-it-was-read.md)
- [Constraints were accepted and not enforced](bugs/bug-new-constraints-were-accepted-and-not-enforced.md)
- [Copies waited for a disk that took no snapshots](bugs/bug-new-copies-wait-for-a-disk-that-takes-no-snapshots.md)
- [COPY changed data that looked like its own syntax](bugs/bug-new-copy-changed-data-that-looked-like-its-own-syntax.md)
- [COPY dropped lines that end in a carriage return](bugs/bug-new-copy-dropped-lines-that-end-in-a-carriage-return.md)
- [`COPY` ignored its quote outside CSV](bugs/bug-new-copy-ignored-its-quote-outside-csv.md)
- [`COPY` kept a backslash at the end of its data](bugs/bug-new-copy-kept-a-last-backslash.md)
- [`COPY` named the wrong row](bugs/bug-new-copy-named-the-wrong-row.md)
- [COPY TO gives generated columns, which COPY FROM does not take](bugs/bug-new-copy-to-gives-generated-columns.md)
- [`COPY` took the last of two options](bugs/bug-new-copy-took-the-last-of-two-options.md)
- [Costly JSON in a view stops all writes](bugs/bug-new-costly-json-in-a-view-stops-all-writes.md)
- [`count(DISTINCT)` could not go to disk](bugs/bug-new-count-distinct-could-not-go-to-disk.md)
- [CREATE TABLE AS lost its columns' declared types](bugs/bug-new-create-table-as-lost-declared-types.md)
- [`current_setting` missed the transaction's mode](bugs/bug-new-current-setting-missed-the-transactions-mode.md)
- [`currval` forgot a new sequence at the commit](bugs/bug-new-currval-forgot-a-new-sequence-at-the-commit.md)
- [Debezium's days in Avro were read as microseconds](bugs/bug-new-debeziums-days-in-avro-were-read-as-microseconds.md)
- [Debezium's microseconds were read as seconds](bugs/bug-new-debeziums-microseconds-were-read-as-seconds.md)
- [Debezium's money and bits were stored as base64](bugs/bug-new-debeziums-money-and-bits-were-stored-as-base64.md)
- [Debezium's NULL erased a long array](bugs/bug-new-debeziums-null-erased-a-long-array.md)
- [Debezium's NULL erased the array of a row that the source lacked](bugs/bug-new-debeziums-null-erased-an-absent-rows-array.md)
- [Debezium's repeats can stop a source](bugs/bug-new-debeziums-repeats-can-stop-a-source.md)
- [Decoy salts showed which users exist](bugs/bug-new-decoy-salts-showed-which-users-exist.md)
- [Backups did not restore, or meant something else, since definitions were patched as text](bugs/bug-new-definitions-were-patched-as-text.md)
- [Deletes are refused after another program has filled the disk](bugs/bug-new-deletes-are-refused-after-another-program-fills-the-disk.md)
- [Deletes are refused while a repair does not fit](bugs/bug-new-deletes-are-refused-while-a-repair-does-not-fit.md)
- [Deletes by key overflow a full disk](bugs/bug-new-deletes-by-key-overflow-a-full-disk.md)
- [Deletes jammed a full disk](bugs/bug-new-deletes-jammed-a-full-disk.md)
- [Deletes stayed refused on a full disk that snapshots could have freed](bugs/bug-new-deletes-stayed-refused-on-a-full-disk.md)
- [Deletes through several nodes overflow a disk](bugs/bug-new-deletes-through-several-nodes-overflow-a-disk.md)
- [DISCARD ALL kept the last values of sequences](bugs/bug-new-discard-all-kept-the-last-values-of-sequences.md)
- [`DISCARD ALL` left a transaction open](bugs/bug-new-discard-all-left-a-transaction-open.md)
- [Drivers did not prepare a query again](bugs/bug-new-drivers-did-not-prepare-a-query-again.md)
- [DROP did not free a full disk](bugs/bug-new-drop-did-not-free-a-full-disk.md)
- [Dropping a user opened the views that a REVOKE had closed](bugs/bug-new-dropping-a-user-opened-its-views.md)
- [Each column copies its enum's labels](bugs/bug-new-each-column-copies-its-enums-labels.md)
- [Each item of a document carried the whole document](bugs/bug-new-each-item-carried-its-document.md)
- [Empty seeds founded a cluster while a node of another build was calling](bugs/bug-new-empty-seeds-ignored-a-node-of-another-build.md)
- [Empty seeds that still have `--expect` found a new cluster](bugs/bug-new-empty-seeds-with-expect-found-a-new-cluster.md)
- [EXPLAIN failed on a condition with now()](bugs/bug-new-explain-failed-on-a-condition-with-now.md)
- [EXPLAIN of a chain of views could not be stopped](bugs/bug-new-explain-of-a-chain-of-views-could-not-be-stopped.md)
- [Reads that failed at a start had sound log files deleted](bugs/bug-new-failed-reads-at-a-start-deleted-the-log.md)
- [`FETCH FIRST` took no expression](bugs/bug-new-fetch-first-took-no-expression.md)
- [Five windows of months were too complex for a view](bugs/bug-new-five-windows-of-months-were-too-complex.md)
- [Flight SQL altered in its own way](bugs/bug-new-flight-sql-altered-in-its-own-way.md)
- [Arrow's own client could not read the answers of Flight SQL](bugs/bug-new-flight-sql-answers-had-no-descriptor.md)
- [Fourteen nested comparisons were refused as too complex](bugs/bug-new-fourteen-nested-comparisons-were-too-complex.md)
- [Functions over one window saw tied rows in different orders](bugs/bug-new-functions-over-one-window-saw-ties-in-different-orders.md)
- [Groups were refused before they went to disk](bugs/bug-new-groups-are-refused-before-they-spill.md)
- [Half a restore could still be backed up](bugs/bug-new-half-a-restore-could-still-be-backed-up.md)
- [Half a restore passed for a whole cluster, and its second run had to guess](bugs/bug-new-half-a-restore-passed-for-a-whole-cluster.md)
- [Hostile statements passed the memory limit](bugs/bug-new-hostile-statements-passed-the-memory-limit.md)
- [Hot keys that cooled together were gathered all at once](bugs/bug-new-hot-keys-are-gathered-all-at-once.md)
- [Huge texts passed the memory limit](bugs/bug-new-huge-texts-passed-the-memory-limit.md)
- [`information_schema` listed materialized views, and no `NOT NULL` checks](bugs/bug-new-information-schema-listed-materialized-views.md)
- [A sequence's `is_called` was guessed](bugs/bug-new-is-called-was-guessed.md)
- [JSON lines resembled no other file](bugs/bug-new-json-lines-resembled-no-other-file.md)
- [lag with a long default passed the memory limit](bugs/bug-new-lag-with-a-long-default-passed-the-memory-limit.md)
- [Large batches waited behind another table's lock](bugs/bug-new-large-batches-waited-behind-another-tables-lock.md)
- [A producer's large lists were not weighed](bugs/bug-new-large-lists-were-not-weighed.md)
- [The large rows of one key were read many times](bugs/bug-new-large-rows-of-one-key-are-read-many-times.md)
- [A sequence's `last_value` came from the snapshot](bugs/bug-new-last-value-came-from-the-snapshot.md)
- [Lazy patterns, and groups, took other text than in PostgreSQL](bugs/bug-new-lazy-patterns-and-groups-took-other-text.md)
- [Leaders resigned after their own stalls](bugs/bug-new-leaders-resigned-after-their-own-stalls.md)
- [Leave to replace a table held for ever, and on other servers](bugs/bug-new-leave-to-replace-a-table-held-for-ever.md)
- [The queue for locks starved a request, and missed a deadlock](bugs/bug-new-locks-starved-and-missed-a-deadlock.md)
- [Making credentials again could destroy good ones](bugs/bug-new-making-credentials-destroyed-good-ones.md)
- [Malformed JSON was loaded](bugs/bug-new-malformed-json-was-loaded.md)
- [Many drops of one name hide other tables' past](bugs/bug-new-many-drops-of-one-name-hide-other-tables-past.md)
- [Millions of upserts in one batch hold up all other writes](bugs/bug-new-millions-of-upserts-hold-up-other-writes.md)
- [A stored name was looked up again, and found something else](bugs/bug-new-names-were-looked-up-again.md)
- [Nanoseconds were cut in silence](bugs/bug-new-nanoseconds-were-cut-in-silence.md)
- [The example alerts paged nobody when all nodes were dead](bugs/bug-new-no-alert-when-all-nodes-are-dead.md)
- [No index could be built on wide rows that exceed memory](bugs/bug-new-no-index-on-wide-rows-beyond-memory.md)
- [No write succeeds while all disks are very slow](bugs/bug-new-no-write-succeeds-while-all-disks-are-very-slow.md)
- [`ON CONFLICT` after a `SELECT` without `FROM` was a syntax error](bugs/bug-new-on-conflict-after-a-bare-select-was-a-syntax-error.md)
- [`ON CONFLICT` returned rows in another order](bugs/bug-new-on-conflict-returned-rows-in-another-order.md)
- [ON CONFLICT yielded to a row that was gone](bugs/bug-new-on-conflict-yielded-to-a-row-that-was-gone.md)
- [One odd definition kept a whole dump out](bugs/bug-new-one-odd-definition-kept-a-whole-dump-out.md)
- [One cluster of a4d8d79 could hide another's backup](bugs/bug-new-one-old-cluster-hid-anothers-backup.md)
- [One slow read cut a write into hundreds of parts](bugs/bug-new-one-slow-read-made-hundreds-of-parts.md)
- [`ONLY` was taken for a table](bugs/bug-new-only-was-taken-for-a-table.md)
- [OWNER TO took nothing from the old owner](bugs/bug-new-owner-to-took-nothing-away.md)
- [Padded text did not load into a `CHAR(n)`](bugs/bug-new-padded-text-did-not-load-into-a-char.md)
- [Parsing a chain overran its timeout](bugs/bug-new-parsing-a-chain-overran-its-timeout.md)
- [Some patterns and functions differed from PostgreSQL's](bugs/bug-new-patterns-and-text-functions-differed-from-postgresql.md)
- [pg_dump could not choose its tables](bugs/bug-new-pg-dump-could-not-choose-its-tables.md)
- [pg_dump could not write INSERTs](bugs/bug-new-pg-dump-could-not-write-inserts.md)
- [pg_dump declared bit strings with one bit](bugs/bug-new-pg-dump-cut-bit-strings-to-one-bit.md)
- [pg_dump did not restore into PostgreSQL after renames](bugs/bug-new-pg-dump-did-not-restore-after-renames.md)
- [pg_dump was not told what definitions depend on](bugs/bug-new-pg-dump-lacked-what-definitions-depend-on.md)
- [pg_dump left out negative rows](bugs/bug-new-pg-dump-left-out-negative-rows.md)
- [pg_dump made a `CITEXT` a `TEXT`](bugs/bug-new-pg-dump-made-a-citext-a-text.md)
- [pg_dump made a view over a stub](bugs/bug-new-pg-dump-made-a-view-over-a-stub.md)
- [pg_dump was misled about sequences and exclusions](bugs/bug-new-pg-dump-misread-sequences-and-exclusions.md)
- [pg_dump was told too little of columns](bugs/bug-new-pg-dump-was-told-too-little-of-columns.md)
- [PostgreSQL's spelling of a view was refused](bugs/bug-new-postgresqls-spelling-of-a-view-was-refused.md)
- [power and exp gave no error outside their ranges](bugs/bug-new-power-and-exp-gave-no-error.md)
- [`PREPARE` took `CITEXT` and `CHAR(n)` for `TEXT`](bugs/bug-new-prepare-took-citext-and-char-for-text.md)
- [Some of Python's columns were read as other values](bugs/bug-new-python-columns-were-read-as-other-values.md)
- [Queries about a large catalog take no turns](bugs/bug-new-queries-about-a-large-catalog-take-no-turns.md)
- [Queries cut their batches by rows](bugs/bug-new-queries-cut-their-batches-by-rows.md)
- [Raising the cluster's version planned its views again, in one tick](bugs/bug-new-raising-the-version-planned-views-again.md)
- [READ ONLY outlived its savepoint](bugs/bug-new-read-only-outlived-its-savepoint.md)
- [Readers of one past time stopped all compaction, for ever](bugs/bug-new-readers-in-turn-stopped-all-compaction.md)
- [Records of producers piled up for ever](bugs/bug-new-records-of-producers-piled-up.md)
- [Repair starved behind slow ticks](bugs/bug-new-repair-starved-behind-slow-ticks.md)
- [Retain ended at an ALTER](bugs/bug-new-retain-ended-at-an-alter.md)
- [The new rights on sequences refused too much](bugs/bug-new-rights-on-sequences-refused-too-much.md)
- [ROLLBACK did not undo a CREATE](bugs/bug-new-rollback-does-not-undo-a-create.md)
- [Rows of megabytes never went to disk](bugs/bug-new-rows-of-megabytes-never-went-to-disk.md)
- [Rows shared a correlated subquery's draws](bugs/bug-new-rows-shared-a-correlated-subquerys-draws.md)
- [Rows stopped expiring after an enum got a label](bugs/bug-new-rows-stopped-expiring-after-a-new-label.md)
- [Sequences came into states that no statement could create](bugs/bug-new-sequences-that-no-statement-could-create.md)
- [Sequences were called out of order](bugs/bug-new-sequences-were-called-out-of-order.md)
- [`SET SESSION CHARACTERISTICS` made a local setting last](bugs/bug-new-session-characteristics-made-a-local-setting-last.md)
- [SET DEFAULT took a default that could not be bound](bugs/bug-new-set-default-took-a-default-that-could-not-be-bound.md)
- [`setval` said that nothing was written](bugs/bug-new-setval-said-that-nothing-was-written.md)
- [Shards do not move back in a wave of restarts](bugs/bug-new-shards-do-not-move-back-in-a-wave-of-restarts.md)
- [Some changes upstream leave a source no trace](bugs/bug-new-some-changes-upstream-leave-no-trace.md)
- [Some sinks that were down had no outbox](bugs/bug-new-some-sinks-that-were-down-had-no-outbox.md)
- [SQLAlchemy could not reflect some schemas](bugs/bug-new-sqlalchemy-could-not-reflect-some-schemas.md)
- [`sslmode` was passed over](bugs/bug-new-sslmode-was-passed-over.md)
- [`/status` and `/metrics` waited for a busy worker](bugs/bug-new-status-and-metrics-wait-for-a-busy-worker.md)
- [Tests took ports without looking](bugs/bug-new-tests-took-ports-without-looking.md)
- [Text with a NUL was stored](bugs/bug-new-text-with-a-nul-was-stored.md)
- [The audit ended before a slow client was served](bugs/bug-new-the-audit-ended-before-a-slow-client-was-served.md)
- [The catalog misdescribed texts, users and tables](bugs/bug-new-the-catalog-misdescribed-texts-and-users.md)
- [The catalog said that nothing depends on a table](bugs/bug-new-the-catalog-said-that-nothing-depends-on-a-table.md)
- [The consensus log passed the memory limit](bugs/bug-new-the-consensus-log-passed-the-memory-limit.md)
- [The demo offered the pid of a node that had died](bugs/bug-new-the-demo-offered-a-stale-pid.md)
- [The first fixes of loads and restores broke four things](bugs/bug-new-the-first-fixes-of-loads-and-restores-broke-four-things.md)
- [The lead circled after two cuts among four nodes](bugs/bug-new-the-lead-circles-after-two-cuts-among-four-nodes.md)
- [The lead does not cross a slow bridge](bugs/bug-new-the-lead-does-not-cross-a-slow-bridge.md)
- [The lead wanders after many cuts](bugs/bug-new-the-lead-wanders-after-many-cuts.md)
- [`pg_stat_activity` showed a password](bugs/bug-new-the-list-of-statements-showed-a-password.md)
- [The loser of two rewrites was called unsupported](bugs/bug-new-the-loser-of-two-rewrites-was-unsupported.md)
- [The noise test no longer got past the peers' handshake](bugs/bug-new-the-noise-test-no-longer-reached-the-peers-port.md)
- [The Python client let a value's neighbours change it](bugs/bug-new-the-python-client-let-a-values-neighbours-change-it.md)
- [The Python client took a slow link for a dead node](bugs/bug-new-the-python-client-took-a-slow-link-for-a-dead-node.md)
- [The README's first command failed](bugs/bug-new-the-readmes-first-command-failed.md)
- [After many cuts, the search for members missed nodes that could serve](bugs/bug-new-the-search-after-many-cuts-missed-nodes-that-could-serve.md)
- [The search for members chose a disk that hangs](bugs/bug-new-the-search-for-members-chose-a-disk-that-hangs.md)
- [The search for members stopped the coordinator of a large cluster](bugs/bug-new-the-search-for-members-stopped-a-large-coordinator.md)
- [The simulation's last read can meet an eviction](bugs/bug-new-the-simulations-last-read-can-meet-an-eviction.md)
- [The store's model failed once in a hundred runs](bugs/bug-new-the-stores-model-failed-once-in-a-hundred-runs.md)
- [The tables did not name their cluster](bugs/bug-new-the-tables-did-not-name-their-cluster.md)
- [The waits left out the coordinator's pauses](bugs/bug-new-the-waits-left-out-the-coordinators-pauses.md)
- [Thousands were loaded as fractions](bugs/bug-new-thousands-were-loaded-as-fractions.md)
- [Three kinds of Python's values were changed on the way](bugs/bug-new-three-python-values-were-changed-on-the-way.md)
- [Timers nearly stop after the clocks step back](bugs/bug-new-timers-stop-after-the-clocks-step-back.md)
- [Two builds gave a new table different types](bugs/bug-new-two-builds-gave-a-new-table-different-types.md)
- [Two creators of a sequence got one value](bugs/bug-new-two-creators-of-a-sequence-got-one-value.md)
- [JDBC could not list user types, nor SQLAlchemy schemas](bugs/bug-new-two-drivers-could-not-list-types-or-schemas.md)
- [Two dumps at once shared a folder](bugs/bug-new-two-dumps-shared-a-folder.md)
- [JSON's null and SQL's were one key in a topic](bugs/bug-new-two-nulls-were-one-key.md)
- [Two loads shared a label in an empty table](bugs/bug-new-two-loads-shared-a-label-in-an-empty-table.md)
- [Two searches of a `CITEXT` minded case](bugs/bug-new-two-searches-of-citext-minded-case.md)
- [Two spellings of a stored value are two keys and two groups](bugs/bug-new-two-spellings-of-a-stored-value-are-two-keys.md)
- [Two transaction commands differed from PostgreSQL's](bugs/bug-new-two-transaction-commands-differ-from-postgresql.md)
- [Rows of RETURNING that nobody read filled memory](bugs/bug-new-unread-returning-rows-filled-memory.md)
- [`deltrie up` forgot its credentials](bugs/bug-new-up-forgot-its-credentials.md)
- [Upserts of rows on a slow disk stop the ticks](bugs/bug-new-upserts-of-cold-rows-stop-the-ticks.md)
- [Views are not always fresh at full size](bugs/bug-new-views-are-not-always-fresh-at-full-size.md)
- [Views stay stale while failures come faster than they and their inputs catch up](bugs/bug-new-views-stay-stale-in-a-storm.md)
- [Waits for a sequence added up](bugs/bug-new-waits-for-a-sequence-added-up.md)
- [What was revoked stayed in reach](bugs/bug-new-what-was-revoked-stayed-in-reach.md)
- [Wide decimals were cut to integers](bugs/bug-new-wide-decimals-were-cut-to-integers.md)
- [`width_bucket` compared quoted bounds as text](bugs/bug-new-width-bucket-compared-quoted-bounds-as-text.md)
- [`width_bucket` refused arguments that were all quoted](bugs/bug-new-width-bucket-refused-all-quoted-arguments.md)
- [`width_bucket` took bounds that make no buckets](bugs/bug-new-width-bucket-took-bounds-that-make-no-buckets.md)
- [With a thousand followed views, losing one node was an outage that did not end](bugs/bug-new-a-thousand-followed-views-stopped-the-ticks.md)
- [Shards wait while every restart meets a repair](bugs/bug-new-shards-wait-while-every-restart-meets-a-repair.md)
- [A node was shed for the queue that its own filling made](bugs/bug-new-a-node-was-shed-for-its-own-filling.md)
- [A window was emptied near the end of its build](bugs/bug-new-a-window-was-emptied-near-the-end-of-its-build.md)
- [A sink stuck between two migrations](bugs/bug-new-a-sink-stuck-between-two-migrations.md)
- [A dump showed what the upstream never had](bugs/bug-new-a-dump-showed-what-the-upstream-never-had.md)
- [A late subscriber was told that its view was dropped](bugs/bug-new-a-late-subscriber-was-told-that-its-view-was-dropped.md)

**Found at 8e0aceb0, and since**

- [A producer's backlog is bounded in bytes, and not in time](bugs/bug-new-a-backlog-is-bounded-in-bytes-and-not-in-time.md)
- [A backup without some views passed for whole](bugs/bug-new-a-backup-without-some-views-passed-for-whole.md)
- [A column whose collation ignores case was taken for plain text](bugs/bug-new-a-collation-that-ignores-case-was-taken-for-text.md)
- [A commit tells of a hidden row](bugs/bug-new-a-commit-tells-of-a-hidden-row.md)
- [A compacted topic kept a sink's retraction](bugs/bug-new-a-compacted-topic-kept-a-sinks-retraction.md)
- [A copy doubled the rows whose commits were not yet flushed](bugs/bug-new-a-copy-doubled-rows-that-were-not-flushed.md)
- [A crowd of subscribers takes their node past its memory](bugs/bug-new-a-crowd-of-subscribers-passes-the-memory-limit.md)
- [A Delta table's partition was loaded](bugs/bug-new-a-delta-tables-partition-was-loaded.md)
- [A dump's sequence was behind its rows](bugs/bug-new-a-dumps-sequence-was-behind-its-rows.md)
- [A failure sets back a view that has caught up](bugs/bug-new-a-failure-sets-back-a-view-that-has-caught-up.md)
- [A file was doubled under a new name](bugs/bug-new-a-file-was-doubled-under-a-new-name.md)
- [A file was rewritten with its old time](bugs/bug-new-a-file-was-rewritten-with-its-old-time.md)
- [A worker that was kept from running silenced its node](bugs/bug-new-a-held-worker-silenced-its-node.md)
- [A host with a leading dot matched any certificate beneath it](bugs/bug-new-a-host-with-a-leading-dot-matched-any-certificate.md)
- [A join was set aside for good between the new types of its two sides](bugs/bug-new-a-join-was-set-aside-between-two-new-types.md)
- [A Kafka sink could not go on after an upgrade](bugs/bug-new-a-kafka-sink-could-not-go-on-after-an-upgrade.md)
- [A key that was declared as something else named a row](bugs/bug-new-a-key-declared-as-something-else-named-a-row.md)
- [A key that gets hot while its view lags is not spread](bugs/bug-new-a-key-that-gets-hot-while-its-view-lags-is-not-spread.md)
- [A label of an earlier release was taken for new](bugs/bug-new-a-label-of-an-earlier-release-was-taken-for-new.md)
- [A list of texts had another type than in PostgreSQL](bugs/bug-new-a-list-of-texts-had-another-type-than-in-postgresql.md)
- [A load went on after its rows were deleted](bugs/bug-new-a-load-went-on-after-its-rows-were-deleted.md)
- [A mended view changed the meaning of those above it](bugs/bug-new-a-mended-view-changed-the-meaning-of-those-above.md)
- [A migration that a restore had undone stayed here](bugs/bug-new-a-migration-that-a-restore-undid-stayed.md)
- [A migration under 700 views can't commit](bugs/bug-new-a-migration-under-700-views-cannot-commit.md)
- [A nested `JSONB` took a node past its memory](bugs/bug-new-a-nested-jsonb-passed-the-memory-limit.md)
- [A new column's value passed for a duplicate](bugs/bug-new-a-new-columns-value-passed-for-a-duplicate.md)
- [A new grant opened the versions of a view that had been replaced](bugs/bug-new-a-new-grant-opened-a-replaced-view.md)
- [A node that failed during a checkpoint gets its shards back without their views](bugs/bug-new-a-node-that-failed-in-a-checkpoint-returns-without-views.md)
- [A node whose link keeps falling silent stays out for over 16 s](bugs/bug-new-a-node-whose-link-falls-silent-stays-out-too-long.md)
- [A node that was shed for its narrow link sets the pace when it returns](bugs/bug-new-a-node-with-a-narrow-link-sets-the-pace-when-it-returns.md)
- [A NULL condition, or a `LIKE`, saw past a granted view](bugs/bug-new-a-null-condition-or-a-like-saw-past-a-view.md)
- [A page of a table with long keys takes a node past its memory](bugs/bug-new-a-page-of-long-keys-passes-the-memory-limit.md)
- [A page of a table with very long keys leaves a node refusing writes](bugs/bug-new-a-page-of-very-long-keys-stops-writes.md)
- [A paused view with `retain` pinned its tables' history](bugs/bug-new-a-paused-view-pinned-history.md)
- [A planned move throws away views that no checkpoint has](bugs/bug-new-a-planned-move-throws-views-away.md)
- [A push had a key's rows twice, or never](bugs/bug-new-a-push-had-a-keys-rows-twice-or-never.md)
- [A Python program lost its last batches with success](bugs/bug-new-a-python-program-lost-its-last-batches-with-success.md)
- [A recursion's levels chose other rows, and repeated their draws](bugs/bug-new-a-recursions-levels-chose-and-drew-wrongly.md)
- [A recursive view's subquery could not compute](bugs/bug-new-a-recursive-views-subquery-could-not-compute.md)
- [A refused sink's lag began again at each retry](bugs/bug-new-a-refused-sinks-lag-began-again-at-each-retry.md)
- [A reload trusted ids that a restore had given out again](bugs/bug-new-a-reload-trusted-ids-that-a-restore-gave-out-again.md)
- [A renamed label emptied a view in silence](bugs/bug-new-a-renamed-label-emptied-a-view.md)
- [A repair harmed a Kafka source's rows, in three more ways](bugs/bug-new-a-repair-harmed-a-kafka-sources-rows.md)
- [A subscriber was told that a running view was paused](bugs/bug-new-a-replaced-view-was-said-to-be-paused.md)
- [A restore could not fill closed windows](bugs/bug-new-a-restore-could-not-fill-closed-windows.md)
- [A restore in place granted what was revoked](bugs/bug-new-a-restore-in-place-granted-what-was-revoked.md)
- [A restore let a new producer skip its batches](bugs/bug-new-a-restore-let-a-new-producer-skip-its-batches.md)
- [A restore was refused in silence](bugs/bug-new-a-restore-was-refused-in-silence.md)
- [A retraction missed its row after a change of units](bugs/bug-new-a-retraction-missed-its-row-after-a-change-of-units.md)
- [A scan over a narrow link holds up other nodes' subscribers](bugs/bug-new-a-scan-holds-up-other-nodes-subscribers.md)
- [A sink missed a column that was added again](bugs/bug-new-a-sink-missed-a-column-that-was-added-again.md)
- [A sink missed rows that another deleted](bugs/bug-new-a-sink-missed-rows-that-another-deleted.md)
- [A sink stuck at a version that began in a standstill](bugs/bug-new-a-sink-stuck-at-a-version-that-began-in-a-standstill.md)
- [A snapshot mixed two tables whose schemas swapped their names](bugs/bug-new-a-snapshot-mixed-two-tables.md)
- [A source that could not connect raised false alerts](bugs/bug-new-a-source-that-could-not-connect-raised-false-alerts.md)
- [A source trusted keys that had moved](bugs/bug-new-a-source-trusted-keys-that-had-moved.md)
- [A stopped table quoted a value to a user who could not read it](bugs/bug-new-a-stopped-table-quoted-a-value.md)
- [A subscriber of a view of the clock got rows twice](bugs/bug-new-a-subscriber-of-the-clock-got-rows-twice.md)
- [A subscriber resumed in other types](bugs/bug-new-a-subscriber-resumed-in-other-types.md)
- [A subscriber that resumes waits for all of its view's lag, and can lose its place](bugs/bug-new-a-subscriber-that-resumes-waits-for-all-of-the-lag.md)
- [A table that was created with no column never arrived](bugs/bug-new-a-table-without-columns-never-arrived.md)
- [A time at which a view had failed gave a total](bugs/bug-new-a-time-at-which-a-view-failed-gave-a-total.md)
- [A token was believed too readily](bugs/bug-new-a-token-was-believed-too-readily.md)
- [A trial restore's sink rewound the original's table](bugs/bug-new-a-trial-restores-sink-rewound-the-originals-table.md)
- [A materialized view could be read before it had its barrier](bugs/bug-new-a-view-could-be-read-before-it-had-its-barrier.md)
- [A view did not follow a table that was renamed into a dropped one's place](bugs/bug-new-a-view-did-not-follow-a-shadow-table.md)
- [A view that was set aside lost the guards of its windows](bugs/bug-new-a-view-that-was-set-aside-lost-its-windows-guards.md)
- [A volatile function missed its own statement's rows](bugs/bug-new-a-volatile-function-missed-its-statements-rows.md)
- [A watermark passed a partition whose task was held up](bugs/bug-new-a-watermark-passed-a-partition-whose-task-was-held-up.md)
- [A row is acknowledged that is too large to dump](bugs/bug-new-an-acknowledged-row-is-too-large-to-dump.md)
- [An as-of join broke ties by text](bugs/bug-new-an-as-of-join-broke-ties-by-text.md)
- [An endless recursion outlived its time limit and its client](bugs/bug-new-an-endless-recursion-outlived-its-limits.md)
- [An event without a schema hid its defaults](bugs/bug-new-an-event-without-a-schema-hid-its-defaults.md)
- [An idle upstream left its source behind for 15 s](bugs/bug-new-an-idle-upstream-left-its-source-behind.md)
- [An index that fell behind failed the reads of its table](bugs/bug-new-an-index-that-fell-behind-failed-reads-of-its-table.md)
- [An older command restored half of a newer backup](bugs/bug-new-an-older-command-restored-half-of-a-newer-backup.md)
- [An open stream replaced rows without the right to update](bugs/bug-new-an-open-stream-replaced-rows-without-update.md)
- [An overload kept a view out of backups](bugs/bug-new-an-overload-kept-a-view-out-of-backups.md)
- [A server that could not be reached ended the creator's session](bugs/bug-new-an-unreachable-server-ended-the-session.md)
- [An upsert had two rules for a repeated key](bugs/bug-new-an-upsert-had-two-rules-for-a-repeated-key.md)
- [An upsert that changed nothing allowed write skew](bugs/bug-new-an-upsert-that-changed-nothing-allowed-write-skew.md)
- [`BETWEEN SYMMETRIC -1` changed its meaning at the upgrade](bugs/bug-new-between-symmetric-changed-its-meaning.md)
- [Compaction by other keys hid a deletion](bugs/bug-new-compaction-by-other-keys-hid-a-deletion.md)
- [`CREATE TABLE AS` had no time limit](bugs/bug-new-create-table-as-had-no-time-limit.md)
- [dbt dropped a sink unseen](bugs/bug-new-dbt-dropped-a-sink-unseen.md)
- [`DEALLOCATE ALL` had the wrong tag](bugs/bug-new-deallocate-all-had-the-wrong-tag.md)
- [Deletes stuck between the mark that stops them and the one that lets them go on](bugs/bug-new-deletes-stuck-between-two-marks.md)
- [Disks of 0.7 s a sync stop writes for longer than slower ones](bugs/bug-new-disks-of-700-ms-stop-writes-for-longer-than-slower-ones.md)
- [Rows that had expired came back with a copy](bugs/bug-new-expired-rows-came-back-with-a-copy.md)
- [Kafka trusted none of the system's authorities](bugs/bug-new-kafka-trusted-none-of-the-systems-authorities.md)
- [Late rows ignored a default](bugs/bug-new-late-rows-ignored-a-default.md)
- [Many senders of one key take its owner past its memory](bugs/bug-new-many-senders-of-one-key-pass-the-memory-limit.md)
- [Monitoring was green beside views that could not be read](bugs/bug-new-monitoring-was-green-beside-views-that-could-not-be-read.md)
- [Names changed before their rows, or went to the wrong table](bugs/bug-new-names-changed-before-their-rows.md)
- [New tables took all of the upstream's senders](bugs/bug-new-new-tables-took-all-of-the-upstreams-senders.md)
- [One crowded disk keeps views out of all checkpoints for five minutes](bugs/bug-new-one-crowded-disk-keeps-views-out-of-all-checkpoints.md)
- [One restore ended another](bugs/bug-new-one-restore-ended-another.md)
- [Two restarts on full disks stop all deletes](bugs/bug-new-restarts-on-full-disks-stop-all-deletes.md)
- [Rows expired by a column that had given up the name in `expires_at`](bugs/bug-new-rows-expired-by-a-column-that-had-lost-its-name.md)
- [Sinks broke on a new type](bugs/bug-new-sinks-broke-on-a-new-type.md)
- [The benchmark does not count subscribers that are refused after a phase's planned end](bugs/bug-new-the-benchmark-leaves-out-late-refusals.md)
- [The end of a password was quoted as a host](bugs/bug-new-the-end-of-a-password-was-quoted-as-a-host.md)
- [Ticks outgrow what the disks can write](bugs/bug-new-ticks-outgrow-what-the-disks-can-write.md)
- [Two first sinks raced for their table](bugs/bug-new-two-first-sinks-raced-for-their-table.md)
- [Two spellings of a key were in two partitions](bugs/bug-new-two-spellings-of-a-key-were-in-two-partitions.md)
- [Views on an emptied view kept rows twice](bugs/bug-new-views-on-an-emptied-view-kept-rows-twice.md)
- [Views that are behind lose ground under a load that they had kept up with](bugs/bug-new-views-that-are-behind-lose-ground.md)
- [Windows closed on a restored source's old rows](bugs/bug-new-windows-closed-on-a-restored-sources-old-rows.md)
- [Windows stopped closing in silence](bugs/bug-new-windows-stopped-closing-in-silence.md)
- [A subscriber kept the overload of a narrower type](bugs/bug-new-a-subscriber-kept-the-overload-of-a-narrower-type.md)
- [An alert blamed memory for a bad row](bugs/bug-new-an-alert-blamed-memory-for-a-bad-row.md)
- [dbt can't replace a view that is set aside](bugs/bug-new-dbt-cannot-replace-a-view-that-is-set-aside.md)
- [The console offers a query that does not run](bugs/bug-new-the-console-offers-a-query-that-does-not-run.md)
- [The findings call all shards whole while two nodes of three are down](bugs/bug-new-the-findings-call-shards-whole-without-a-quorum.md)
- [A view that was set aside comes back unmended](bugs/bug-new-a-view-that-was-set-aside-came-back-unmended.md)
- [Two casts still lose a retraction](bugs/bug-new-two-casts-still-lose-a-retraction.md)
- [A rebuild goes on through rows that have been deleted](bugs/bug-new-a-rebuild-goes-on-through-deleted-rows.md)
