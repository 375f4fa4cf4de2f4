# How is an exact `NUMERIC` held?

**The problem.** A bare `NUMERIC` was `DECIMAL(38, 16)`. Two keys that differed in the 18th place became one, the id 42 was the text
`42.0000000000000000`, and `floor(19.99 * power(10.0, 2))` was 1998, since a power was a float. No better type could be added, because
Arrow's `DataType` stood for SQL's on 854 lines of 104 files, and `CHAR` had needed a side channel through 23.

## First, a type of our own

We thought of giving each new type an Arrow type that nothing else uses, so that arrays would still say what they hold. But a client can
send any Arrow type, and enums have labels. So `repr::SqlType` is what expressions have, several types may share an Arrow type, and a field's
metadata tells them apart. Arrangements know only Arrow's types, so a kernel never asks for its arguments' SQL types: the binder chooses it.

A type that chunks can hold already takes six files, and seven if its bytes don't compare as its values do. `UUID` took more than eight, as it
needed lanes, a hash for resent batches, and a form in dumps.

## The value

| Option | |
| --- | --- |
| 256 bits and a scale | 76 digits hold neither `1e300::float8` nor a quotient of two long numbers. Not built. |
| Bytes that sort | Every port, dump and cast would convert them. `1.0` and `1.00` would still need a second form that is equal. Not built. |
| **PostgreSQL's text** | The ports, dumps and casts to text take it as it is. Up to 16 characters are words in a chunk. Comparisons use a sort key, as intervals use their span. |

A key that a statement names holds the sort key, and the value is stored beside it. Trimming a key's zeros would have been simpler, but
would turn `1.50` into `1.5`. A sum counts and adds its terms by scale, so that it loses a scale with the last term that has it.

## Computed numbers

Quotients, roots, powers, logarithms and variances of decimals are now `NUMERIC`s, with the scales that PostgreSQL 15 chooses. Keeping a quotient
a `DECIMAL` and failing when too few digits were left would have made views fail on ordinary ratios.

At first Flight sent all of these as text, which would have broken every data frame with a ratio in it. It now sends the types that the first edition's
rules give, which it finds by binding the query once more (`bind::for_arrow`). Those rules stay anyway, for stored definitions.

## The cost

Nanoseconds of a node's CPU for each of a million rows, as the median of three runs. Sums were checked. The table has a primary key and a view that
sums `x` over 1,000 skewed groups. These are from the **development profile, on a machine with over three times as much work as cores**, so only
the ratios mean much. Arrows show what came of keeping integers that fit 128 bits out of `BigInt`.

| Key | `x` | Ingest | `sum(x)` | `sum(x * 2)` | `sum(x / 4)` |
| --- | --- | --- | --- | --- | --- |
| `BIGINT` | `DECIMAL(12, 2)` | 340 → 390 | 130 → 120 | 110 → 140 | 3,070 → 1,160 |
| `UUID` | `DECIMAL(12, 2)` | 400 → 460 | 100 → 130 | 130 → 140 | 3,000 → 1,180 |
| `BIGINT` | `NUMERIC` | 970 → 690 | 280 → 190 | 1,220 → 710 | 2,090 → 1,000 |
| `NUMERIC` of 19 digits | `DECIMAL(12, 2)` | 1,200 → 1,040 | 140 → 150 | 160 → 180 | 3,170 → 1,310 |

A logarithm takes about 12 µs. We had guessed that `BigInt` throughout would do, and that its allocations would cost a few hundred nanoseconds.
A quotient of decimals still goes through text three times. A kernel that took them as they are would be the next step.

Against PostgreSQL 15, 36 operations on 2,000 random pairs give the same text. So did 5,709 random queries with the new types give the same answers,
but for one whose frame had a negative offset: PostgreSQL reports that only when it compares rows.
