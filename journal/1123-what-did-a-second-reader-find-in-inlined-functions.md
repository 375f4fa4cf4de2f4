# What did a second reader find in inlined functions?

About 400 statements, written as users write functions, were given to Deltrie and to PostgreSQL 18. Each query that agreed was also made a view. The tester of queries had found nothing in these functions. Hands found six wrong answers, and most had one cause: **inlining makes shapes that nobody could write before.**

| Wrong answer | Cause | Mend |
| --- | --- | --- |
| An argument that is a subquery was NULL to the body's own subquery, if the body also had it in a `CASE`. `f(f(x))` in `HAVING` was an internal error. | A subquery's guard came from the one expression that read it. Only `IN` had made one subquery read another. | The rule of `IN` now serves both. The tester's `is_among` has this shape. |
| `ROLLUP (f(x))` left `f(x)` filled in the total. So did a subquery that was written out, which is older than functions. | Each binding gives a new column, so the output was never the key. Without `x` among the keys this was an error, even for `GROUP BY f(x)`. | An expression that is written as a key is gets the key's columns. It is a rule of version 3. |
| A domain over `NUMERIC(6, 2)` did not round. | A function's types lose their digits, as in PostgreSQL, but a domain's count. | It rounds. One with a length is refused, as a cast would cut the text. |
| `nextval()` in a body's query gave all rows one value. | A subquery that does not use the row runs once, but a function runs at each call. | Refused, where there are rows. |
| `f('20240101')` chose `FLOAT8` over `DATE`. | A preferred type won across kinds of types. | It is not unique. |
| A temporary function hid a lasting one. | It was looked up as a table is. | It needs `pg_temp`. |

For keys, we first thought of binding a repeated call once and sharing its subquery. That would be wrong: a subquery has one guard, and two uses in different branches need two. A key has no guard outside itself, so renaming to its columns is safe. The repeat is still bound, since a dump must qualify each place that names the function.
Our first version matched calls only. It left `ROLLUP (f(x) + 1)` wrong, and that led to the older bug.

## Days from today

An infinite `due` now fails a view of `current_date - due`, as it does the query. But the view also failed on `CASE WHEN due = 'infinity' THEN 'never' WHEN current_date - due > 30 ...`, which the query and the last release both answer.
A comparison with the time was solved for every row, whether it was reached or not. It now has a guard, as a subquery has, unless that guard could fail itself.

## What held

Rights, dumps, pg_dump into PostgreSQL and back, a sink above a replaced function, and columns widened or dropped upstream.
The JSON scanner was given 11 million texts, among them all values of up to five of 22 pieces. It accepted 91,283, and `serde_json` read each of those alike.

On a million rows, in a debug build on a busy machine, three runs each:

| Sum of | Query | View's build |
| --- | --- | --- |
| `inc(i)` | 8-12 ms | 57-60 ms |
| The same, written out | 8-9 ms | 50-72 ms |
| A lookup by key, as a quoted body | 489-696 ms | 264-328 ms |
| The subquery, without `LIMIT 1` | 147-229 ms | 324-429 ms |

The likely cause of the third row is the `LIMIT 1` that a quoted body gets, which a key makes needless. That is not mended.
