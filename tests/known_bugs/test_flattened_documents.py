"""Open bugs in views that flatten documents."""

import json

import psycopg
import pytest
from harness.known import KnownIssue, certain_known_issue

LINES = "jsonb_array_elements(doc -> 'lines') AS line"


@certain_known_issue
@pytest.mark.parametrize("rest", [f" LEFT JOIN {LINES} ON true", f", {LINES} JOIN skus ON sku = line ->> 'sku'"])
def test_a_view_flattens_a_large_document_in_any_lateral_join(db, rest):
    lines = [{"sku": f"SKU-{n}", "quantity": n, "grams": 1000 + n} for n in range(1000)]
    db.execute("CREATE TABLE orders (id INT PRIMARY KEY, doc JSONB)")
    db.execute("CREATE TABLE skus AS SELECT 'SKU-' || n AS sku FROM generate_series(0, 999) n")
    db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT line ->> 'sku' AS sku FROM orders{rest}")
    db.execute("INSERT INTO orders VALUES (1, %s)", [json.dumps({"lines": lines})])
    try:
        found = db.execute("SELECT sku FROM v").fetchall()
    except psycopg.DataError as error:
        if "a row of the view is too large" in str(error):
            raise KnownIssue(str(error)) from error
        raise
    assert sorted(found) == sorted((line["sku"],) for line in lines)
