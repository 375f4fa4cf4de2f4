# `width_bucket` compared quoted bounds as text

**Showed as:** `width_bucket(5, '10', '2', 4)` gave 0, where PostgreSQL gives 3. Bounds of `'2'` and `'10'` were refused, and a count of `'4'`
ended in an internal error.

**Cause:** The bounds were checked to rise before they had their type. The count never got one.

**Fix:** They get their types first. So falling bounds are refused, quoted or not.

**Test:** `crates/sql/tests/sql/answers/functions.txt`, the two queries with `'10'` in `width_bucket`.

**Cost:** A stored view with falling quoted bounds is set aside.
