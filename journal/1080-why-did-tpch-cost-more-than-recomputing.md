# Why did keeping TPC-H cost more than computing it again?

**The problem.** To take TPC-H's 22 views through a change of 4% cost 1.2 times the CPU that DuckDB needs to compute all of them from scratch. The aim was 0.4.

## What we expected, and what the profile said

`lineitem` is placed by a hash of its whole primary key, so it was copied 15 times, in 649 MB beside its own 319. The plan had three parts: shard by a prefix of the key, so that
joins on `l_orderkey` probe the table itself; keep one ordered copy for a group's `min` and `max`; and push semijoins down. We guessed that would gain a half.

Each arrangement counts its own CPU time. At scale factor 1, in a release build of 8e0aceb0, a round of 346,000 updates took 3,011 ms in arrangements:

| | ms a round |
| --- | --- |
| The four narrow copies of `lineitem` by `l_orderkey` | 36 |
| q21's four ordered copies | 22 |
| Reading the fronts of those, and adding up `min` and `max` | **672** |
| q21's counts beside them, and their joins | 220 |
| q18, which joined everything before its semijoin | **468** |
| q12, with a whole copy of `lineitem` that an earlier rule had thought cheaper | 184 |

**Copies are cheap, and probes are dear.** To filter, sort, send and append an update costs 25 to 40 ns. To find a key among seven to fourteen runs costs 150 to 300, and to read its front about 900.

## What was not built

**Sharding by a prefix.** It would save 1.2% of a round, and 154 MB of 1,703. Its joins would probe rows of 16 columns in place of 3 or 4. And no default is safe: the first column of a key is as often a tenant, of which
there are three, as an order. A table with upserts can't be salted, and its placement is stored for good. An option would help only those who know of it. An index on the prefix gives
the sharing today, for one copy.

**One ordered copy for both extremes.** It saves 6 ms of the 200 that each extreme costs, unless one probe gives both ends. That needs a search, a quota and a sweep that run backwards. After the first
change below, no view of TPC-H has two extremes.

**Restricting a subquery's groups to the keys of the outer rows,** as magic sets do. In q21 only a twentieth of the orders matter. But an outer row that comes or goes then costs all of its group's rows,
and a plan has no statistics to say that groups are small.

## What was built, and what each gains

The figures are the means of five rounds, in one run of each build on the same four cores. Each change is in other arrangements, so they can be told apart. Views that nothing touched
differ by up to a tenth between these runs, in the new build's favour.

| Change | Where | Before, ms | After, ms | To build: before, after, s |
| --- | --- | --- | --- | --- |
| `<>` from three totals | q21 | 1,002 | 243 | 7.5, 3.2 |
| Semijoins sink | q18 | 468 | 110 | 2.5, 1.6 |
| A copy of a range counts half | q12 | 184 | 18 | 4.1, 0.7 |
| Probes unpack only what is wanted | Eight other joins that probe `orders` or `part` | 225 | 144 | |

**Three totals.** `EXISTS (... b.k = a.k AND b.v <> a.v)` asks whether a key's values are all one, and which. That was `min` and `max`. But integers are all equal exactly when their mean is whole
and `Σv² = n·mean²`, and counts and sums keep no rows. It needs counts that are not negative, so it is for tables with a primary key. Totals change with every row, where extremes seldom do, so a join straight
from them would pair a hot key's rows again for each change. So the value is stored in an arrangement of its own, where those changes cancel. That is 36 of the 243 ms.

We first made it an aggregate of the logical plan, for views only. A one-off query binds a plain view, or one that is not yet built, as a view is bound, and met it. Now the tree says
`CASE WHEN min = max THEN min END`, which anything can run, and only the lowering of a view knows better.

**Semijoins** sink after the joins have been ordered, and only if their subquery has a filter. A filter that can fail is put off until a table's rows are paired, so whichever join comes first decides which rows it
meets. So nothing moves if anything above the nearest `Reduce` can fail, on either side. That leaves q20 as it was, at 185 ms, for the sake of `0.5 * sum(...)`.

**Whole copies** are made once the narrow ones on a key would cost more ([journal 024](024-what-should-a-joins-input-keep.md)). That took each to have all rows. q12's keeps one in 140, and tipped the balance: 363 MB took the place
of less than one. The price of counting it half is that the copies on one key are bounded by three whole ones, and no longer by two.

**Probes** added up a key's rows by all their columns, and then dropped most. A join is linear, so the sum by the wanted columns is enough. Rows are stored in the order of a hash of all their
values, so the narrow ones must be sorted and not merged. It is done where that spares four lanes or more.

**Groups need no count** beside their extremes, distinct counts, percentiles or texts, if no row can be negative. That saves one reducer and one join. TPC-H's `partsupp` has no primary key here, so it
gains nothing there; [journal 1081](1081-which-features-are-furthest-from-duckdb.md) measures it.

The first, second and last change plans, so each is a `Rule`. A view of an earlier version keeps its plan until the upgrade has rebuilt it.

## Measured

Release builds, scale factor 1, one node of four workers on four cores of a busy machine, three runs of each in turn. A round deletes a hundredth of the six large tables, updates another, and puts back
what the last one deleted. DuckDB then computes all 22 answers on the same cores, and each view must equal its answer. Each figure is the mean of a run's second to fourth rounds.

| | 8e0aceb0 | With these changes |
| --- | --- | --- |
| A round, CPU s | 3.70, 3.91, 4.02 | 2.35, 2.01, 2.77 |
| **That over DuckDB's** | 1.29, 1.28, 1.18 | **0.75, 0.66, 0.84** |
| Building all 22, CPU s | 29.1, 32.1, 24.3 | 18.7, 18.6, 24.3 |
| Stored with the tables, MB | 1,703 | 1,192 |

The new build did not yet have the faster division of journal 1081.

## What is left

**The aim is missed.** Writing the tables alone takes 0.15 of DuckDB's time. The rest is flat: no function has over 7%, and a quarter is the search of runs. The dearest arrangements are now four sums by `l_orderkey` or
`l_partkey`, at 250 to 370 ns an update, each of which hashes, sorts and then probes for its old total. A round's retractions and insertions often fall in different ticks, so a correction is probed for twice.
