"""Another build is trusted only once an operator has named it: in a cluster, with saved views, and by subscribers."""

import re

import pytest
from harness import BINARY, Subscriber, builds, deltrie, eventually, expect_status
from harness.sinks import failure, times_in, wait_delivered

DAY = "SELECT to_char(DATE '2024-03-06', 'Day')"


@pytest.fixture(scope="module")
def other(tmp_path_factory):
    path = builds.of_other_source(tmp_path_factory.mktemp("build") / "deltrie", (b"Wednesday", b"Wodensday"))
    yield path
    path.unlink()


def refusal(node):
    return eventually(lambda: "--upgrade" in (why := node.status()["waiting"] or "") and why, what="the refusal")


def test_a_build_that_spells_a_day_otherwise_is_not_let_in_until_it_is_named(start_cluster, other):
    cluster = start_cluster(workers=1)
    node, odd = cluster[0], cluster[2]
    odd.binary = other
    odd.restart()
    why = refusal(odd)
    [named] = re.findall(r"--upgrade (\S+)", why)
    assert set(named.split(",")) == {builds.name_of(BINARY), builds.name_of(other)}
    assert why in deltrie("status", "--at", odd.address).stdout
    eventually(lambda: f"--upgrade {named}" in odd.log())
    eventually(lambda: node.sql("CREATE TABLE IF NOT EXISTS t (n INT)") is None)
    assert not odd.status()["ready"]
    assert [each.sql(DAY) for each in cluster.nodes[:2]] == [[("Wednesday",)]] * 2

    flags = odd.flags
    for one_of_them in named.split(","):
        odd.flags = [*flags, "--upgrade", f"{one_of_them},{'0' * 16}"]
        odd.restart()
        assert named in refusal(odd)

    odd.flags = [*flags, "--upgrade", named]
    odd.restart()
    cluster.wait_settled()
    said = deltrie("status", "--at", node.address).stdout
    assert f"Upgrading: build {builds.name_of(other)} runs on {odd.address}\n" in said


def test_a_new_cluster_is_not_upgrading(start_cluster):
    assert "Upgrading" not in deltrie("status", "--at", start_cluster(workers=1)[0].address).stdout


@pytest.mark.parametrize("value", ["yes", "0123456789abcdef", "0123456789abcdef,0123"])
def test_an_upgrade_names_two_whole_builds(tmp_path, value):
    refused = deltrie("node", "--dir", tmp_path, "--seeds", "127.0.0.1:1", "--upgrade", value)
    assert refused.returncode == 2 and "deltrie --version" in refused.stderr


def test_all_nodes_start_on_another_build_unnamed_and_keep_no_result_of_the_last(start_cluster, other):
    cluster = start_cluster(nodes=2, workers=1)
    node, query = cluster[0], "SELECT * FROM names"
    node.sql("""CREATE TABLE days (day DATE); INSERT INTO days VALUES ('2024-03-06');
        CREATE MATERIALIZED VIEW names WITH (retain = '1 hour') AS SELECT to_char(day, 'Day') FROM days""")
    with Subscriber(node, query) as before:
        before.next()
    assert dict(before.contents) == {("Wednesday",): 1}
    # A node that joins needs a checkpoint.
    cluster.add_node()
    cluster.wait_settled()
    eventually(lambda: node.status()["checkpoint"] >= before.time, what="a checkpoint")
    for each in cluster.nodes:
        each.binary = other
    cluster.restart_all()
    assert node.sql(query) == [("Wodensday",)]
    assert "saved by another build" in cluster.logs(1000)
    with expect_status("OUT_OF_RANGE", "evaluate"), Subscriber(node, query, after=before.time) as resumed:
        resumed.next()
    node.sql("DELETE FROM days")
    assert node.sql(query) == node.sql("SELECT * FROM negative_rows('names')") == []


def test_kafka_sinks_go_on_through_a_named_upgrade_and_by_the_difference_after_another(start_cluster, other, broker):
    cluster = start_cluster(nodes=2, workers=1)
    node, of_table, of_view, by_key, cut = cluster[0], *(broker.topic() for _ in range(4))
    node.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t")
    node.sql(f"CREATE SINK of_table FROM t INTO KAFKA ({of_table.options})")
    node.sql(f"CREATE SINK of_view FROM v INTO KAFKA ({of_view.options})")
    node.sql(f"CREATE SINK by_key FROM v INTO KAFKA ({by_key.options}, envelope = 'upsert', key = 'sum')")
    node.sql(f"CREATE SINK s FROM v INTO KAFKA ({cut.options})")
    wait_delivered(node, 4)

    for each in cluster.nodes:
        builds.install(each, other)
        each.restart()
        cluster.wait_settled()
    for each in cluster.nodes:
        each.flags = [flag for flag in each.flags if not str(flag).startswith("--upgrade")]
    cluster.restart_all()
    node.sql("INSERT INTO t VALUES (2)")
    wait_delivered(node, 4)
    by_key.send(("another's", {}))
    cut.delete_before(1)

    for each in cluster.nodes:
        builds.install(each, BINARY)
    cluster.restart_all()
    node.sql("INSERT INTO t VALUES (4)")
    why = eventually(lambda: "does not add up" in (why := failure(node)) and why, what="the sink's error")
    assert "upgrade" in why and "DROP SINK" in why and "replace = true" in why and "Subscribe" not in why
    assert sorted((it["row"]["sum"], it["diff"]) for it in cut.values()) == [(1, -1), (3, 1)]

    node.sql("DROP SINK s")
    node.sql(f"CREATE SINK s FROM v INTO KAFKA ({cut.options}, replace = true)")
    wait_delivered(node, 4)
    assert [(it["row"]["sum"], it["diff"]) for it in cut.values()[2:]] == [(7, 1)]
    assert [*times_in(of_view).values()] == [[(1, 1)], [(1, -1), (3, 1)], [(3, -1), (7, 1)]]
    assert by_key.values() == [{"sum": 1}, None, {"sum": 3}, {}, None, {"sum": 7}]
    assert [*times_in(of_table).values()] == [[(1, 1)], [(2, 1)], [(4, 1)]]
