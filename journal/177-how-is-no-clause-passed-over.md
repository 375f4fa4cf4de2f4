# How is no clause passed over?

## The problem

The parser knows the SQL of a dozen systems, and the binder read the fields that it knew and matched the rest with
`..`. So `DELETE FROM t TABLESAMPLE BERNOULLI (0)` was bound as `DELETE FROM t`, and `SET LOCAL` as `SET`. In other places
the parser reads a text differently from PostgreSQL: `x>-1`, `~1 + 1`, `x ISNULL`, `TRIM(LEADING text, characters)`.

## The options

1. **PostgreSQL's own parser**, through `libpg_query`. It has no foreign clauses and no misreadings. But our additions
   would need a fork of its grammar, and the binder a rewrite. Not built.
2. **Take each node apart field by field.** The compiler then reports a field that is neither used nor named as
   ignored, now and after each upgrade of the parser.

## The choice

The second: in the binder for queries and writes, and in `sql::statement::clauses` for definitions and session
commands. It does nothing about misreadings, which only a comparison with PostgreSQL finds. So the random tester now
writes chains of operators with no parentheses, and `answers/clauses.txt` records PostgreSQL's refusals as well as its
answers.

We still accept some things that PostgreSQL refuses, such as `a == 1`, where they have only one possible meaning.

## What we guessed wrong

- That parentheses nest a query's clauses. In PostgreSQL `(SELECT ... LIMIT 3) OFFSET 1` has three rows.
- That `sum(1), avg(1::bigint)` failed inside DataFusion. We had merged two sums with equal terms and different types.
