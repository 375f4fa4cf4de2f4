# What did reading find that random queries did not?

## The problem

The long run of journal 101 ended with 42 failures, and was not repeated after their fixes. And a generator only finds faults in
what it writes. So we ran it again with new seeds, and meanwhile read `sql` and `gateway` whole. About 230 statements that the reading
made us doubt were sent to both us and PostgreSQL 15. A second, independent reading then did the same.

## The runs

    PYTHONPATH=.:tests target/venv/bin/python -m random_sql 20000..21200 --queries 25 --workers 1 --jobs 6

| Seeds | Build | Queries | Answers | Crashes of a node | Failures |
| --- | --- | --- | --- | --- | --- |
| 20000..21200 | a8ddc82, release | 29,361 | 190,423 | 64 | 5 |
| 22000..22700 | 59f8b64, debug | 17,113 | 111,307 | 36 | 1 |
| 23000..25600 | 54b7ceb, release | 63,672 | 415,277 | 99 | **0** |

The machine was shared throughout. The last run was given a longer range and stopped, so its end is good to a few seeds. Stopping it broke
the connections of five seeds under way, which pass when run whole. Another 314 of its queries met a documented refusal, 212 of them the limit
on a statement's size. The seeds of the four fixes below pass on 54b7ceb.

| Seed | What | Since |
| --- | --- | --- |
| 20973 | **A wrong answer.** `(a IS NULL) = ALL (...)` was true where grouping sets had made that key NULL. We took it for never NULL. | Fixed, 59f8b64 |
| 20330 | DataFusion refused its own plan for a `string_agg` ordered by a constant, as in journal 102. | Fixed, efd17c1 |
| 20447 | An `AND` key inside a longer `AND` "must appear in GROUP BY". | Fixed for one grouping set, efd17c1 |
| 22317 | `now()` moved by months was refused inside an operand of another comparison. | Fixed, 54b7ceb |
| 20122 | An average with 28 digits before the point has no room for 12 after it. | Documented |
| 21184 | The last bit of `date_part`. | Documented |

## What reading found

None of these had come up in 137,000 random queries, as the generator seldom or never writes the like.

| Kind | What | Fixed in |
| --- | --- | --- |
| **A node's crash** | Two ways past the check on a statement's depth overflowed the stack: `AS OF ,` repeated, and long chains inside nested parentheses. | cca3ff4, 7ce549b |
| A thread lost | Naming an output took exponential time in nested casts and subscripts, and so did a long row compared with `ANY`. | cca3ff4 |
| Wrong answers | Binding copies operands, so `abs(random() - 0.5)` drew three numbers and could be negative. | 7e5d747 |
| | `ceil` gave a negative zero that `DISTINCT` counted apart. `greatest` turned a month into 30 days. `make_date` and `to_char` were a year out before Christ. A `RANGE` offset was rounded. | bcd29cc, 9e2015d |
| A partial answer | A cursor that had failed went on, without the failed rows, after `ROLLBACK TO`. | fdc232f |
| Several times in one statement | A long `INSERT` and a `COPY` took `now()` anew for each piece. | bc9748e |
| A stall | One producer on a slow link held all the room for large batches. Another's 8 MB waited until it was cut, at 25 s. With a second lane for slow messages it took 0.4 s. | 9adefcc |
| Memory | Journal 035. | 3f25021 |

For the stall we thought first of cutting off whoever is slow while others wait. Forty producers on one thin link would then all
be cut, again and again. We did not build it.

## What we guessed wrong

That a fault found by a test is in the code that the test is about. A clean random run says that joins, groups and subscriptions are right. It
says nothing of whatever has no one right answer, such as `random()`, or is not a query, such as a cursor. The worst faults here were all of that kind.

## Left open at the time

A query that read no table and called `version()` or `current_user` was answered by DataFusion's rules, so integers wrapped in it.
That has [since been fixed](bugs/bug-040k-integers-wrapped-beside-the-catalog.md).
