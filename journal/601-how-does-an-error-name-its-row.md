# How does an error name its row?

## The problem

A view that failed said "division by zero", and not where. Its error rows hold only a hash of their cause, in four quarters. That is on purpose: all errors are
on one worker, and a hundred million failing rows must not fill it.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The row's text in its error row | No bound on one worker's memory. |
| Each worker remembers a few failing rows | They are lost in a failover, and once those few are retracted there is no other. |
| Run the view's query once, when a read fails | It could show whole rows, but each failing read would cost a scan. |
| **A linear sample, in the counts of the error rows** | Chosen. It is saved, moved and retracted as any update is, and has at most 33 × 128 cells. |

Two failing rows share a cell once in 384 times, and then neither is named. That figure is calculated, not measured. One failing row is always named.

## Names and rights

A flow knows columns only by position, and views share arrangements. So a field records the arrangement and the column that it copies. The reader's node follows that
upstream through the plan to a relation's column, under its current name.

We first meant to add the row to `Error`, and take it out for readers without rights. But `Error` is stored in the catalog, for connectors, and a port that forgot
to take the row out would leak it. The row is now a second question to the errors' owner, asked only for a caller who may read every table upstream.

## What it costs

A failing row of two small numbers makes 19 updates, where it made 4. A row shows only the columns that the view still has, so `sum(1 / x)` names `x` and no key.
