# A subquery's `setval` ran after an `OR` was decided

**Found by:** a model that read the fixes of sequences.

**Showed as:** `SELECT EXISTS (SELECT FROM t) OR (SELECT setval('s', 50)) > 0` set the sequence though `t` had rows.

**Cause:** A subquery's guard may hold for more rows than reach it. For `AND` and `OR` it left out other subqueries, and spared uncorrelated ones.

**Fix:** A subquery that sets a sequence gets the exact guard. Beside a volatile condition there is none, and it is refused. Of 36 forms run beside PostgreSQL, the rest agree or are refused.

**Test:** `test_a_subquery_sets_a_sequence_only_if_an_earlier_operand_leaves_the_answer_open` in `tests/schemas/test_sequence_calls.py`.

**Cost:** That refusal.

**A failed try:** Another `setval` at first counted as volatile, which refused the usual `coalesce((SELECT setval(...)), setval(...))`.
