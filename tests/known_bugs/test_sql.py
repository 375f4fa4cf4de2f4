"""A known issue in which a view that the guide allows is refused."""

import psycopg
import pytest
from harness.known import KnownIssue, known_issue

pytestmark = known_issue


@pytest.mark.parametrize("day", ["date_trunc('month', now())::date", "(now() - INTERVAL '1 month')::date"])
def test_a_view_may_compare_a_date_with_the_time_in_months(db, day):
    db.execute("CREATE TABLE t (id INT, d DATE); INSERT INTO t VALUES (1, '2001-01-01'), (2, '2999-01-01')")
    db.execute(f"CREATE MATERIALIZED VIEW uncast AS SELECT id FROM t WHERE d < {day.removesuffix('::date')}")
    assert db.execute("SELECT * FROM uncast").fetchall() == [(1,)]
    try:
        db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE d < {day}")
    except psycopg.errors.FeatureNotSupported as error:
        assert "this use of now()" in str(error)
        raise KnownIssue from error
    assert db.execute("SELECT * FROM v").fetchall() == [(1,)]
