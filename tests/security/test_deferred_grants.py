"""A transaction's changes of rights stay with what they named, whatever others commit before it."""

import contextlib

import pytest
from psycopg import errors

SWAP = "ALTER TABLE shown RENAME TO former; ALTER TABLE secret RENAME TO shown"


@pytest.fixture
def node(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE USER ann PASSWORD 'p'; CREATE TABLE shown (n INT); CREATE TABLE secret (n INT)")
    return node


def can_read(node, table):
    with node.connect(user="ann", password="p") as ann, contextlib.suppress(errors.InsufficientPrivilege):
        ann.execute(f"SELECT * FROM {table}")
        return True
    return False


@pytest.mark.parametrize(
    ("before", "statement"),
    [
        ("SELECT 1", "GRANT SELECT ON shown TO ann"),
        ("GRANT SELECT ON shown TO ann", "REVOKE SELECT ON shown FROM ann"),
    ],
)
def test_a_change_of_rights_fails_if_its_name_has_gone_to_another_table(node, before, statement):
    node.sql(before)
    with node.connect(autocommit=False) as db:
        db.execute(statement)
        node.sql(SWAP)
        with pytest.raises(errors.SerializationFailure):
            db.commit()
    assert not can_read(node, "shown")


def test_a_grant_on_all_tables_covers_those_that_its_statement_saw(node):
    with node.connect(autocommit=False) as db:
        db.execute("CREATE TABLE own (n INT); INSERT INTO own VALUES (1)")
        db.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann")
        node.sql("CREATE TABLE pay (n INT); ALTER TABLE shown ADD COLUMN m INT; DROP TABLE secret")
        db.commit()
    assert [can_read(node, table) for table in ["own", "shown", "pay"]] == [True, True, False]


@pytest.mark.parametrize("change", ["GRANT SELECT ON t TO ann", "GRANT WRITE TO ann", "ALTER USER ann PASSWORD 'third'"])
def test_a_grant_does_not_fall_on_a_new_user_of_the_same_name(start_cluster, change):
    node = start_cluster()[0]
    node.sql("CREATE TABLE t (n INT); CREATE USER ann PASSWORD 'first'")
    with node.connect() as granter:
        granter.execute(f"BEGIN; {change}")
        node.sql("DROP USER ann; CREATE USER ann PASSWORD 'first'")
        with pytest.raises(errors.SerializationFailure):
            granter.execute("COMMIT")
    assert node.sql("SELECT has_table_privilege('ann', 't', 'select')") == [(False,)]


def test_a_grant_commits_though_its_user_got_a_new_password_since_the_snapshot(start_cluster):
    node = start_cluster()[0]
    node.sql("CREATE TABLE t (n INT); CREATE USER ann PASSWORD 'first'")
    with node.connect() as granter:
        granter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
        node.sql("ALTER USER ann PASSWORD 'second'")
        granter.execute("GRANT SELECT ON t TO ann; SELECT * FROM t; COMMIT")
    assert node.sql("SELECT has_table_privilege('ann', 't', 'select')") == [(True,)]
