"""What earlier builds wrote is read, or refused untouched, and their dumps and backups are restored. See `samples`."""

import json

import pytest
from harness import Producer, deltrie, eventually
from harness.commands import drop_producers
from harness.users import has_salted_password
from samples import ARCHIVES, BACKUPS, EARLY_ROWS, LATE_ROWS, PROBES, SCHEMA, UNSTAMPED
from samples import answers, behaviour, events, format_of, loader, lone_node, objects_behave, unpack

QUERIES = [
    "SELECT * FROM kinds",
    "SELECT * FROM kinds WHERE t = 'é'",
    "SELECT * FROM latest",
    "SELECT * FROM latest WHERE id = 1234",
    "SELECT * FROM latest WHERE note = 'changed'",
    "SELECT * FROM notes",
]


def contents(node):
    return [sorted(map(repr, node.sql(query))) for query in QUERIES]


@pytest.fixture
def expected(cluster):
    """What the statements that made the samples give now."""
    for statements in (SCHEMA, EARLY_ROWS, "INSERT INTO latest VALUES (0, 'produced')", LATE_ROWS):
        cluster[0].sql(statements)
    rows = contents(cluster[0])
    cluster[0].sql("DROP TABLE kinds, latest CASCADE")
    return rows


@pytest.fixture(autouse=True)
def no_producers(cluster):
    drop_producers(cluster[0])


@pytest.fixture
def scans_dropped(cluster):
    """The shared cluster is emptied a table at a time, but those of late rows and closed windows go only with their owner."""
    yield
    cluster[0].sql("DROP TABLE IF EXISTS scans CASCADE")


@pytest.mark.usefixtures("scans_dropped")
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_the_dump_of_every_format_loads(archive, cluster, expected, tmp_path):
    _, dump = unpack(archive, tmp_path)
    loaded = deltrie("load", dump, "--at", cluster[0].address)
    assert loaded.returncode == 0, loaded.stderr
    assert contents(cluster[0]) == expected


@pytest.mark.usefixtures("scans_dropped")
@pytest.mark.parametrize("archive", ARCHIVES[1:], ids=lambda archive: archive.name)
def test_what_is_loaded_from_a_dump_behaves_as_it_did(archive, cluster, tmp_path):
    folder, dump = unpack(archive, tmp_path)
    loaded = deltrie("load", dump, "--at", cluster[0].address)
    assert loaded.returncode == 0, loaded.stderr
    assert answers(cluster[0], PROBES) == json.loads((tmp_path / "behaviour.json").read_text())["administrator"]
    assert objects_behave(cluster[0], dump)
    if format_of(folder) >= events.FIRST_FORMAT:
        events.check(cluster[0])


@pytest.mark.parametrize("archive", BACKUPS, ids=lambda archive: archive.name)
def test_the_backup_of_every_format_is_restored(archive, start_cluster, expected, tmp_path):
    unpack(archive, tmp_path)
    node = start_cluster(nodes=2)[0]
    restored = deltrie("restore", tmp_path / "backup", "--at", node.address)
    assert restored.returncode == 0, restored.stderr
    assert contents(node) == expected
    with Producer(node, "latest", "loader") as producer:
        assert producer.last_saved()["seq"] == 1
    if archive.name >= f"backup-of-format-{events.FIRST_FORMAT}":
        events.check(node)
    if archive != BACKUPS[0]:
        # Only that first backup has a hash of her password, though none of their clusters had credentials.
        node.sql("ALTER USER ann PASSWORD 'her words'")
    with node.connect(user="ann", password="her words") as ann:
        assert ann.execute("SELECT count FROM notes WHERE note = 'changed'").fetchall() == [(1,)]


def test_a_folder_of_the_first_format_is_migrated(cluster, expected, tmp_path):
    folder, _ = unpack(ARCHIVES[0], tmp_path)
    for command in (["migrate", folder, "--to"], ["restore", "--at", cluster[0].address]):
        done = deltrie(*command, tmp_path / "backup")
        assert done.returncode == 0, done.stderr
    assert contents(cluster[0]) == expected
    with Producer(cluster[0], "latest", "loader") as producer:
        assert producer.last_saved()["seq"] == 1


def test_a_dump_of_the_first_format_takes_the_producers_numbers_by_hand_and_loads_twice(cluster, expected, tmp_path):
    _, dump = unpack(ARCHIVES[0], tmp_path)
    manifest = dump / "dump.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"producers": {"carried over": 41}}))
    for _ in range(2):
        loaded = deltrie("load", dump, "--at", cluster[0].address)
        assert loaded.returncode == 0, loaded.stderr
    assert contents(cluster[0]) == expected
    with Producer(cluster[0], "latest", "carried over") as producer:
        assert producer.last_saved()["seq"] == 41


def test_folders_from_the_second_format_on_behave_as_they_did_and_the_rest_are_refused_untouched(cluster, expected, tmp_path):
    first, *readable = [unpack(archive, tmp_path / archive.name)[0] for archive in ARCHIVES]
    assert format_of(readable[-1]) == format_of(cluster[0].dir), "the current format has no sample"
    for folder in readable:
        has_events = format_of(folder) >= events.FIRST_FORMAT
        node = lone_node(folder)
        node.start()
        try:
            eventually(lambda: node.status()["ready"])
            assert contents(node) == expected
            with loader(node) as producer:
                assert producer.last_saved()["seq"] == 1
            assert behaviour(node) == json.loads(node.dir.with_name("behaviour.json").read_text())
            assert objects_behave(node, folder)
            if has_events:
                events.check(node)
            assert format_of(folder) == format_of(cluster[0].dir)

            eventually(lambda: not has_salted_password(folder, "never granted anything"))

            # Views that were saved by their inputs' names must outlast those names.
            views = answers(node, ["SELECT * FROM dear", "SELECT * FROM days", "SELECT * FROM notes"])
            node.sql("ALTER TABLE prices RENAME price TO cost; ALTER TABLE prices RENAME TO costs")
            node.sql("ALTER TABLE latest ADD COLUMN count INT")
            node.restart()
            eventually(lambda: node.status()["ready"])
            assert answers(node, [query for query, _ in views]) == views
            assert "damaged" not in node.log()
        finally:
            node.kill()

    advice = {first: "deltrie migrate"}
    advice[unpack(UNSTAMPED, tmp_path / "unstamped")[0]] = "dump the cluster with c356bd0"
    for folder, words in advice.items():
        before = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
        refused = deltrie(*lone_node(folder).arguments())
        assert refused.returncode == 1
        assert words in refused.stderr
        assert {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()} == before
