# Why was the build slow, and which words do we use?

At c356bd0 a release build took 684 s on 32 cores, and 116 CPU-minutes. Dependencies took 341 s, `gateway` 218 and `deltrie` 75. Every
change waited for that, and then for half an hour of tests in series. Readers from the field also had to translate our words.

## The build

| Cause | Change | Measured alone, in a prototype |
| --- | --- | --- |
| The one `#[async_trait]` impl of Flight made the compiler prove `Send` through every statement's future | Its methods sit behind a `dyn` of boxed futures | Checking `gateway` fell from 56 to 13 s |
| sqlparser's visitor was instantiated 20 times | One `dyn` visitor, in `sql::visit` | It was 57% of `gateway`'s generic code |
| Six names made `exchange`, `consensus` and `control` wait for DataFusion | They moved to `repr`. `dataflow` uses only DataFusion's early crates. | Those are ready after 89 s |
| `gateway` held statements and transactions too | They are the crate `session` | not measured |

On a busy machine, our own crates then took 31 CPU-minutes in a release build, and all of c356bd0 took 105. **That does not halve a clean build.** Its
critical path is DataFusion's own chain of crates, which ends in the umbrella crate, `datafusion-proto` and `datafusion-pg-catalog`. We use little of
those. They can go once arrays and `regclass` let our own planner answer for `pg_catalog`.

Cargo chooses features by the crates that a command names, so `cargo test -p` built DataFusion again. `./test` now always names the whole workspace, and
runs its parts side by side.

## The words

One script renamed identifiers, modules and comments. Nothing that is stored, sent or shown changed. Earlier entries keep the old words.

| Was | Is | Was | Is |
| --- | --- | --- | --- |
| place | key hash | spell, piece, guest | split, salt, broadcast rows |
| era | topology | trail, gap | lag, backfill |
| copy, heir | replica, new owner | shelf | `Arrangements` |
| order | broadcast | tree, maintain | logical plan, lowering |

A script can't tell our "reading" from the verb, or our "note" from "takes note", so it spoilt some comments. Renaming identifiers by script and
prose by reading would have been better.

## Editions

Safer defaults change what some `CREATE` statements mean, and a relation is stored as its text. We could have rewritten stored text at the first start, but
a view's arithmetic can't always be spelt so that it keeps its old meaning. So each definition records the *edition* of the rules that it was made under, and is bound by those.
