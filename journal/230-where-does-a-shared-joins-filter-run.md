# Where does the filter of a shared join's side run?

## The problem

A view that shares a whole arrangement had its own filters applied above the join. With `id % 300 = 0` on a hot key, every
pair was made first, and the view could not be read for over two minutes.

## Options

| | |
| --- | --- |
| Give each such view a filtered copy | It ends the bound of two copies for each key ([024](024-what-should-a-joins-input-keep.md)). |
| Filter only the side that changed | Half the cases: a change of the other side still meets every row. |
| **Filter both sides inside the join** | Chosen. |

A filter directly above a join that reads one side moves into the join as a branch is compiled. Changes are filtered before
they probe. If the probed side has a filter, each key is probed once, its rows are filtered, and only those left are paired.
So a change still reads all the rows of its key, once for each few thousand changes, which a filtered copy would not.

A row on which the filter raises an error is kept, and only then is the filter run again on the pairs. So such a row is still
an error only while it has a partner, and other rows are filtered once. The decision must not depend on batch sizes or on
the clock, or a retraction could miss the error row of its insertion. So it is always made, and slow filters are sliced.

The tests count work: 20,000 rows on each side of one key take under a hundredth of their 400 million pairs.
