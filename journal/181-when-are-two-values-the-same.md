# When are two values the same, and can each be read back?

**The problem.** A table with an `INTERVAL` primary key held both `'1 day'` and `'24 hours'`. A transaction saw `0` and
`-0` as two keys. `-1 mons +3 days` was printed, but could not be read. `INTERVAL '0.25 months'` and `'1:02.5'` were
read as other values than PostgreSQL's, and `6.62607015e-34` lost four digits on its way to a float.

**Equal keys.** Storage compares bytes. For an interval we could:

1. Store one form of each length. But `'1 month'` and `'30 days'` move a date differently, so this changes the value.
2. Key by a hidden column that holds the length. Every reader of a table's layout would have to know of it.
3. Refuse an interval in a primary key, which few schemas have.

We chose 3. Other keys are not unique, and comparisons already go by length. Floats do have one form, and every write
now gets it in one place, `kernel::storable`. That also refuses what PostgreSQL's formats can't carry: a fraction of a
microsecond, and the last 30 years at the low end of a date's or a timestamp's integer.

**Reading text.** We had wrapped Arrow's parsers, and rewrote text until they took it. Each fault was in a rewrite, or
in a rule of Arrow's that differs from PostgreSQL's. Two small parsers of our own replace them, and
`tests/queries/test_types.py` compares 2,200 random spellings with PostgreSQL, refusals included. They read every year that
can be printed.

**Long numbers.** A literal was rounded to 38 places before anything knew that a float was wanted. Now it is exact, or
stays text until its context decides. Refusing all such numbers would have been simpler, but `x < 1e100` is common.

**Frames.** DataFusion adds a `RANGE` offset to the key in the key's type: a date drops the hours, and an overflow takes
in the NULLs. Writing our own frames would have meant our own window operator. We widen the key instead.
We first took a `RANGE` that ends before it starts for empty. The random tester showed that NULL keys still see each
other there, so it is refused.

**What we guessed wrong.** The random tester had no interval columns, no parameters and no frames, and gave `nullif` and
`IN` only operands of one type. We had taken its clean runs to cover them. It has all of these now.
