# In what order are tables joined?

## The problem

A view keeps both inputs of each join, so the order decides its memory for as long as it lives. Every node plans the view
for itself from its text, and must get the same plan, also after a restart. Views are often created on empty tables.
So the order can't depend on statistics. People write tables in any order: taken literally, TPC-H's q2, q8 and q9 start
with the cross product of `part` and `supplier`.

## The options

1. **The statement's order**, except that the first pair that has an equality always goes next (9a272a9).
2. **By declared keys.** A join on one side's whole key has about as many rows as its other side. A table that another
   refers to is taken to be an eighth of its size, and a filter to keep a quarter. The smallest such join goes first.

Megabytes stored for each view, at scale factor 0.2, in one run of each:

    python -m benchmarks.tpch --scale 0.2 --rounds 0 --each q2 q3 q5 q7 q8 q9 q10 q11 q21

| Order | q2 | q3 | q5 | q7 | q8 | q9 | q10 | q11 | q21 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As written | 5 | 5 | 12 | 15 | 13 | 19 | 18 | 3 | 86 | 176 |
| By keys | 6 | 5 | 12 | 6 | 15 | 19 | 23 | 2 | 76 | 164 |

These were development builds on a busy machine, so their rates say nothing.

## The choice

By keys, narrowly. It is 7% smaller in all, much better for q7, and worse for q2, q8 and q10. Its real merit is that it
depends less on how a query is written, which this measurement does not show.

## Wrong guesses

We expected keys to matter far more. TPC-H lists its tables in a good order, and the arrangement of `lineitem` is needed
in any. What matters is to avoid the cross product, which both options do.

Semijoins are not ordered at all: they follow the inner joins. So q18 joins all orders with their customers and items
before it keeps the few that are large, and stores 185 MB at scale factor 1.
