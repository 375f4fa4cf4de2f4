# What should a join's input keep?

## The problem

A join needs each side arranged by its key. If that arrangement has every row and column, all later views can share it. If it
has only what one view needs, that view is cheaper. We want both: ten more views on one key should add under 10%, and
Larchmont's tables, indexes and views should take at most 45 bytes a parcel.

## The measurement

From the *events* run of [entry 660](660-what-did-hot-keys-cost-an-earlier-engine.md), at ca3ec57, with 80 million parcels. `late_parcels` keeps five of
the eight columns, of the parcels that are not delivered: 591 MiB with `routes`. A whole copy takes 1,158 MiB.

| The first view keeps | Bytes a parcel, hot mix | Ten more views that need no more | Ten that need more |
| --- | --- | --- | --- |
| Everything (calculated) | 47.8 | nothing | nothing |
| **What it needs; the first view that needs more makes a whole copy** | 40.4 | 0.00% | 196%, once |
| What it needs, widened in place when a view needs more (not built) | 40.4 | nothing | up to 96% |

No rule meets both aims for every workload. We kept the second, because it is the user who knows that more views will come, and
`CREATE INDEX` says so: with one, ten views added 0.02%. Any number of views on a key cost at most two copies.

Widening would free the narrow copy. It needs a live view to change its input without being rebuilt, and an arrangement's id
is now a hash of its inputs' ids.

[514](514-when-is-a-whole-copy-cheaper.md) later put off the whole copy until it is cheaper.
