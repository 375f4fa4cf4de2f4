# How do a group's aggregates come together?

## The problem

Each kind of aggregate was reduced apart, and the results were joined. A join needs its own arrangement of each side. Nexmark's query 16 counts
two columns `DISTINCT`, each under four filters, and so kept eight copies of nearly the same pairs. Six extremes took five joins.

## What we did

- **Add up, don't join.** Each source gives its own columns, and zeros or NULLs for the others. One `Accumulate` sums them. An extreme is the sum of the one
  row that has it, so this serves numbers, dates and times. Text is still joined. Every source pays for the columns of all, so eight at most share an arrangement.
- **One arrangement for each `DISTINCT` column,** with a count for each filter (`Reducer::Tally`). `Accumulate` would not do: it drops a key whose count is
  zero, and with negative rows a filter's count may be positive even then.
- **No stage that cancels negative rows where there can be none.** The plan knows which arrangements may have them. Tables with a primary key don't.

## What it gained

Four nodes on four pinned cores of a busy machine, one run for each figure. Every answer was right.

| | Before | After |
| --- | --- | --- |
| Query 16, CPU s | 12.1, 8.8 | 5.7, 6.2 |
| `python -m benchmarks.everyday`, `shop`: µs of CPU an update | 6.1 | 5.3 |
| Its stored MB | 222 | 45 |
| `clicks`: µs of CPU an update | 4.3 | 4.2 |
| Its stored MB | 104 | 44 |

The rows of `everyday` include [narrow copies](514-when-is-a-whole-copy-cheaper.md).

The aims were twice the speed on nine Nexmark queries, and 1.6 times on everyday views. Lowering can't give that. To take in Nexmark's rows with a view that
only filters costs 3 s of CPU, and the nine average about 4. Nearly a third of the 3 s is the kernel zeroing new pages.
