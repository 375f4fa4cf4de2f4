# Each item of a document carried the whole document

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** One order of 1,000 lines, in 57 KB, failed every read of a view that flattens orders: "a row of the view is too large".

**Cause:** `doc ->> 'customer'` was computed after the unnest, so the row held a copy of the document for each line.

**Fix:** From the second version, `logical_plan::hoist` computes such fields first. It moves only what can't fail, since a row with no items must cause no error.

**Test:** `test_a_view_flattens_a_large_document_as_its_query_does` in `tests/queries/test_expressions.py`.

**Cost:** An upgrade rebuilds such views. The operators of `JSON`, unlike those of `JSONB`, can fail, so such a document is still copied for each item. So is one that a query uses whole.

We expected this to mend `LEFT JOIN LATERAL` too. But there, and in `orders, f(doc) JOIN t`, the items are joined back to their row by the document, so each needs it. That is [another bug](bug-new-a-subquerys-items-were-joined-back-by-their-document.md).
