# What does a UUID key cost?

The aim is at most 1.2 times a `BIGINT` key. [It was missed](581-what-must-an-upsert-touch.md#uuid-keys) in a narrow table, and still is. Nothing in the engine was changed for this entry.

## Measured

`python -m benchmarks.keys --nodes 2 --numbers N` writes two million keys three times, in random orders, under a view of sums that DuckDB checks. Two nodes of one worker had four cores of an overloaded machine.
The figures are CPU µs an upsert, in six turns.

| Other columns | Counted `BIGINT` | Random `BIGINT` | Random `UUID` | Of medians, over counted | Over random |
| --- | --- | --- | --- | --- | --- |
| 3 | 0.54, 0.46, 0.58, 0.54, 0.52, 0.33 | 0.62, 0.44, 0.61, 0.66, 0.72, 0.47 | 0.84, 0.85, 0.82, 0.89, 0.73, 0.99 | 1.59 | 1.37 |
| 7 | 0.42, 0.67, 0.66, 0.68, 0.68, 0.43 | 0.75, 0.79, 0.62, 0.89, 0.82, 0.79 | 0.91, 1.08, 0.65, 1.11, 1.00, 0.94 | 1.46 | 1.23 |
| 15 | 0.87, 0.94, 0.51, 1.05, 0.92, 0.90 | 1.02, 1.04, 0.78, 0.99, 0.91, 1.07 | 1.27, 0.93, 1.39, 1.16, 1.02, 1.38 | 1.34 | 1.21 |

## Where it goes

With three columns, a profile had 23,500 samples for `UUID`s and 16,400 for random `BIGINT`s.

| Of the 7,100 more | |
| --- | --- |
| Searching chunks for a key. Half of `Finder::search` is at one instruction, where a key's word is read. | 2,300 |
| Unpacking a second lane | 750 |
| Fresh pages for larger batches | 600 |
| Comparing the keys that were found. The hash of one word is its own proof, and that of two is not. | 450 |
| Spread thinly | 3,000 |

We expected a slow path for keys of two words, which a special case would mend. It seems rather to be bytes. Such a row has 28 on the wire and not 20, which is 1.4 times, and random words don't pack.
With the search as cheap as for one word, the ratio would still be about 1.3. A lane of each key's hash would spare the search its second word, but would make the stored row larger, and needs a new format. It was not built.
