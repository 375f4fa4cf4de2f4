# What do 100,000 random queries find?

## The problem

Only 12,500 random queries had been compared with PostgreSQL since JSON, arrays and windows came, of an aim of 100,000. And 89 of the 189 listed functions were never generated.

## What the tester waited for

We guessed ticks, so that more clusters at once would do. It was the nodes' CPU. Each of three nodes plans every view, each tick visits them all, and each `ALTER` builds them again.
Six such clusters on an overloaded machine did not finish twelve seeds in ten minutes: five were ended by SQLSTATE 40001, 40003 or 57P03 in an `ALTER`.

| CPU s a query, of two to ten seeds each | Plain | With `--alter` |
| --- | --- | --- |
| Three nodes of one worker, 50 queries a seed | 0.22 | 0.81 |
| One node of two workers, 25 queries | 0.11 | |
| The same, 12 queries | 0.09 | 0.18 |
| The same, 6 queries | | 0.26 |

So the long run used one node, whose two workers still exchange rows. It says little of the network or of failures, which the tests' own seeds have.

## What was added

`library.py` calls every listed function but those whose result differs from call to call, with casts to `JSON`, `CITEXT` and `CIDR`. Whole rows and the functions of [711](711-what-keeps-real-views-out.md) came later, and only the last two runs have them.
Sequences, domains and `hstore` are still only in tests of their own.

## The runs

They took 52 minutes on about four cores, against PostgreSQL 15. The first two used a release build from before journal 711's changes, and the others development builds with them.

| `python -m random_sql` | Queries | Answers compared | Tables altered | Differences |
| --- | --- | --- | --- | --- |
| `200000..204280 --queries 15 --nodes 1` | 62,172 | 403,383 | | 0 |
| `300000..301820 --queries 12 --nodes 1 --alter` | 20,186 | 130,014 | 5,483 | 0 |
| `400000..401300 --queries 15 --nodes 1` | 18,871 | 123,204 | | 0 |
| `500000..500020 --queries 12 --alter` | 222 | 1,350 | 54 | 0 |

Of the answers, 57% had rows. Another 471 queries met a documented refusal, 280 of them as too complex. Two seeds did not finish, and their queries, 27 at most, are in those counts:

- In 203085, a one-off query joined 10,000 rows to themselves twice, and gave no answer in 100 s. The generator means to avoid that, and a `WITH` got past its check. PostgreSQL was not asked at that step, as a count was negative.
- In 500010, a transaction of six `ALTER`s got SQLSTATE 40001, at a load average of about 250. We put that down to its limit of 20 s, and did not prove it.

## What it missed

It found nothing, while one real schema showed [a wrong answer](bugs/bug-new-a-whole-row-of-a-subquery-was-null.md) within minutes. The generator had no whole rows. More kinds of query are worth more than more seeds.
