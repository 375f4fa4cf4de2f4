# A TEXT constant was compared as a CITEXT

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** `email = lower('ADA@EXAMPLE.COM')` found 'Ada@Example.com'. A `TEXT` column with the same value did not, and nor does PostgreSQL.

**Cause:** A constant takes the other side's type if it can be converted there and back, so that keys can be looked up. For `CITEXT` that changes what is equal.

**Fix:** From the cluster's second version on, the `CITEXT` side is cast to text. The first try was undone, since an upgrade then gave stored `expires_at` and `CHECK`s another meaning, and rows expired which had been on hold. It is back now that [tables keep their rules](bug-new-an-upgrade-changed-a-tables-rules.md).

**Test:** `test_a_citext_meets_a_text_constant_as_it_does_a_text_column` in `tests/queries/test_expressions.py`.

**Cost:** Such a comparison no longer looks up a `CITEXT` key. Views that have one are rebuilt at the upgrade.
