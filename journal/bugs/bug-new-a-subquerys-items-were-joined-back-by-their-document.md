# A subquery's items were joined back by their document

**Found by:** a model that tested [the fix for flattened documents](bug-new-each-item-carried-its-document.md) with other joins.

**Showed as:** One order of 1,000 lines failed a view with "a row of the view is too large", if it had `LEFT JOIN f(doc)` or `orders, f(doc) JOIN t`. So did any subquery over the lines, such as their sum. a4d8d79 fails too.

**Cause:** A subquery is evaluated for each distinct value of the columns that it refers to, and is grouped and joined back by them. So each line carried its document.

**Fix:** From the second version, a view's subquery that unnests knows a JSON value, an array or a text that it splits by its SHA-256 (`logical_plan::domain`). Rows that need the document after they have been grouped are joined to it again. We first meant to plan the two joins specially, which would have left the other subqueries as they were.

**Test:** `test_a_view_flattens_a_large_document_as_its_query_does` and the test after it, in `tests/queries/test_expressions.py`.

**Cost:** An upgrade rebuilds such views, and each document is hashed a few times. A document that the subquery itself uses for each item, in an expression that can fail or takes it whole, is still copied for each.
