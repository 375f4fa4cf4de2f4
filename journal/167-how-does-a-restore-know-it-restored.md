# How does a restore know that it restored?

## The problem

At f0d07c3 a dump was tested on values that we had thought of. A review found others: Parquet's writer refused intervals, far
dates and intervals of mixed signs were printed but could not be parsed, a count of a trillion was spelled out, a row of 70 MB
fitted no batch, and names with two quotes or no name at all broke the statements. Worst, a restore into a table that had been
truncated restored nothing and succeeded, because the cluster remembered its batches. Many more types are to come.

All of this was settled by argument. We did not measure what the checks cost.

## Values

| | |
| --- | --- |
| Mend each parser | Needed anyway, but the next type starts over, and the failure shows only on the day of the restore. |
| Dump only Arrow streams | Exact, but CSV, JSON lines and Parquet are what other programs read. |
| **Read each text back while dumping, and write what differs as a one-value Arrow stream** | Chosen. |

A format's own types are used only for a short list that it is known to keep. Any other type, a future one included, goes as
text and is checked. The cost is that a text dump parses its dates and times once.

Rows are dumped with their counts, through a new `signed_rows()`. A row over 64 MiB is refused when it is written. Sending it
by another path in a restore would have lost the producers' protection against doubling, and `COPY` has that limit too.

## Success

The record of batches says what was once applied, and not what a table holds. So a restore now sums each row's hash times its
count while it sends, reads the table back, and compares. The sum is the same for old dumps, which repeat rows. It costs one more
read of every table. An empty table is loaded under a new producer's name, and files have checksums, since a CSV that is cut at
a line's end is still a CSV.

## Comparing all of a file

[Journal 146](146-how-does-a-load-know-where-it-stopped.md) compared a file's last 512 batches. That could lose rows: a long file
that had changed before those was taken for loaded. The cluster remembers 1,024 batches of any number of producers, so a load now
takes a new producer every 1,000 batches, and a later run sends everything again. Naming each producer after a hash of all
earlier batches would spare the sending but not the reading, and needs a second pass.
