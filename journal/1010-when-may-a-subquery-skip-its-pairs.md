# When may a subquery skip its pairs?

[Journal 1000](1000-how-does-a-row-find-the-last-before-it.md) plans `LATERAL (... LIMIT 1)` and a correlated `min` or `max` without pairs. Released views have those forms, so they must answer as before.
We ran the same queries on builds from before and after, and on PostgreSQL. With 25 types as the inequality no row differed. Two other things did.

## Errors

With pairs, the inequality was evaluated only where the keys matched. Without them, each side of it is computed for all rows of that side. So `p.at <= 70 / s.n` failed on a sale whose item had no price, and `p.at + 1 <= s.at` on a
price that nobody bought at. The random tester could not see that, as it draws only bare columns for the inequality.

| | |
| --- | --- |
| Keep the pairs wherever either side could fail | All arithmetic could, so `p.at <= s.at - INTERVAL '1 hour'` would lose the gain. Not built. |
| **The outer side: first keep only the rows whose key the subquery has** | One more semijoin, and only where that side could fail. Its rows lose their signs, so that a negative one hides no other of its key. |
| The same for the inner side | The test for NULL sinks below the semijoin, and fails there. One-off queries, which had that semijoin already, showed it. |
| **The inner side: keep the pairs** | As `EXISTS` with an inequality does. The amount can be moved to the other side, or the query can say `ASOF`. |

## Negative counts

A group whose count is not positive has no row. So `max` of one row and one retraction of another is NULL, correlated or not. The nearest row alone knows nothing of that sum, and gave a value. A running count would tell, but windows pass
over negative rows. So an extreme skips its pairs only if it reads nothing but tables with a primary key. `ORDER BY ... LIMIT 1` never went by the sum, and keeps the gain for any relation.

## What else was tried

- `asof` or `global` before `JOIN` was always taken for the join's word. `ON flag = asof LEFT JOIN ...` then read a column `global`. It is now a name after anything that can't end an expression.
- A recursive `UNION` still told `9` from `$9.00`. Some forty other ways to compare a stored type were refused.
- Pages, ranges and many-row `ON CONFLICT` gave no wrong row: for those types as keys and indexes, within transactions, and for 2,921 reads beside upserts and 76 `ALTER`s while two nodes of three were killed in turn.
  Nor did a table of 1.2 million rows that was partly on disk, through three kills.

## What is left

In a zone, `current_date - due > days` is turned round into `current_date > due + days`. That sum fails beyond the range of dates, where the query itself does not. The error is loud, and ends when the row goes.
The other way round, a view answers for an infinite `due`, for which its query has an error.

Both are mended since. The sum is made as a decimal, and held to the years 1 to 9999, between which any clock is. The date is checked to be finite when it is bound, by a rule of the third version, so a released view is rebuilt with it.
A view of `now() - sent` still answers for an infinite timestamp. That is PostgreSQL 17's answer, and it is the query that lacks infinite intervals.

`BETWEEN SYMMETRIC` had a like flaw: in a released view, `BETWEEN symmetric - 1` named a column, and now began with the keyword. A sign after that word is now left to the binder. If a column has the name, a saved definition means the column,
and a new one is refused.

We also looked at `ON CONFLICT`, which checks only the row that it writes, where PostgreSQL checks the proposed one too. No row is stored that breaks a constraint, and released programs may count on it, so it stays, and the manual says so.
