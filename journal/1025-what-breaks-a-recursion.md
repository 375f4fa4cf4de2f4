# What breaks a recursion?

## The problem

[Recursions](975-how-is-a-recursion-kept-up-to-date.md) were new, and had been seen beside stopped ticks and lost locks on an overloaded machine.
All figures here are of a debug build, with all nodes on three cores of a machine at four to ten times its cores.

## What was wrong

**A level had to fit in memory.** On two nodes of 512 MiB, a tree of 600,000 rows with 300 MB of paths was refused as having outgrown a node. A plain view of twice that size was built.
A reducer's output keeps what comes in order as it is, and spills only what it has to merge. That is enough where a pass bounds the output, but no pass cuts a level.

| Option | Verdict |
| --- | --- |
| Have every output spill what is in order | It would add a merge to the passes of all reducers, which don't need it. |
| **Merge a level that is over the spillway's limit** | Chosen. Smaller levels are as they were. Peak memory was 347 MiB for a view of 490 MB, through a build, a deletion of 87,381 rows and their return. |

A wrong guess: that this would also mend the first case tried, whose table had only two integers. A pass may spill only 16 times the tables' size, so that view still has to fit in memory.
The limit stays, since it is what stops paths that multiply from filling the disk.

**`ARRAY[1.5]` in the first term** fixed its items' digits, so the recursive term could append no other number. PostgreSQL takes it. The rule for numbers now holds for their arrays.

**`LEFT JOIN lanes ON src = n AND dst > n`** is refused in a view, since it needs a reducer for each level. The refusal spoke only of subqueries and `now()`, and the manual said that it works.
The random tester excused that message, which hid it. Both now say so.

## What held

| Try | Result |
| --- | --- |
| 91 queries, a dozen of them correlated, and the 78 views that were taken of them, beside PostgreSQL through 12 changes, a pause and a rewrite | No wrong rows |
| Three views of a ring of 260, changed through four kills, an emptied disk and a join | All 615 times that subscribers saw equalled a search |
| 40 views of 300 levels, through changes, a kill and a rewrite | A write to another table and a read of its view took 30 to 48 ms in the median, and 1.0 s at worst |
| 150 views of 30 levels and two joins, changed in one tick, then rewritten | The same took 80 to 99 ms, and 0.95 s at worst. Beside 150 plain views, 0.63 s at worst |
| Paths that multiply by ten in each level, on nodes of 512 MiB | The view was emptied, at a peak of 384 MiB, and came back after the retraction |

Ticks never stopped. Lost locks did not come again either, but have a likely cause: a migration must commit within 20 s. One of six statements on a table with 150 views took 9.8 s if those were recursive, and 9.6 s if not.
