# How are JSON and arrays held?

## The problem

Real schemas are full of `jsonb` and `text[]` columns, and each must work as a key, in views, and through five ways in and out. Chunks hold
words and byte strings. Arrow's lists were known only to one-off queries, as the result of `array_agg`.

## The options

These were weighed by reading what each would touch. Only the last was built.

| | What it would take |
| --- | --- |
| Arrow's lists, encoded into bytes by `trace` | A lane for lists. Every count of a column's bytes, in sorting, pacing and sending, would have to know them. Arrow's comparisons refuse nested types, so each use of them would need a second path. `array_agg` would need a new reducer. |
| A binary form of our own, like PostgreSQL's `jsonb` | A key is found without a scan. But every way out must print it, Flight and dumps need a second form, and the form is ours to keep for ever. |
| **The text that PostgreSQL prints**, as `NUMERIC` already is | Nothing in `trace`, `store`, backups or the exchange. Reading a part scans the text before it. |

## The choice

The text. One value has one text, so most functions never know what type an array's items are, and a body is a few lines over strings.

- **Order** needs a *sort key* for each type (`kernel::printed`). Equality needs it only where equal values differ: `1.0` and `1.00`, also inside a
  `JSONB`. An `INTEGER[]` is compared, joined and looked up as it is stored.
- **`array_agg`, `json_agg` and the rest are `string_agg`** of their items' texts, so they needed no new operator, and inherit its 16 MiB.
  With `DISTINCT` the distinct texts are joined, and the finished array is sorted.
- **Every `jsonb_` builder is its `json_` twin, read back.** That is one path for both, at the price of a second pass.
- **Functions that return rows** give an Arrow list for each row, which one new operator unnests. It is linear, so a view stores nothing for it.
  In an inner `LATERAL` join it is put straight on the outer rows. A `LEFT JOIN` takes the general way for subqueries, which arranges the arrays.
- **Flight's encoder** turns arrays into lists at the last moment, so subscriptions and scans only ever see text.

## What it costs

CPU time for each row in nanoseconds, of one node with one worker and of one PostgreSQL 15 backend, over 300,000 rows of 314 bytes: a document of seven
keys with nested parts, and an array of up to 15 integers. The keys of groups were skewed. Each figure is the median of three runs, taken in turn on a
machine with four times as many busy threads as cores, and single runs were up to 45% slower. All answers were equal.

| | Here | PostgreSQL |
| --- | --- | --- |
| `COPY` | 4,400 | 5,570 |
| `length(j::text)` | 67 | 2,000 |
| Group by the second key's `->>` | 300 | 300 |
| Group by the last key's | 630 | 430 |
| `#>>` of three steps, as a number | 800 | 430 |
| `j @> '{"kind": "k2", "ok": true}'` | 1,870 | 270 |
| `jsonb_array_elements` | 2,000 | 1,470 |
| `jsonb_set` | 2,370 | 3,030 |
| `count(DISTINCT j)` | 2,430 | 3,800 |
| `jsonb_build_object` | 1,430 | 2,670 |
| `5 = ANY (a)` | 470 | 300 |
| `a @> '{5}'` | 1,030 | 400 |
| `a[3]` | 300 | 230 |
| Group by `unnest(a)` | 630 | 2,030 |
| `array_agg(id ORDER BY id)` | 1,830 | 670 |

So the text costs what was expected: a part is up to twice as dear to reach, and printing is free. The worst gaps were not the text's. `@>` built both documents
in full, and now walks their sorted keys side by side, and reads only arrays and numbers. `@>` of arrays hashed every item, and now compares all pairs if
one array is short. An array without quotes is split at its commas. The table is from before those three changes, whose gain has not been measured.

## The table of functions

An entry has a name, typed parameters, a result, what it does with NULL, whether it can fail, a version and a sentence. The binder, the planner's
reasoning about NULLs and errors, the names of arrangements and `docs/functions.md` all come from it. A test reads that page and calls each line
on 40 sets of random arguments here and in PostgreSQL, so a new function is tested by being listed.

## What was guessed wrong

- That a list could be folded into a literal. A plan's fingerprint prints NULL and the empty text alike inside one, so such calls are never folded.
- That an empty array in a binary `COPY` has a type. It has no items to tell it by, so those arrays are read as text.
- That `'a' || j` is harmless to overload. With a `JSON` on the right it matched `array || item`, and read `'a'` as an array.
- A whole row that an outer join has padded is NULL in PostgreSQL, and not an object of nulls. There is no type of rows here, so a column that
  can't be NULL is the witness, and a row without one is refused.
