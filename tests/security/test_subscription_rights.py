"""A subscription needs the rights for every version of a view that it reads, and quotes nothing beyond them."""

import contextlib

import psycopg
import pytest
from harness import deltrie, eventually
from harness.users import connect, run
from psycopg import errors


@pytest.fixture
def ann(cluster, db):
    """Two connections of a user who may read `t` for now, and has a table of her own."""
    run(db, "CREATE TABLE t (secret TEXT); INSERT INTO t VALUES ('1')")
    run(db, "CREATE USER ann PASSWORD 'ann secret'; CREATE SCHEMA own; GRANT CREATE ON SCHEMA own TO ann")
    run(db, "GRANT SELECT ON t TO ann")
    with contextlib.ExitStack() as stack:
        first, second = (stack.enter_context(contextlib.closing(connect(cluster[0], "ann"))) for _ in range(2))
        run(first, "CREATE TABLE own.t (secret TEXT)")
        yield first, second
    run(db, "DROP SCHEMA own CASCADE; DROP USER ann")


def ending(stream, script="SELECT 1"):
    """The error that ends the cursor `c`, which must give the secret away neither before nor in that."""
    with pytest.raises(psycopg.Error) as error:
        run(stream, script)
        for _ in range(15):
            assert "hunter2" not in str(run(stream, "FETCH 100 FROM c"))
    assert "hunter2" not in str(error.value)
    return error.value


def test_a_revoke_ends_a_subscription_to_a_view_that_was_replaced_while_it_ran(db, ann):
    owner, stream = ann
    run(owner, "CREATE MATERIALIZED VIEW own.v AS SELECT secret FROM own.t")
    run(stream, "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE own.v; FETCH 100 FROM c")
    run(owner, "CREATE OR REPLACE MATERIALIZED VIEW own.v AS SELECT secret FROM t")
    run(db, "REVOKE SELECT ON t FROM ann; INSERT INTO t VALUES ('hunter2')")
    assert isinstance(ending(stream), errors.InsufficientPrivilege)


def test_a_view_that_is_replaced_after_a_revoke_does_not_open_its_history(db, ann):
    owner, stream = ann
    run(owner, "CREATE MATERIALIZED VIEW own.v WITH (retain = '1 hour') AS SELECT secret FROM t")
    [(time,)] = run(db, "REVOKE SELECT ON t FROM ann; INSERT INTO t VALUES ('hunter2'); SELECT current_tick()")
    run(owner, "CREATE OR REPLACE MATERIALIZED VIEW own.v WITH (retain = '1 hour') AS SELECT secret FROM own.t")
    error = ending(stream, f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE own.v AFTER {time} WITH (trust_time)")
    assert isinstance(error, errors.InsufficientPrivilege)


def test_a_version_between_two_harmless_ones_quotes_no_hidden_value(db, ann):
    owner, stream = ann
    view = "CREATE OR REPLACE MATERIALIZED VIEW own.v WITH (retain = '1 hour') AS SELECT secret::int FROM "
    [(time,)] = run(owner, f"{view} own.t; SELECT current_tick()")
    run(owner, f"{view} t")
    run(db, "REVOKE SELECT ON t FROM ann; INSERT INTO t VALUES ('hunter2')")
    run(owner, f"{view} own.t")
    ending(stream, f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE own.v AFTER {time} WITH (trust_time)")


def test_a_subscription_to_a_plain_view_quotes_no_hidden_value(db, ann):
    run(db, "REVOKE SELECT ON t FROM ann; INSERT INTO t VALUES ('hunter2')")
    run(db, "CREATE VIEW v AS SELECT secret::int > 0 AS is_set FROM t; GRANT SELECT ON v TO ann")
    assert ending(ann[0], "BEGIN; DECLARE c CURSOR FOR SUBSCRIBE v").sqlstate == "22P02"


@pytest.mark.parametrize("granted", ["v", "over_v"])
def test_a_new_grant_opens_no_version_of_a_view_that_was_replaced_before_it(db, ann, granted):
    view = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT {} AS secret FROM t".format
    run(db, f"{view('secret')}; CREATE VIEW over_v AS SELECT * FROM v; REVOKE SELECT ON t FROM ann")
    [(time,)] = run(db, "SELECT current_tick()")
    run(db, f"INSERT INTO t VALUES ('hunter2'); {view('left(secret, 1)')}; GRANT SELECT ON {granted} TO ann")
    error = ending(ann[0], f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE {granted} AFTER {time} WITH (trust_time)")
    assert isinstance(error, errors.InsufficientPrivilege)

    # She can start from a snapshot, and resume across a replacement that comes after her grant.
    assert sorted(run(ann[1], f"TABLE {granted}")) == [("1",), ("h",)]
    [(time,)] = run(db, "SELECT current_tick()")
    run(db, f"{view('left(secret, 2)')}; GRANT SELECT ON {granted} TO ann")
    run(ann[1], f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE {granted} AFTER {time} WITH (trust_time)")
    eventually(lambda: "'hu'" in str(run(ann[1], "FETCH 100 FROM c")))


def test_a_grant_on_a_view_that_had_been_replaced_holds_in_a_restored_cluster(start_cluster, tmp_path):
    original, copy = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("original", "copy"))
    for n in range(10):
        original.sql(f"CREATE OR REPLACE VIEW v AS SELECT {n} AS n")
    original.sql("CREATE USER ann PASSWORD 'ann secret'; GRANT SELECT ON v TO ann")
    deltrie("backup", tmp_path / "backup", "--at", original.address).check_returncode()
    deltrie("restore", tmp_path / "backup", "--at", copy.address).check_returncode()
    copy.sql("ALTER USER ann PASSWORD 'ann secret'")
    with contextlib.closing(connect(copy, "ann")) as ann:
        assert run(ann, "TABLE v") == [(9,)]


@pytest.mark.parametrize("read", ["own.over_v", "v"], ids=["through her own view", "granted first in one transaction"])
def test_a_new_grant_opens_a_replaced_view_in_no_other_way(db, ann, read):
    view = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT {} AS secret FROM t".format
    run(db, f"{view('secret')}; GRANT SELECT ON v TO ann")
    run(ann[1], "CREATE VIEW own.over_v AS SELECT * FROM v")
    [(time,)] = run(db, "REVOKE SELECT ON t, v FROM ann; SELECT current_tick()")
    run(db, f"INSERT INTO t VALUES ('hunter2'); BEGIN; GRANT SELECT ON v TO ann; {view('left(secret, 1)')}; COMMIT")
    error = ending(ann[0], f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE {read} AFTER {time} WITH (trust_time)")
    assert isinstance(error, errors.InsufficientPrivilege)
    assert sorted(run(ann[1], f"TABLE {read}")) == [("1",), ("h",)]
