# How much text may an expression make?

## The problem

Sorts, joins and groups were charged to the node's memory, but values inside an expression were not. Only `repeat`, `lpad`
and `rpad` had a limit. Nine nested `replace()` calls, a select list of 200 `repeat()`s, or one long constant beside
thousands of rows took a node past `--memory`, and any reader could send them. With a limit of 384 MiB, the first of those
made a8ddc82 ask for 2 GiB at once, which ended it under the 6 GB of address space that we had allowed it.

## The options

1. **A fixed limit for each value, and for each call on a batch.** That is what `repeat` had. It bounds nothing in total: 200
   calls that each keep the limit are alive at once as the arguments of one `concat`.
2. **Ask the node before every allocation.** The node measures its resident size, so whatever has piled up is counted. But a
   view can't do that. A row that failed for want of memory must fail again when it is retracted, or its error stays for ever
   and its output goes negative. Nor can the folding of constants, or two nodes would plan one view differently.
3. **Both**, by where the expression runs.

We built only the third (`sql/src/kernel/room.rs`, 3f25021); the first two were ruled out by argument, and not measured.

| Where | Bound |
| --- | --- |
| Any function that can multiply a text | A value grows by at most 16 MiB |
| A view | 256 MiB for one call on a batch, which is then tried in parts |
| A one-off query, and a scan's filter | 1 GiB for one call, and each MiB is claimed from the node, up to the mark at which reads wait |
| Folding | A constant that is more than 4 KiB longer than its arguments is left to be computed when it is needed |

DataFusion copies a constant for each row without asking, so a long one passes through a kernel that asks first.

    target/venv/bin/pytest -s tests/memory/test_limits.py -k too_much_text

On 54b7ceb its eleven greedy statements are refused, and the node's peak was 353 to 355 MiB of 384 in six runs, on a shared machine.

## What it costs, and what is left

`replace()` is now ours, and searches twice. We did not measure that; no benchmark uses it. A node past 92% of its limit can refuse
a modest query that makes text, where before it would have gone on growing.

A join or a window that repeats a value of megabytes is still not counted, nor is a query of `pg_catalog`. A view's expressions
can still pass a small `--memory`. The allocator has since come to count all of these, for [statements](bugs/bug-new-hostile-statements-passed-the-memory-limit.md)
and for [views](bugs/bug-new-a-view-of-huge-texts-passes-the-memory-limit.md).

## What we guessed wrong

That folding less was harmless. The check on a regular expression's groups ran only on literals, so `'a' ~ repeat('(a*)*', 20000)`
passed it once it was no longer folded. An old test caught that, and showed that a pattern from a column had never been checked (da2c595).
