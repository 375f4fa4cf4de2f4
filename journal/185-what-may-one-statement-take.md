# What may one statement take?

## The problem

At f0d07c3 each limit guarded one construct, and a search found the next one each time. `a > ALL (ARRAY[...])` of 5,000
numbers became 5,000 nested filters, which overflowed a worker's stack on every node at every start. One pattern took a node
past `--memory`. `statement_timeout` stopped only waiting, so two timed-out scans kept every thread that served lookups. And
a limit refused what was harmless: `AND` and `OR` were compiled to a `CASE` with each operand twice, so 14 nested comparisons
were "too complex".

## Options

- **More limits on the syntax.** They are what had failed. A plan grows by substitution, by copying and in libraries, and none
  of that shows in the text.
- **A process for each statement**, which the system would bound. Not tried: a lookup would pay for it.
- **Failing in the allocator.** Rust aborts when an allocation fails, and an allocator may not unwind.
- **Counting in the allocator, and failing at the next check.** This is what we chose.

## The choice

The allocator keeps a count for each thread. Work for a client runs within a `Budget`, and a check charges what the thread has
grown by, whoever allocated it. Planning is checked in the few functions that every pass walks through, and ends by
unwinding, so that no pass can swallow the error and make a plan that other nodes would not. A definition that was accepted
is planned again with no limits. No expression can be built that is deeper than 600.

Work that has had its thread for 10 ms hands the runtime's other tasks to a new thread, and takes turns with other long work.
Short requests pay only for reading the clock.

Expressions are compiled by us, with each operand once, and DataFusion sees each as one opaque function. What its operators
take without reserving is bounded from each batch beforehand. Joins get texts as views, so they repeat a long value for free.
A pattern's search can't be interrupted, so it is priced in steps from the pattern and the text alone, and a lazy DFA
serves long texts.

The cost: the bound on a window that picks a text assumes that every row picks the longest, so some such queries are refused
that would have fitted. Queries of `pg_catalog` lose `regexp_*`, `SIMILAR TO`, grouping sets and recursion.

## What failed

`tests/hostile` found each of these within its first minutes, on a debug build and a busy machine.

- We first granted 8 MiB to any statement while the node was under 92%. A crowd of them took nodes of 512 MiB to 632. Every
  grace now comes from one bounded share.
- A hash table reports after it has doubled, and needs the old one beside the new. We had allowed for only the new.
- DataFusion's planner can't be interrupted. It took 9 s for a chain of full joins, and 48 s for 200 nested calls in a query
  of `pg_catalog`. It is now given 24 operators at a time, and only shallow queries of the catalog. We first cut plans at
  every twelfth operator that was lowered, which need never fall on the chain itself.
- That planner kept both turns, and a query with a timeout of 2 s waited 33 s for one. A wait for a turn now ends.
- A subquery under `CASE` had been lazy only because DataFusion happened to merge two projections. We now merge them ourselves.

## Measured

At 6431f99, on a debug build and a machine with a load of over 100 on 32 cores. No node died in these runs.

| Arguments | Attacks | Peak of 512 MiB | Longest acknowledgement |
| --- | --- | --- | --- |
| `--seed 0 --seconds 150` | 605 | 468 | 1.23 s |
| `--seed 11 --seconds 130` | 669 | 469 | 1.96 s |
| `--seed 12 --views` | stopped early | 416 | **refused** |

The last run has an administrator make views too, and it failed. A `string_agg` with a delimiter of 27 kB (case `12/3/4`) was
being built while an acknowledgement took 7.6 s. Then a long chain of `DISTINCT ... LIMIT` over a product with texts of 900 kB
(case `12/3/59`) was being built while ticks stood still, until the load was refused. [157](157-what-may-all-of-a-ticks-views-cost-together.md) has the causes.
