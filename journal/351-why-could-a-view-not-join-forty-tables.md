# Why could a view not join forty tables?

A definition may take a million steps of planning, because writers wait while every node plans it. At c356bd0 a chain of 40 tables
passed that, though the manual allows 64.

For each join that it chose, the planner weighed every pair of inputs against every predicate, which grows as the fourth power of
the tables. Lowering then searched all of a join's columns for each of them, and built their schema once for each.

A higher limit would have let any definition hold writers up for longer, so we did not try it. The planner now sorts the predicates
into the edges of the join graph, and weighs only those. The costs and the order of ties are the same. Lowering uses a map, and one schema for each flow.

At e80c930 a view of 64 empty tables and 384 columns is created in 0.66 s, or 0.78 s with left joins, by a debug build on a busy machine.
The changes were measured only together.
