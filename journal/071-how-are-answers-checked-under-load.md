# How are answers checked under load?

**The problem.** A check at rest never sees an error that later cancels. A check under load must know
which batches a time includes, must read before that time is compacted away (about 3 s), must work from
several load machines, and should not itself be what makes the run stale. This was settled by argument;
only the chosen design was built.

**Which batches.** Pausing the producers would give a clean cut, but it would stop the open-loop clock
and check only a quiet engine. Instead each acknowledgement's time is kept with the *order* that made the
batch (mix, size and moment: 16 bytes). A twin of the generator replays the orders up to the time. That
generates everything twice, on at most half of the load generator's cores.

**Which time.** Times are milliseconds since 1970, and `AS OF` a moment between ticks reads the
earlier tick. So every load machine picks the same times, the start plus whole intervals, with no
message between them, and starts all its reads as soon as it sees a later time complete. The start
must be the cluster's time, not the load machine's. At first it was the latter, and when the two differed
by twelve seconds, checks fell inside the preload and reported wrong answers that were right.

**The join.** A parcel's route may belong to another load machine. Each reads `routes` from the cluster
at the time being checked, and its oracle joins with that. This trusts the engine for nothing: the same
check compares the digest of `routes` with the sum of what all machines sent.

**How much.** Reading all of `parcels` moves the whole table through the nodes that serve the read,
which at full size is 126 GB. Under load a relation of more than 6 million rows is read as a slice of about
that size, a different one each time; at the end everything is read. The cost is that an error outside the
slice, which touches no grouped view or subscriber and is gone by the end, is missed. The workers still scan
the whole relation for a slice, so one load machine reads it, and not each a part.

**Subscribers** keep the digest of what they held at each recent time. One whose times were merged
across the checked time never held that state, so it is skipped, and the report counts those compared.

**Freshness across machines.** Merging each machine's own histogram would time a batch only to the
subscribers on the machine that sent it. Each machine instead records when its batches were due, their
times, and when its last subscriber held each time. The report joins these, at the price of needing
the load machines' clocks to agree.
