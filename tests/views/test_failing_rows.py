"""A view's error names a row that causes it, to those who may read the view's tables."""

import re

import psycopg
import pytest

TABLES = """CREATE TABLE depots (id INT PRIMARY KEY, name TEXT, vans INT);
            CREATE TABLE parcels (id BIGINT, depot INT, grams INT)"""


def named_row(node, view, **user):
    with pytest.raises(psycopg.errors.DataError) as raised, node.connect(**user) as db:
        db.execute(f"SELECT * FROM {view}")
    return "".join(re.findall(r"It has \((.*)\)", raised.value.diag.message_detail))


def test_the_row_is_named_by_its_tables_columns_through_joins_groups_and_other_views(cluster):
    node = cluster[0]
    node.sql(TABLES)
    node.sql("""CREATE MATERIALIZED VIEW loads AS SELECT p.id, name, grams / vans AS each FROM parcels p JOIN depots d ON depot = d.id;
                CREATE MATERIALIZED VIEW heaviest AS SELECT max(each) FROM loads;
                CREATE MATERIALIZED VIEW shares AS SELECT depot, 100 / sum(grams) FROM parcels GROUP BY depot""")
    node.sql("INSERT INTO depots VALUES (1, 'North', 2), (2, NULL, 0); INSERT INTO parcels VALUES (7, 1, 0), (8, 2, 30)")
    for view in ["loads", "heaviest"]:
        fields = set(named_row(cluster[1], view).split(", "))
        assert fields == {"parcels.id = 8", "parcels.grams = 30", "depots.name = NULL", "depots.vans = 0"}
    assert named_row(cluster[2], "shares") == "parcels.depot = 1, 0"


def test_among_very_many_one_that_still_fails_is_named_also_after_a_crash(start_cluster):
    cluster = start_cluster()
    node = cluster[0]
    node.sql(f"{TABLES}; CREATE MATERIALIZED VIEW v AS SELECT id, 1 / grams FROM parcels")
    node.sql("INSERT INTO parcels SELECT n, 1, n % 2 FROM generate_series(1, 20000) n")
    for least in [0, 19_000, 19_990]:
        node.sql(f"DELETE FROM parcels WHERE id <= {least}")
        number = int(re.fullmatch(r"parcels.id = (\d+), parcels.grams = 0", named_row(node, "v"))[1])
        assert number > least and number % 2 == 0
        if least == 19_000:
            cluster[2].kill()
            cluster[2].start()
            cluster.wait_settled()
    node.sql("DELETE FROM parcels WHERE grams = 0")
    assert node.sql("SELECT count(*) FROM v") == [(5,)]


def test_a_reader_is_shown_the_row_only_with_a_right_on_every_table(cluster):
    node, ann = cluster[0], {"user": "ann", "password": "a long password"}
    node.sql(f"{TABLES}; CREATE MATERIALIZED VIEW v AS SELECT grams / vans FROM parcels JOIN depots d ON depot = d.id")
    node.sql("INSERT INTO depots VALUES (2, 'South', 0); INSERT INTO parcels VALUES (8, 2, 30)")
    node.sql("CREATE USER ann PASSWORD 'a long password'")
    for relation in ["v", "depots"]:
        node.sql(f"GRANT SELECT ON {relation} TO ann")
        assert named_row(node, "v", **ann) == ""
    node.sql("GRANT SELECT ON parcels TO ann")
    assert "parcels.grams = 30" in named_row(node, "v", **ann)
