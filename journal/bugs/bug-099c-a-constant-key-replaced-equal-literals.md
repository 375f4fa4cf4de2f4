# A constant key took the place of every equal literal

**Showed as:** `SELECT 'month', extract(month FROM max(day)) ... GROUP BY 1` failed. Under `ROLLUP`, equal literals
became NULL.

**Cause:** A key's column replaced each expression that equalled the key, at any depth.

**Fix:** Literals are left alone. Among several sets, only an output or a sort key that is the constant itself becomes
its column.

**Test:** `crates/sql/tests/sql/answers/binding.txt`, the queries with `'month'` and `ROLLUP`.

**Cost:** Among several sets, a constant key that equals two outputs is refused.
