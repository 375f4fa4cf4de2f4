# Views stay stale while failures come faster than they and their inputs catch up

**Showed as:** In the workers' simulation, with a failure six times in each build and input in every tick, the lag of some views
grew through 200 failures. In 3 seeds of 16 a view was still unbuilt after 48. Without failures the same input left all current.
With input in one tick of seven, seed 7217 needed 63 failures where the test allows 48.

**Cause:** A catch-up's first pass is sized by the merged batches that hold the changes, so it is often empty. An empty pass counted as
one row, which in this test is a pass's whole budget, so the next was no larger. In four seeds 88% of those passes were empty.

**Fix:** In a catch-up, an empty pass is followed by one sixteen times as large. Any other is followed by what its cost allows, as before,
so passes keep their bound. Seeds 0 to 15 with full input, and 7217, then became current within 10 failures. Of 127 more seeds, all became
current with either input.
This changes nothing for a real node, whose budget of a million rows already let empty passes grow so. With that budget for catch-ups
all 16 seeds became current without the fix, and so did three seeds with failures six times as frequent.

**A second fix:** A view moved only when its inputs could reach the latest time, so it stood still behind one that was always a little late. From the cluster's second version, a view that is built goes as far as its inputs' rounds do.
The first row of the table below had been judged only by whether all views became current. By the stalest view's lag at the end of the faster storm, which has 432 ticks, this is a gain:

| Seed | Ticks behind, before | After |
| --- | --- | --- |
| 0 | 103 | 28 |
| 1, with hot keys | 397 | 397 |
| 2 | 151 | 25 |

**Still open:** If each row costs a whole pass, which is half a second, and failures are three times as frequent, views don't become current. Why seed 1 gains nothing was not found.
A new view still waits until its inputs have reached the latest time, since its other inputs may lack the history for an earlier one. Answers are right, and
the views catch up when the failures stop. It is not the input alone that is too much: with the same steps and input and no failures, five seeds of five became current, as they did with those failures and a light input.

**Tried** before the first fix, with full input and seeds 0 to 3, 9 and 12:

| Change | Outcome |
| --- | --- |
| A view goes as far as its inputs have come, and waits for no round that it does not need | None became current. More rounds compete with the builds, and seed 2 was left unbuilt. |
| A pass that cost nothing is followed by a larger one, in builds too | None became current. Builds quicken too, and the storm with them. |
| The first change's second half, and passes keep their size across failures | One became current. A pass could then outlast the time between failures, and never end. |
| Each pass of a catch-up is as large as all before it | All became current. With failures three times as frequent none did, with or without the first change. |
| A catch-up is one pass | All became current, in that storm too. |

The last two give up the bound on a pass, which is what lets costly work outlast failures, and limits its memory. They succeed only
because the test's rows take no time. Rows that really cost a pass each would make such a pass outlast the time between failures.

**Test:** `crates/dataflow/tests/recomputation/main.rs`, `under_full_input_views_become_current_in_such_a_storm` and the next three.
`under_full_input_views_become_current_in_a_storm_three_times_as_fast` is expected to fail.

**Cost:** While inputs lag, more rounds compete with builds. That was not measured.
