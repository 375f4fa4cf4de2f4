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
