# How does CASE skip a subquery that is a join?

## The problem

We promise that `CASE` keeps an expression from being evaluated. But a subquery becomes a join below the expression,
so at f0d07c3 `CASE WHEN b <> 0 THEN (SELECT a / b ...) END` divided by zero. `FILTER`, `HAVING` and `ON CONFLICT`
protected their subqueries no better.

## The options

1. **Errors as values**, which travel with a row until something reads them. This is exact, but every operator and
   both executors would have to carry them. Not built.
2. **Filter the subquery's domain** by the condition. An uncorrelated subquery has no domain, and a filter that is
   pushed down inside the subquery would still meet all rows. Not built.
3. **Make the condition one more outer column**, and make whatever can fail in the subquery NULL unless it holds.
   Decorrelation then does the rest, unchanged.

## The choice

The third, in `sql::bind::guard`. The condition is worked out from the bound expression, so `coalesce`, `AND`, `OR`,
`FILTER` and `ON CONFLICT` need no code of their own. A subquery that nothing can skip is planned as before.

It is not exact. One side of a join's equality is left unguarded, since the join would otherwise pair all rows. A
condition that tests an earlier subquery doubles the tree, so such conditions are dropped once it has 100 operators.
`docs/sql.md` names both.

A filter above the join had the same fault: `FROM t, LATERAL (SELECT max(c / b) ...) WHERE b <> 0`. It is now pushed
into the domain as well.

## What we guessed wrong

The first version gave up where the subquery was inside a *condition* of an outer `CASE` or an operand of `OR`. Our
hand-written cases passed. The random tester found it twice in its first twelve seeds.
