"""A view that compares `current_date - due` solves for a day, and must still do what its query does at the ends of the calendar."""

import psycopg
import pytest

ZONES = ["UTC", "America/New_York"]
DIFFERENCES = ["current_date - due", "due - current_date", "current_date + 4000000 - due"]


@pytest.mark.parametrize("zone", ZONES)
def test_any_number_of_days_can_be_allowed(db, zone):
    db.execute(f"SET TIME ZONE '{zone}'")
    db.execute("""CREATE TABLE bills (due DATE, days INT);
        INSERT INTO bills SELECT * FROM unnest('{2020-01-01, 0001-01-01, 9000-01-01, NULL}'::date[]) AS due,
            unnest('{2147483647, -2147483647, 4000000, 6000000, 30, -30, NULL}'::int[]) AS days""")
    for number, test in enumerate(f"{difference} {sign} days" for difference in DIFFERENCES for sign in (">", "<=")):
        query = f"SELECT due::text, days FROM bills WHERE {test}"
        db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        expected = sorted(db.execute(query))
        assert 0 < len(expected) < 18 and sorted(db.execute(f"TABLE v{number}")) == expected, test


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize(("kind", "least"), [("SMALLINT", -(2**15)), ("INT", -(2**31)), ("BIGINT", -(2**63))])
def test_days_can_be_allowed_in_any_integer_down_to_its_least(db, zone, kind, least):
    db.execute(f"SET TIME ZONE '{zone}'")
    db.execute(f"""CREATE TABLE bills (due DATE, days {kind});
        INSERT INTO bills SELECT * FROM unnest('{{2020-01-01, 9000-01-01}}'::date[]) AS due,
            unnest('{{{least}, {-least - 1}, 30, NULL}}'::{kind}[]) AS days""")
    for number, test in enumerate(f"{difference} {sign} days" for difference in DIFFERENCES[:2] for sign in (">=", "<")):
        query = f"SELECT due::text, days FROM bills WHERE {test}"
        db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        assert sorted(db.execute(f"TABLE v{number}")) == sorted(db.execute(query)) != [], test


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize("kind", ["TIMESTAMPTZ", "TIMESTAMP", "DATE"])
@pytest.mark.parametrize("test", ["now() - sent > '1 day'", "sent - now() < '1 hour'"])
def test_an_infinite_timestamp_fails_the_view_as_it_does_the_query_unless_it_is_kept_away(db, zone, kind, test):
    db.execute(f"SET TIME ZONE '{zone}'")
    db.execute(f"CREATE TABLE mail (sent {kind}); INSERT INTO mail VALUES ('2020-01-01'), ('2199-01-01'), (NULL)")
    query = f"SELECT sent::date::text FROM mail WHERE {test}"
    guarded = f"SELECT sent::date::text FROM mail WHERE CASE WHEN isfinite(sent) THEN {test} END"
    db.execute(f"CREATE MATERIALIZED VIEW old AS {query}; CREATE MATERIALIZED VIEW guarded AS {guarded}")
    for infinity in ("infinity", "-infinity"):
        db.execute(f"INSERT INTO mail VALUES ('{infinity}')")
        for statement in (query, "TABLE old"):
            with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
                db.execute(statement)
        assert db.execute("TABLE guarded").fetchall() == [("2020-01-01",)]
        db.execute("DELETE FROM mail WHERE NOT isfinite(sent)")
        assert db.execute("TABLE old").fetchall() == [("2020-01-01",)]


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize("difference", DIFFERENCES)
def test_an_infinite_date_fails_the_view_as_it_does_the_query_until_it_goes(db, zone, difference):
    db.execute(f"SET TIME ZONE '{zone}'")
    db.execute("CREATE TABLE bills (due DATE); INSERT INTO bills VALUES ('2020-01-01'), ('2999-01-01')")
    query = f"SELECT due::text FROM bills WHERE {difference} > 30"
    db.execute(f"CREATE MATERIALIZED VIEW late AS {query}; INSERT INTO bills VALUES ('infinity')")
    for statement in (query, "TABLE late"):
        with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
            db.execute(statement)
    db.execute("DELETE FROM bills WHERE due = 'infinity'")
    assert sorted(db.execute("TABLE late")) == sorted(db.execute(query)) != []


@pytest.mark.parametrize("zone", ZONES)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM bills WHERE NOT isfinite(due) OR current_date - due > 30",
        "SELECT id, CASE WHEN due = 'infinity' THEN 'never' WHEN current_date - due > 30 THEN 'late' ELSE 'open' END FROM bills",
        "SELECT count(*) FILTER (WHERE CASE WHEN isfinite(due) THEN due - current_date < 0 END) FROM bills",
        "SELECT id, CASE WHEN parts <> 0 THEN now() > DATE '2020-01-01' + 6 / parts END FROM bills",
    ],
)
def test_a_row_that_does_not_reach_a_comparison_with_the_time_does_not_fail_in_it(db, zone, query):
    db.execute(f"SET TIME ZONE '{zone}'")
    db.execute("""CREATE TABLE bills (id INT, due DATE, parts INT);
        INSERT INTO bills VALUES (1, '2020-01-01', 1), (2, '2999-01-01', 2), (3, 'infinity', 0), (4, NULL, NULL)""")
    db.execute(f"CREATE MATERIALIZED VIEW late AS {query}")
    for change in ("SELECT 1", "UPDATE bills SET due = 'infinity', parts = 0 WHERE id = 1", "DELETE FROM bills WHERE id = 3"):
        db.execute(change)
        assert sorted(db.execute("TABLE late")) == sorted(db.execute(query)) != []
