# Do the promises hold on real machines?

## The problem

Killing a process keeps its page cache, so no test on one machine shows that a sync happened. Nor does one have a real
network, or a disk that is merely slow. And those who wrote the engine test what they thought of. So the
[audit](../tests/audit) was written from the documents alone, and run on separate machines that lose power. Its page lists the
promises and the results. This entry is about what we learned.

    python -m audit record run.jsonl H:P H:P H:P [--credentials DIR]

## What broke, at fc06521

We expected a missing sync, and found none: all machines lost power many times, and five times one then also lost its
disk. What broke was time. Each case needed a fault that is partial, or one that does not let up.

**A slow disk is worse than a dead one.** With one disk capped at 20 operations a second, ticks still committed every few
seconds, so the node stayed in, and no single step reached its limit. But a request is several steps: a claim and a
write, or a lock, a read and a write. All four recorded clusters had requests that waited over 20 s. Local tests had only
stopped nodes outright. Our first imitation, a sleep of 0.45, 0.9 or 1.5 s in each sync, did not show it either. Syncs
that queue behind each other, a second each, did (`test_a_slow_disk_…`).

**Recovery fed on itself.** History was kept from a failure until 15 s after it, for subscribers to resume. With a fault
every 7 s that was for ever. A cluster's stored updates went from 1.4 to 9 million in 270 s, and since a rebuild replays
that history, each took longer and was more likely to meet the next fault. Under the benchmark's `hot` mix with only 2.5
million parcels, rebuilds grew from 3 s to 26 s, and freshness reached 150 s. No check objected, since answers were right
and service returned in the end. We saw it in the logs.

**"Reads go on" was tested only with a disk that fills slowly.** When another program took all the space at once, no
generation could start, and a read needs one.

**A join looks like a failure from outside.** The check gives subscribers 15 s after any new generation, and objected five
times when one that had dawdled for 6 s resumed just after a plain join or move. The promise speaks only of failures, so we
first narrowed the check. But a client can't tell the two apart, and the narrow check took three tries to get right. The
engine now gives that time after every generation (ad74b64), and the check is as it was.

## Where the audit itself was wrong

gRPC's own resolver took 1 to 4 s for each connection on machines with no name server. That thinned the readers' load in
the first 103 faults, and counted against the 15 s. The later runs have `GRPC_DNS_RESOLVER=native`, and showed the long
waits again.

## Again after the fixes, at 4f31ff6

One record of 17 minutes for each cluster, with TLS, tight memory, joins, drains and 101 faults. Nothing was lost, doubled
or wrong, no node died, and the highest peak was 576 of 768 MiB. Capped disks made no request wait too long, reads
went on with every disk full, and every subscriber that should could resume.

Two things remain. Two `CREATE MATERIALIZED VIEW`s waited 17.9 s and over 20 s, each through several failures in a row.

And recovery still feeds on itself. The local test of that fix restarts only a follower, and passes. Here the last 85
faults came 6 s apart, against 7 and 8 s before, and hit coordinators and whole clusters too. One cluster's stored updates
went from 2.2 to 12 million, and its rebuilds from about 1.5 s to 15 s. Once a rebuild takes longer than the gap between
faults, nothing commits: for up to 79 s in the recorded clusters, and for 300 s in the benchmark's, whose subscribers then
gave up before its final check. That is worse than the first round. We take the cause to be the history that each new
coordinator keeps, but did not confirm it. All five clusters were whole 9 s after the last fault.
