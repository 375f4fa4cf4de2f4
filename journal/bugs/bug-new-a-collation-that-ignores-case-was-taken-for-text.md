# A column whose collation ignores case was taken for plain text

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** A join on such a column lost a row that it has upstream.

**Cause:** A source did not look at collations. A nondeterministic one changes which texts are equal, and not only their order.

**Fix:** Such a column is only stored, so a query that compares it is refused, and can say what it means with `::text`. `citext` would have been another guess, since these collations may also ignore accents or punctuation.

**Test:** `test_texts_that_the_upstream_compares_without_their_case_are_not_compared_with_it_here` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** An upgrade copies such tables again, and sets aside the views that compare the column.
