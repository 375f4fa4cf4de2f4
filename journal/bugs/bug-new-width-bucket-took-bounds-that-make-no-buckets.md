# `width_bucket` took bounds that make no buckets

**Showed as:** `width_bucket(5, 0, 'Infinity'::float8, 4)` gave 1. It also answered for a bound of NaN, and for a count of 2.5.
PostgreSQL refuses them.

**Cause:** The bounds were only checked to rise, and the count to be above zero.

**Fix:** The bounds must be finite, and the count an integer. Two other differences stay, and are [listed](../../docs/differences.md):
a NaN is above the last bucket, as it is above every number, and `right(s, -2147483648)` is empty, since no negation overflows.

**Test:** `crates/sql/tests/sql/answers/functions.txt`, the queries with `'Infinity'`, `'NaN'` and 2.5 in `width_bucket`.

**Cost:** A stored view with such a call is set aside.
