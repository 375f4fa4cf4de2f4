# Who gives a query its meaning?

## The problem

The first design had DataFusion parse, plan and optimise SQL, and lowered its logical plans to our operators. But our
meanings must be PostgreSQL's, and a wrong answer is never acceptable. `crates/sql` has bound queries itself since it
first ran one (e6991f7). No lowering of DataFusion's plans was ever committed, so the two were not compared as engines.
The measurement below was made afterwards, to see whether the choice was worth its size.

## The options

1. **Lower DataFusion's logical plans**, and correct them where they differ.
2. **Bind the syntax tree ourselves.** Keep DataFusion's parser, its expressions, the functions that already mean what
   PostgreSQL's do, and its physical operators for one-off queries.

The tests hold queries with PostgreSQL 15's recorded answers. We gave the 281 that have rows for an answer to DataFusion
55 as it comes, with the PostgreSQL dialect, decimal literals and the zone UTC. The code is at 1b9e0ef:

    cargo test -p sql --test sql datafusion_alone -- --ignored --nocapture

| Queries of | The same rows | An error | Other rows |
| --- | --- | --- | --- |
| expressions | 25 | 14 | 7 |
| functions | 3 | 19 | 2 |
| joins | 47 | 6 | 1 |
| subqueries | 33 | 28 | 2 |
| aggregates | 45 | 13 | 2 |
| set operations and limits | 32 | 1 | 1 |
| all | 185 | 81 | 15 |

The queries were written for our binder, which answers all of them, and many hold several expressions, so this overstates
how often DataFusion would differ in daily use. Some of the 15 are only formats. These are not:

| Query | DataFusion | PostgreSQL |
| --- | --- | --- |
| `EXISTS (SELECT count(*) FROM b WHERE b.k = a.k)` | 2 rows | all 6 |
| `(x IN (SELECT y FROM b WHERE b.id <> a.id)) IS NULL` | no rows | 5 rows |
| `{1, 1, 2, 3, 3, NULL} EXCEPT ALL {1, 2, 2, NULL}` | 3, 3 | 1, 3, 3 |
| A `DECIMAL(12, 3)` of 2.5 `= '2.5001'` | true | false |
| `1 / 3.0` | 0.3333 | 0.33333333333333333333 |
| `to_char(ts, 'YYYY-MM-DD')` | the template itself | the date |

## The choice

The second. A missing function could be added to either. But these differences are in the rules for types and in the
rewriting of subqueries and set operations, which is most of what a planner is, and they give no error. Our binder knows
a list of constructs, and refuses the rest by name. Views and one-off queries share it, so they can't disagree.

It costs 3,700 lines of binding, 1,200 of trees and 1,300 of kernels, all ours to get wrong.

## What failed

Owning the binder did not make us right. We later found that sums of intervals had turned months into
days, that `1 day` and `24 hours` made two groups, and that the parser reads `-2 ^ 2` as -4, and
`a IS DISTINCT FROM b AND c` with the `AND` inside. Whatever is borrowed needs the comparison as much as what is written.
