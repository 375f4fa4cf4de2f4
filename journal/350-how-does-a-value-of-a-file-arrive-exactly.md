# How does a value of a file arrive exactly?

## The problem

At c356bd0 a load read CSV as `COPY` does, and converted Parquet and Arrow as `INSERT` does. One data frame so gave different
rows by each way. From Parquet, 0.4 became the integer 0, 1234567890123457.0 kept 15 digits, and midnight of 1 March in Berlin
became 29 February. Two inch marks in a CSV file made one row of three. A file was known by the spelling of its first row, so
one that pandas had corrected was loaded twice, and a partition that equalled another was passed over.

## The options

**Values.** A typed value now means what its shortest text means, and text is refused if a cast would round it. That is one rule
for all ways in, in `sql::check::exact`. Where a cast is known to be exact, as from a whole float below 2^53 to an integer, no text is made.
`DoPut`'s rule would not do: it parses no text.

**CSV.** `COPY`'s reader must keep PostgreSQL's rule that a quote opens anywhere in a field. The `csv` crate forgives an open
quote, and doesn't say which fields were quoted, which is what tells NULL from empty text. So the load has a splitter of its own.

**Knowing a file again.** A hash of the whole file changes with every correction, and its path changes when it is moved. A file is
now known by its name and its first row as the table will hold it, with its partition's values. A correction can still change that
row, so a load that stops leaves a mark, and another first row under that name is refused until it has been finished.

**Dumps.** An old statement could be rewritten to spell out its defaults, but that needs a rewriter for each default, in views too.
A dump records each relation's edition instead, and a restore runs `EDITION 1 CREATE ...`.

## What it costs

Seconds of user CPU time in `deltrie load`, for 2 million rows of seven columns, in three runs on a busy machine. The table's count and
sums were the same from each file.

| File | c356bd0 | e80c930 |
| --- | --- | --- |
| CSV, 175 MB | 1.72 to 1.80 | 1.33 to 1.58 |
| Parquet, 50 MB | 0.12 to 0.18 | 0.11 to 0.20 |
| Parquet, with floats for a `DECIMAL` and an `INTEGER` | 0.72 to 1.00 | 0.48 to 0.54 |
| JSON lines, 287 MB | 2.02 to 2.81 | 2.04 to 2.79 |

## What failed

- A Parquet group that held 37 rows and said 36 everywhere was refused, but only after 36 were in. The library cuts its batches at
  the stated count. A group's last batch now waits until the reader has ended.
- Of 247 respellings of five small files, one was misread in silence: a line of spaces in a file of one text column. It may well be
  a value, so it is loaded, with a remark.
