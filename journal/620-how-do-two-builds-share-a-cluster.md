# How do two builds share a cluster?

## The problem

A retraction cancels a view's row only if it is computed as that row was. We had [two guards](256-whose-rows-does-an-upgrade-leave.md) for that, and both were blunt.
A digest of three crates' sources, comments included, kept builds apart, so no real release could be rolled out. A hash of the executable was saved with each view,
so any new file computed every view again. Even an upgrade to the same program with one byte appended was 5 s stale, with only 8M parcels.

## Which results does a mixed cluster give?

| | |
| --- | --- |
| Stop the views that use a changed function while builds are mixed | No old code is kept. But those views are unreadable for the whole upgrade, and there is no way back. |
| Route their work to the old nodes only | A flow runs where its input is, and the last old node must go some time. |
| **New builds act as the old, until all nodes are new** | A changed function keeps its old body for a release. |

Only the last was built. The version is an entry of the catalog, and not a new field of the ledger. So it changes at one committed time, in the same edit as
the views that it touches. The coordinator did not change at all, and neither did the folder's format.

The check that all nodes are new is only a survey, and an old node may join just after it. So safety does not rest on it. The handshake refuses a build that lacks the
version, links to one are broken when the version is learned, and such a build stops when it reads the catalog.

## What is a stored plan?

The design called for the operators and expressions in a format of our own. We store what they follow from instead: the definition, the shared arrangements that it
chose, and the version. Each node still plans for itself, and workers still compare their plans.

- Operators would need a second serialisation of every plan node and expression, to be kept readable for ever.
- A plan can be far larger than its text: two comparisons with `now()` less some months weigh 1.2 million. The catalog is limited to 16 MiB, and goes to every
  node that joins. We did not build it, so we have no sizes in bytes.
- Plain views, defaults, checks and subscriptions would still be bound from text, so the binder needs the version anyway.

The price is that a change to the planner must ask for the version, as a change to a function must. With stored operators, old views would not notice it.
Samples freeze the names of about 400 plans, and digests of the results of every function of one value, operator and cast. A folder with saved views
freezes what operators keep. Samples can miss a change that touches only other inputs, which the digest of the sources could not. Functions that return rows have only
the comparisons with PostgreSQL.

## Which views does a version touch?

Our first plan was to plan every view under both versions and compare the names. That is slow for a large catalog, inside a change that may be retried. To search
a plan for the function is wrong: `initcap('hello')` is folded to a constant. So the binder learns the version only through a gate that remembers what it was asked.
Each relation and subscription then knows the range of versions in which it is the same, at no cost.

A touched view is pinned, and then replaced through the machinery of `ALTER`. It stays readable and fresh, and its subscribers get the difference.
A table's generated column can't be computed again unasked, so such a table stays pinned.

## Measured

`python -m benchmarks.upgrade --mix steady --rate 188k`: four nodes of one worker and the load, all on four cores of a busy machine. Nodes are killed and restarted
one at a time, 6 s apart. Old and new ran alternately, and all answers were right.

| | Parcels | p99 freshness in the worst minute, ms | Worst, ms | Lookups' p99, ms |
| --- | --- | --- | --- | --- |
| Before, to a file that differs in one unused byte | 8M | 4,726; 4,041; 4,803 | 5,336; 4,658; 5,403 | 413; 619; 605 |
| Now, to a build with another message and function | 8M | 498; 499; 358 | 908; 1,140; 861 | 34; 26; 49 |
| The same, once | 40M | 548 | 1,056 | 92 |

The worst moments are the restarts. In another run a view took 28 s to build, and the node that ran its rebuild was killed after 3 s. The rebuild began again, and ended
31 s after the raise. Meanwhile a write and a read of that view together took at most 1.1 s.

## What is left

- **New time zone data still stops all nodes.** A build has one release of it. To have two, every kernel that reads a time would need the version.
  The release is in the names of the arrangements that may use it, so only those are computed again. That includes any cast to a time, since a text may name a zone.
- The compiler's tables of Unicode can't be had twice either. Another version of them computes all views again.
- The second build in the tests is the first with one byte changed, which turns on a rehearsed version. So two messages and two bodies of a function are tried, but
  no two compilations are.
