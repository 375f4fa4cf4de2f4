"""`deltrie backup` and `deltrie restore`: one complete time, into a cluster of any size, or a refusal."""

import base64
import contextlib
import hashlib
import json
import re
import subprocess
import threading

import psycopg
import pyarrow as pa
import pytest
from harness import BINARY, Producer, deltrie, eventually, expect_status, read
from harness.s3 import S3, SECRET_KEY, without_aws
from pyarrow import flight

pytestmark = pytest.mark.slow

ROWS = 300_000


@pytest.fixture
def s3(tmp_path):
    with contextlib.closing(S3(tmp_path / "s3")) as server:
        yield server.wait_ready()


def arguments(command, location, node, *more):
    secure = ["--credentials", node.credentials] if node.credentials else []
    return [command, location, "--at", node.address, *secure, *more]


def run(*words, env=None):
    done = deltrie(*arguments(*words), env=env)
    assert done.returncode == 0, done.stderr
    return done


def refusal(*words, env=None):
    done = deltrie(*arguments(*words), env=env)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr


def notes(ids, version=0):
    """Rows that don't compress."""
    return {id: hashlib.sha256(f"{id} {version}".encode()).hexdigest() for id in ids}


def put(node, rows):
    node.sql("CREATE TABLE IF NOT EXISTS notes (id BIGINT PRIMARY KEY, note TEXT)")
    with Producer(node, "notes") as producer:
        producer.write(1, {"id": list(rows), "note": list(rows.values())})
    return rows


def holds(node, rows):
    _, table = read(node, "SELECT * FROM notes")
    return table.num_rows == len(rows) and dict(zip(*table.to_pydict().values())) == rows


def files(folder):
    return {path: path.stat().st_size for path in folder.rglob("*") if path.is_file()}


def definitions(node):
    return node.sql("SELECT name, definition, edition FROM pg_definitions ORDER BY name")


def test_a_cluster_of_another_size_gets_every_definition_row_and_number(start_cluster, tmp_path):
    old, new = start_cluster("old")[0], start_cluster("new", nodes=2, workers=1)[0]
    old.sql("""
        CREATE TABLE dropped (x TEXT); CREATE TABLE empty (x INT); CREATE TABLE prices (x INT, n NUMERIC PRIMARY KEY);
        CREATE TABLE "Odd name" (n NUMERIC(20, 3), c CHAR(3), i INTERVAL, at TIMESTAMPTZ, k TEXT,
            free NUMERIC DEFAULT 1.50, bytes BYTEA DEFAULT 'ab') WITH (key = 'k');
        EDITION 1 CREATE TABLE older (note TEXT, id INT PRIMARY KEY);
        CREATE INDEX by_note ON older (note); CREATE VIEW plain AS SELECT id FROM older;
        CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM plain""")
    old.sql("""
        INSERT INTO "Odd name" (n, c, i, at, k, _diff) VALUES
            (1.005, 'ab', '1 mon -2 days 00:00:00.000003', '0001-01-01 00:00+00', 'é', -3),
            (NULL, NULL, NULL, NULL, NULL, 9000000000);
        INSERT INTO prices VALUES (1, 2.50);
        INSERT INTO dropped VALUES ('a row that was dropped')""")
    old.sql("DROP TABLE dropped")
    (tmp_path / "more.csv").write_text("id,note\n40,loaded\n")
    run("load", tmp_path / "more.csv", old, "--table", "older")
    with Producer(old, "older", "feed") as producer:
        for seq in (1, 2):
            producer.write(seq, {"id": pa.array([seq], pa.int32()), "note": ["fed"]})
    run("backup", tmp_path / "a/b", old)
    old.sql("INSERT INTO older VALUES ('too late', 500)")
    assert not any(b"dropped" in path.read_bytes() for path in files(tmp_path / "a"))

    for _ in range(2):
        run("restore", tmp_path / "a/b", new)
        assert definitions(new) == definitions(old)
        odd = "SELECT n, c, i::text, at::text, k, free::text, bytes, _diff FROM signed_rows('Odd name') ORDER BY k"
        assert new.sql(odd) == old.sql(odd) and len(new.sql(odd)) == 2
        assert new.sql("SELECT x, n::text FROM prices WHERE n = 2.5") == [(1, "2.50")]
        assert new.sql("SELECT * FROM total") == [(43,)]
    assert "Added nothing" in run("load", tmp_path / "more.csv", new, "--table", "older").stdout
    with Producer(new, "older", "feed") as producer:
        assert producer.last_saved()["seq"] == 2
        assert not producer.write(3, {"id": pa.array([3], pa.int32()), "note": ["fed"]})["duplicate"]


def test_the_rows_of_a_hot_key_are_restored_once(start_cluster, tmp_path):
    old, new = start_cluster("old")[0], start_cluster("new", nodes=2)[0]
    old.sql("CREATE TABLE parcels (id INT NOT NULL, depot INT NOT NULL) WITH (key = 'depot')")
    old.sql("INSERT INTO parcels SELECT id, greatest(7, 100 - id) FROM generate_series(1, 60000) AS id")
    eventually(lambda: old.status()["hot_keys"])
    run("backup", tmp_path / "b", old)
    run("restore", tmp_path / "b", new)
    assert new.sql("SELECT * FROM parcels ORDER BY id") == [(id, max(7, 100 - id)) for id in range(1, 60_001)]


def test_a_second_backup_sends_little_and_either_can_be_restored(start_cluster, s3):
    old, new = start_cluster("old", nodes=2, workers=1)[0], start_cluster("new")[0]
    first = put(old, notes(range(ROWS)))
    (time,) = re.findall(r"time (\d+)", run("backup", "s3://bucket/of mine/", old, env=s3.environment).stdout)
    first_bytes = s3.received_bytes
    second = first | put(old, notes(range(0, ROWS, 100), version=1))
    old.sql("DELETE FROM notes WHERE id = 1")
    del second[1]
    run("backup", "s3://bucket/of mine", old, env=s3.environment)
    assert s3.received_bytes - first_bytes < first_bytes / 5

    run("restore", "s3://bucket/of mine", new, env=s3.environment)
    assert holds(new, second)
    assert "not from this backup" in refusal("restore", "s3://bucket/of mine", new, "--time", time, env=s3.environment)
    new.sql("DROP TABLE notes")
    # The second batch's producer began after the first backup.
    new.sql(refusal("restore", "s3://bucket/of mine", new, "--time", time, env=s3.environment).split("First run ")[1])
    run("restore", "s3://bucket/of mine", new, "--time", time, env=s3.environment)
    assert holds(new, first)
    assert SECRET_KEY not in old.log()


def test_only_net_changes_are_sent_after_shards_have_been_rewritten_or_split(start_cluster, tmp_path):
    old = start_cluster("old", nodes=2, workers=1)
    folder = tmp_path / "b"
    rows = put(old[0], notes(range(ROWS)))
    run("backup", folder, old[0])
    first_bytes = sum(files(folder).values())

    def rewrite():
        put(old[0], notes(range(ROWS), version=-1))
        run("backup", tmp_path / "only for its checkpoint", old[0])
        put(old[0], rows)

    def split():
        old.add_node()
        old.wait_settled()

    for version, change in enumerate([rewrite, split, rewrite], start=1):
        change()
        rows |= put(old[0], notes(range(version % 2, ROWS, 100), version))
        run("backup", folder, old[0])
    assert sum(files(folder).values()) - first_bytes < first_bytes / 5
    new = start_cluster("new", nodes=2)[0]
    run("restore", folder, new)
    assert holds(new, rows)


@contextlib.contextmanager
def numbered_writes(node):
    """Meanwhile the producer `feed` writes each batch's number to a table."""
    node.sql("CREATE TABLE numbers (seq BIGINT)")
    stop = threading.Event()

    def write():
        while not stop.is_set():
            with (
                contextlib.suppress(pa.ArrowException, OSError, EOFError),
                Producer(node, "numbers", "feed") as producer,
            ):
                seq = producer.last_saved()["seq"]
                while not stop.is_set():
                    seq += 1
                    producer.write(seq, {"seq": [seq]})

    writer = threading.Thread(target=write)
    writer.start()
    try:
        yield eventually(lambda: node.sql("SELECT max(seq) FROM numbers")[0][0])
    finally:
        stop.set()
        writer.join()


@contextlib.contextmanager
def held_backup(node, s3):
    """A backup that is waiting for S3, with a part of its pieces sent."""
    s3.hold_after(s3.received_bytes + (8 << 20))
    command = [BINARY, *arguments("backup", "s3://bucket", node)]
    with subprocess.Popen(command, env=s3.environment, stderr=subprocess.PIPE, text=True) as process:
        try:
            eventually(s3.is_holding, what="the first pieces")
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize(("victim", "fault"), [(0, "kill"), (1, "wipe"), (0, "pause"), (1, "pause")])
def test_a_backup_under_load_outlasts_a_node_and_is_of_one_time(start_cluster, s3, victim, fault):
    old = start_cluster("old", workers=1)
    rows = put(old[0], notes(range(ROWS)))
    with numbered_writes(old[2]) as acknowledged, held_backup(old[0], s3) as backup:
        getattr(old[victim], fault)()
        s3.release()
        _, remarks = backup.communicate(timeout=180)
        assert backup.returncode == 0 and "another node" in remarks, remarks
    for node in old.nodes:
        node.kill()

    new = start_cluster("new", nodes=2)[0]
    run("restore", "s3://bucket", new, env=s3.environment)
    assert holds(new, rows)
    with Producer(new, "numbers", "feed") as producer:
        last = producer.last_saved()["seq"]
    assert last >= acknowledged
    assert new.sql("SELECT seq FROM numbers ORDER BY seq") == [(seq,) for seq in range(1, last + 1)]


def test_a_backup_that_is_cut_short_is_not_restored_and_spoils_no_other(start_cluster, s3):
    old, new = start_cluster("old", nodes=2, workers=1)[0], start_cluster("new", nodes=2)[0]
    rows = put(old, notes(range(ROWS)))

    def cut_short():
        with held_backup(old, s3):
            pass
        s3.release()

    cut_short()
    assert "no backup that was finished" in refusal("restore", "s3://bucket", new, env=s3.environment)
    run("backup", "s3://bucket", old, env=s3.environment)
    put(old, notes(range(ROWS), version=1))
    cut_short()
    run("restore", "s3://bucket", new, env=s3.environment)
    assert holds(new, rows)


def test_a_restore_that_is_killed_with_a_node_can_be_run_again(start_cluster, tmp_path):
    old, new = start_cluster("old", nodes=2, workers=1)[0], start_cluster("new", workers=1)
    old.sql("CREATE TABLE notes (id BIGINT, note TEXT)")
    rows = put(old, notes(range(ROWS))) | put(old, notes(range(ROWS, 2 * ROWS)))
    run("backup", tmp_path / "b", old)
    with subprocess.Popen([BINARY, *arguments("restore", tmp_path / "b", new[0])]) as restore:
        eventually(lambda: definitions(new[1]) and new[1].sql("SELECT 1 FROM notes LIMIT 1"))
        new[0].kill()
        restore.kill()
    run("restore", tmp_path / "b", new[1])
    assert holds(new[1], rows)


def test_damage_is_refused_before_anything_changes_and_the_next_backup_mends_it(start_cluster, tmp_path):
    old, new = start_cluster("old", nodes=2, workers=1)[0], start_cluster("new", nodes=2)[0]
    folder = tmp_path / "b"
    first = put(old, notes(range(ROWS)))
    (time,) = re.findall(r"time (\d+)", run("backup", folder, old).stdout)
    earlier = files(folder)
    second = first | put(old, notes(range(100), version=1))
    run("backup", folder, old)
    added = sorted(files(folder).keys() - earlier.keys())

    def flip(path):
        damaged = bytearray(path.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        path.write_bytes(damaged)

    def cut(path):
        path.write_bytes(path.read_bytes()[:-1])

    piece, manifest = added[0], added[-1]
    for path, harm in [(piece, flip), (piece, cut), (piece, type(piece).unlink), (manifest, flip), (manifest, cut)]:
        sound = path.read_bytes()
        harm(path)
        assert path.name in refusal("restore", folder, new)
        assert definitions(new) == []
        path.write_bytes(sound)

    flip(piece)
    run("restore", folder, new, "--time", time)
    assert holds(new, first)
    new.sql("DROP TABLE notes")
    flip(max(earlier, key=earlier.get))
    run("backup", folder, old)
    run("restore", folder, new)
    assert holds(new, second)


def test_users_come_back_with_their_grants_and_passwords_only_under_the_same_credentials(start_cluster, tmp_path):
    def secure(name, credentials):
        if not (tmp_path / credentials).exists():
            deltrie("credentials", "--dir", tmp_path / credentials).check_returncode()
        return start_cluster(name, nodes=2, workers=1, credentials=tmp_path / credentials)[0]

    old, same, other = secure("old", "ours"), secure("same", "ours"), secure("other", "theirs")
    old.sql("CREATE TABLE gone (x INT); CREATE TABLE shown (x INT); CREATE TABLE hidden (x INT)")
    old.sql("CREATE USER ann PASSWORD 'her words'; GRANT SELECT ON gone, shown TO ann")
    old.sql("DROP TABLE gone")
    run("backup", tmp_path / "b", old)
    (manifest,) = (tmp_path / "b/manifests").iterdir()
    (user,) = json.loads(manifest.read_text())["users"]
    assert not re.search(b"SCRAM|her words", manifest.read_bytes() + base64.b64decode(user["verifier"]))

    assert "password" not in run("restore", tmp_path / "b", same).stderr
    assert '"ann" needs a new password' in run("restore", tmp_path / "b", other).stderr
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        other.connect(user="ann", password="her words")
    other.sql("ALTER USER ann PASSWORD 'her words'")
    for node in (same, other):
        with node.connect(user="ann", password="her words") as ann:
            assert ann.execute("SELECT * FROM shown").fetchall() == []
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                ann.execute("SELECT * FROM hidden")


def test_a_backup_of_a_cluster_without_credentials_holds_no_password(start_cluster, tmp_path):
    old, new = (start_cluster(name, nodes=2, workers=1)[0] for name in ("old", "new"))
    old.sql("CREATE USER ann PASSWORD 'her words'")
    run("backup", tmp_path / "b", old)
    (manifest,) = (tmp_path / "b/manifests").iterdir()
    assert [user["verifier"] for user in json.loads(manifest.read_text())["users"]] == [""]
    assert '"ann" needs a new password' in run("restore", tmp_path / "b", new).stderr
    for password in ["her words", "x"]:
        pytest.raises(psycopg.OperationalError, new.connect, user="ann", password=password)


def test_nodes_write_only_for_an_administrator_and_only_where_the_command_has_left_its_mark(start_cluster, tmp_path):
    node = start_cluster(nodes=2, workers=1)[0]
    put(node, notes(range(10)))
    node.sql("CREATE USER writer PASSWORD 'words'; GRANT WRITE TO writer")
    writer = flight.FlightCallOptions(headers=[(b"authorization", b"Basic " + base64.b64encode(b"writer:words"))])
    (tmp_path / "there").mkdir()

    def act(action, body, options=None):
        with node.flight() as client:
            return list(client.do_action(flight.Action(action, json.dumps(body).encode()), options))

    for folder in (tmp_path / "there", tmp_path / "there/not"):
        request = {"address": {"Folder": str(folder)}, "version": node.status()["version"]}
        with expect_status("PERMISSION_DENIED", "ADMINISTER"):
            act("backup", request, writer)
        with expect_status("INVALID_ARGUMENT", "must be shared"):
            act("backup", request)
    with expect_status("PERMISSION_DENIED", "ADMINISTER"):
        act("restore users", {"users": [], "relations": {}}, writer)
    assert list((tmp_path / "there").iterdir()) == []


def test_mistakes_are_named(start_cluster, s3, tmp_path):
    node = start_cluster(nodes=2, workers=1)[0]
    no_keys = without_aws() | {"AWS_ENDPOINT_URL": s3.environment["AWS_ENDPOINT_URL"]}
    for command in ("backup", "restore"):
        assert "AWS_ACCESS_KEY_ID" in refusal(command, "s3://bucket/b", node, env=no_keys)
        assert "s3://bucket/path" in refusal(command, "gs://bucket/b", node)
        assert "name of a bucket" in refusal(command, "s3://", node, env=s3.environment)
        assert "line break" in refusal(command, "s3://bucket", node, env=s3.environment | {"AWS_ACCESS_KEY_ID": "a\n"})
    assert s3.received_bytes == 0
    assert "403" in refusal("backup", "s3://bucket", node, env=s3.environment | {"AWS_SECRET_ACCESS_KEY": "wrong"})
    assert "bucket does not exist" in refusal("backup", "s3://missing/b", node, env=s3.environment)
    assert "has no backups" in refusal("restore", tmp_path / "b", node)
    run("backup", tmp_path / "b", node)
    assert "no backup of time 5" in refusal("restore", tmp_path / "b", node, "--time", 5)
    node.sql("CREATE TABLE later (x INT)")
    assert "not empty" in refusal("restore", tmp_path / "b", node)
