"""The console in a real browser, and the same facts through Prometheus and SQL."""

import collections
import json
import re
import shutil
import subprocess
import urllib.error

import pytest
from harness import deltrie, eventually, require
from harness.cluster import ROOT
from harness.upstream import Upstream
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)
SCHEMA = """
    CREATE TABLE parcels (id INTEGER, depot TEXT, weight INTEGER) WITH (key = 'id');
    CREATE TABLE depots (depot TEXT, region TEXT) WITH (key = 'depot');
    CREATE MATERIALIZED VIEW loads AS SELECT depot, sum(weight) AS weight FROM parcels GROUP BY depot;
    CREATE MATERIALIZED VIEW regions AS SELECT id, region FROM parcels JOIN depots USING (depot)"""


@pytest.fixture
def visit():
    """A function that opens a node's console. The page must ask nothing of any other address, and make no error."""
    require("chromium")
    asked, origins, errors = [], [], []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))

        def visit(node, tab="", **options):
            page = browser.new_page(viewport={"width": 1440, "height": 900}, ignore_https_errors=True, **options)
            page.on("request", lambda request: asked.append(request.url))
            page.on("pageerror", lambda error: errors.append(error))
            page.on("console", lambda line: errors.append(line.text) if "Content Security" in line.text else None)
            origins.append(f"http{'s' if node.credentials else ''}://{node.host}:{node.port + 2}/")
            page.goto(origins[-1] + tab)
            return page

        yield visit
        browser.close()
    assert errors == [] and all(url.startswith(tuple(origins)) for url in asked)


def submit(page, button, sql):
    page.fill("#statement", sql)
    page.click(button)


def test_the_console_never_says_up_to_date_beside_a_stuck_source(start_cluster, visit):
    node = start_cluster()[0]
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2); CREATE PUBLICATION p FOR TABLE t")
        node.sql(f"CREATE SOURCE \"<b>shop\" FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")
        page = visit(node)
        expect(page.locator("#connectors tbody")).to_contain_text(re.compile("<b>shop.*running"))
        expect(page.locator("#verdict h1")).to_have_text("Idle and up to date")
        assert 'deltrie_connector_stopped{kind="source",name="<b>shop"} 0' in node.http("/metrics")
        upstream.crash()
        expect(page.locator("#verdict h1")).to_have_text("Source <b>shop is failing, and tries again")
        expect(page.locator("#connectors tbody")).to_contain_text(re.compile("retrying.*cannot connect to PostgreSQL"))


def test_the_console_shows_a_failure_and_its_repair(start_cluster, visit):
    cluster = start_cluster(nodes=4)
    cluster[0].sql(SCHEMA)
    page = visit(cluster[0])
    expect(page.locator("#verdict h1")).to_have_text("Idle and up to date")
    expect(page.locator("#workers .cells i")).to_have_count(3 * 8)
    cluster[1].sql("INSERT INTO parcels SELECT i, 'a', 1 FROM generate_series(1, 5000) AS g (i)")
    expect(page.locator("#figures")).to_contain_text(re.compile(r"[\d.]+k updates"))

    cluster[3].kill()
    expect(page.locator("#verdict")).to_contain_text("1 node down")
    expect(page.locator("#workers .cells .down")).to_have_count(3 * 2)
    expect(page.locator("#events")).to_contain_text(f"{cluster[3].address} is evicted")
    cluster[3].start()
    expect(page.locator("#events")).to_contain_text(f"{cluster[3].address} has joined")
    expect(page.locator("#verdict h1")).to_have_text("Idle and up to date")

    cluster[0].kill()
    expect(page.locator("#verdict h1")).to_have_text("This node does not answer")


def test_the_dataflow_shows_what_a_view_is_made_from_and_what_it_shares(cluster, visit):
    cluster[0].sql(SCHEMA)
    page = visit(cluster[1], "#dataflow")
    page.click("#relations >> text=loads")
    expect(page.locator(".box b")).to_have_text(["parcels", "loads"])
    expect(page.locator(".box.source")).to_contain_text("shared by 2")
    cluster[0].sql("INSERT INTO parcels SELECT i, 'a', 1 FROM generate_series(1, 500) AS g (i)")
    expect(page.locator(".box.source")).to_contain_text("500 updates")


def test_the_sql_box_follows_a_view_and_shows_markup_as_text(cluster, visit):
    cluster[0].sql(SCHEMA)
    page = visit(cluster[2], "#sql")
    submit(page, "#run", "INSERT INTO parcels VALUES (1, '<img src=x>', 5), (2, 'b', 7)")
    expect(page.locator("#outcome")).to_contain_text("INSERT 0 2")
    submit(page, "#follow", "SELECT * FROM loads")
    expect(page.locator("#results td")).to_have_text(["<img src=x>", "5", "b", "7"])
    cluster[0].sql("UPDATE parcels SET depot = 'b'")
    expect(page.locator("#results td")).to_have_text(["b", "12"])

    submit(page, "#run", "SELECT nothing FROM loads")
    expect(page.locator("#results")).to_contain_text('column "nothing" does not exist')
    eventually(lambda: "\ndeltrie_subscribers 0.0\n" in cluster[2].http("/metrics"), what="the subscription's end")


def test_a_reader_can_watch_a_secure_cluster_but_not_write_to_it(start_cluster, tmp_path, visit):
    deltrie("credentials", "--dir", tmp_path / "credentials")
    cluster = start_cluster(workers=1, credentials=tmp_path / "credentials")
    cluster[0].sql(f"{SCHEMA}; CREATE USER reader PASSWORD 'secret'; GRANT READ TO reader")
    page = visit(cluster[1], "#sql", http_credentials={"username": "reader", "password": "secret"})
    expect(page.locator("#where")).to_contain_text("reader")
    submit(page, "#run", "DELETE FROM parcels")
    expect(page.locator("#results")).to_contain_text("permission denied")

    cluster[0].kill()
    cluster[2].kill()
    expect(page.locator("#pill")).to_have_text("Ticks have stopped")
    assert "\ndeltrie_ready 0.0\n" in cluster[1].http("/metrics", ("reader", "secret"))
    assert cluster[1].sql("SELECT what FROM system.findings LIMIT 1") == [("Ticks have stopped",)]
    assert cluster[1].http("/health", login=False)
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster[1].http("/ready", login=False)


def test_a_hot_key_is_shown_with_its_value(cluster, visit):
    cluster[0].sql("CREATE TABLE scans (depot TEXT, id INTEGER) WITH (key = 'depot')")
    cluster[0].sql("INSERT INTO scans SELECT 'Larchmont', i FROM generate_series(1, 400000) AS g (i)")
    expect(visit(cluster[1]).locator("#hot")).to_contain_text("Larchmont")
    assert cluster[1].sql("SELECT relation FROM system.hot_keys WHERE key LIKE '%Larchmont%'") == [("scans",)]


def test_one_bad_worker_in_a_thousand_is_named_on_one_screen(cluster, visit):
    """The cluster is made up, by multiplying what a real node says."""
    facts = json.loads(cluster[0].http("/console/facts"))
    survey, addresses = facts["survey"], [f"10.0.{index // 250}.{index % 250}:7400" for index in range(1000)]
    survey["nodes"] = [survey["nodes"][0] | {"address": address} for address in addresses]
    survey["workers"] = [survey["workers"][0] | {"node": address, "cpu_share": 0.3} for address in addresses]
    survey["workers"][777]["cpu_share"] = 0.99
    page = visit(cluster[0])
    page.route("**/facts?*", lambda route: route.fulfill(json=facts))
    expect(page.locator(".map").first).to_contain_text(f"most 99% on {addresses[777]}")
    expect(page.locator(".map").first.locator(".cells .bright")).to_be_in_viewport()
    assert page.locator(".cells i").first.bounding_box()["width"] >= 5


def test_every_column_of_the_system_tables_has_values(cluster, db):
    db.execute(SCHEMA)
    eventually(lambda: cluster[0].sql("SELECT count(*) > 0 FROM system.arrangements WHERE relation = 'regions'")[0][0])
    eventually(lambda: cluster[0].sql("SELECT * FROM system.history"))
    for table in ("cluster", "findings", "events", "history", "nodes", "workers", "arrangements", "views"):
        cursor = db.execute(f"SELECT * FROM system.{table}")
        columns = zip(cursor.description, zip(*cursor.fetchall()), strict=True)
        assert {column.name for column, values in columns if all(value is None for value in values)} <= {
            "waiting",
            "failure",
            "zone",  # These nodes have none. The tests of zones read it.
        }
    assert db.execute("SELECT key, time, trailing FROM system.hot_keys, system.cluster, system.arrangements") is not None
    joined = "SELECT address, count(*) FROM system.nodes JOIN system.workers ON node = address GROUP BY 1 ORDER BY 1"
    assert db.execute(joined).fetchall() == [(node.address, 2) for node in cluster.nodes]


def test_every_node_knows_the_rate_of_the_whole_cluster(start_cluster):
    cluster = start_cluster(workers=1)
    eventually(lambda: cluster[2].sql("SELECT * FROM system.history"))
    cluster[0].sql(f"{SCHEMA}; INSERT INTO parcels SELECT i, 'a', 1 FROM generate_series(1, 9000) AS g (i)")
    updates = """
        SELECT sum(updates_per_s * seconds)
        FROM (SELECT updates_per_s, (time - lag(time) OVER (ORDER BY time)) / 1000.0 AS seconds FROM system.history)"""
    eventually(lambda: cluster[2].sql("SELECT sum(updates_per_s) > 0 FROM system.history")[0][0])
    assert cluster[2].sql(updates)[0][0] == pytest.approx(9000, rel=0.1)


def test_a_metric_counts_negative_rows_and_not_retractions_that_cancel(cluster):
    def negative_rows():
        counts = collections.Counter()
        for node in cluster.nodes:
            for name, value in re.findall(
                r'^deltrie_negative_rows{.*relation="(\w+)"} (\S+)', node.http("/metrics"), re.M
            ):
                counts[name] += float(value)
        return counts["t"]

    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1), (2), (3)")
    cluster[0].sql("INSERT INTO t (a, _diff) VALUES (1, -1), (2, -1), (8, -1), (9, -5)")
    eventually(lambda: negative_rows() == 2)
    cluster[0].sql("INSERT INTO t VALUES (8), (9)")
    eventually(lambda: negative_rows() == 1)


def test_the_example_alerts_are_valid_and_name_only_metrics_that_exist(start_cluster):
    require("promtool")
    alerts = ROOT / "docs/alerts.yml"
    subprocess.run(["promtool", "check", "rules", alerts], check=True, capture_output=True)
    cluster = start_cluster()
    cluster[0].sql(SCHEMA)
    named = set(re.findall(r"deltrie_\w+", alerts.read_text()))
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (a int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
        cluster[0].sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")
        served = {name for node in cluster.nodes for name in re.findall(r"^deltrie_\w+", node.http("/metrics"), re.M)}
    assert named <= served


def test_the_example_alerts_page_when_no_node_answers(tmp_path):
    require("promtool")
    dead = [{"series": 'up{job="deltrie",instance="a"}', "values": "0x5"}]
    pages = {"expr": 'count(ALERTS{severity="page",alertstate="firing"})', "eval_time": "3m"}
    case = {"interval": "1m", "input_series": dead, "promql_expr_test": [pages | {"exp_samples": [{"value": 1}]}]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(ROOT / "docs/alerts.yml")], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_the_log_can_be_lines_of_json(start_cluster):
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--log-json"]).nodes
    node.sql("CREATE TABLE t (a INTEGER)")
    fields = [json.loads(line)["fields"] for line in node.log().splitlines()]
    assert {"message": "changed the catalog", "by": "deltrie", "command": "CREATE TABLE", "what": "t"} in fields
