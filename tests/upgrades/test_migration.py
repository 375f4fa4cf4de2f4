"""`deltrie migrate` turns folders of format 1 into a backup of just what had committed, or refuses. It changes no folder."""

import fcntl
import json
import os
import shutil

import pytest
from harness import deltrie
from harness.commands import drop_producers
from samples import ARCHIVES, answers, lost_commit, unpack
from samples.first_cluster import FILE, QUERIES, clerks_producer, events


@pytest.fixture
def folders(tmp_path):
    """The last is of a node that had been evicted."""
    unpack(ARCHIVES[0].with_name("first-cluster.tar.xz"), tmp_path / "old")
    return sorted((tmp_path / "old").glob("node-*"))


@pytest.fixture
def migrate(tmp_path):
    def files():
        paths = (tmp_path / "old").rglob("*")
        return {path: (path.stat().st_mtime_ns, path.is_file() and hash(path.read_bytes())) for path in paths}

    def run(*arguments, refusal=None, rejects=("--rejects", tmp_path / "rejects")):
        before = files()
        done = deltrie("migrate", *arguments, "--to", tmp_path / "backup", *rejects)
        assert files() == before
        assert done.returncode == bool(refusal) and (refusal or "") in done.stderr, done.stderr
        assert (tmp_path / "backup/manifests").exists() != bool(refusal)
        return done.stderr

    return run


def record(tmp_path):
    return json.loads((tmp_path / "old/record.json").read_text())


def restore(tmp_path, node, *flags):
    restored = deltrie("restore", tmp_path / "backup", "--at", node.address, *flags)
    assert restored.returncode == 0, restored.stderr
    assert answers(node, QUERIES) == record(tmp_path)["answers"]


def damage(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def test_a_cluster_that_was_killed_under_load_comes_back_as_its_own_release_recovered_it(
    folders, migrate, start_cluster, tmp_path
):
    secure = ["--credentials", tmp_path / "credentials"]
    deltrie("credentials", "--dir", secure[1]).check_returncode()
    assert "Left out 1 row" in migrate(*folders, *secure)
    node = start_cluster(nodes=2, credentials=secure[1])[0]
    restore(tmp_path, node, *secure)

    number = record(tmp_path)["number"]
    with clerks_producer(node) as till:
        assert till.last_saved()["seq"] == number
        till.write(number + 1, events(number + 1))
    guests = answers(node, ["SELECT count(*) FROM events", "DELETE FROM events"], user="guest", password="his words")
    assert [answer for _, answer in guests] == [[[str(8 * (number + 1))]], "42501"]

    (tmp_path / "parcels.csv").write_text(FILE)
    deltrie("load", tmp_path / "parcels.csv", "--table", "parcels", "--at", node.address, *secure)
    assert node.sql("SELECT count(*) FROM parcels WHERE id < 0") == [(2,)]

    assert sorted(node.sql("SELECT * FROM signed_rows('codes')")) == [(1, "fine", 1), (3, "owed", -1)]
    assert json.loads((tmp_path / "rejects").read_text())["row"] == {"id": "2", "code": "n\0l", "_diff": "1"}


def test_what_is_damaged_in_one_folder_comes_from_another_and_an_evicted_node_is_not_needed(
    folders, migrate, cluster, tmp_path
):
    for path in [*folders[0].glob("tables/*"), folders[0] / "coordinator/log", folders[0] / "identity"]:
        damage(path)
    migrate(*folders[:-1])
    drop_producers(cluster[0])
    restore(tmp_path, cluster[0])


def test_a_members_folder_is_left_out_only_if_the_loss_is_accepted(folders, migrate, cluster, tmp_path):
    others = folders[:0:-1]
    migrate(*others, refusal="the folders of these nodes are missing: 127.0.0.1:")
    migrate(*others, "--accept-loss")
    drop_producers(cluster[0])
    restore(tmp_path, cluster[0])


@pytest.mark.parametrize("harm", [damage, os.remove])
@pytest.mark.parametrize("files", ["*.log", "*.snapshot"])
def test_rows_that_no_folder_has_are_never_passed_over(folders, migrate, harm, files):
    for folder in folders:
        for path in folder.glob(f"tables/{files}"):
            harm(path)
            if path.exists() and path.suffix == ".log":
                os.truncate(path, path.stat().st_size // 2)
    migrate(*folders, "--accept-loss", refusal="some committed rows are in none of these folders")


def test_consensus_logs_that_are_damaged_or_cut_short_are_refused(folders, migrate):
    logs = [log for folder in folders for log in folder.glob("coordinator/log")]
    for log in logs:
        os.truncate(log, log.stat().st_size - 600)
    migrate(*folders, refusal="those logs are old or cut short")
    for log in logs[1:]:
        damage(log)
    migrate(*folders, refusal="the consensus logs of these nodes are missing or damaged")


def test_a_row_that_this_release_refuses_is_left_out_only_on_request(folders, migrate):
    migrate(*folders, rejects=[], refusal='column "code" of table "codes"')


def test_wrong_folders_are_refused(folders, migrate, tmp_path):
    migrate(*folders, unpack(ARCHIVES[0], tmp_path / "old/other")[0], refusal="are of two clusters")
    migrate(*folders, shutil.copytree(folders[0], tmp_path / "old/twin"), refusal="are of the same node")
    migrate(unpack(ARCHIVES[-1], tmp_path / "old/later")[0], refusal="only format 1 is migrated")
    migrate(tmp_path / "old", refusal="it is no node's folder")
    migrate(tmp_path / "absent", refusal="No such file")
    migrate(*folders, rejects=["--rejects", folders[0] / "rejects"], refusal="must stay as it is")
    lock = os.open(folders[1], os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    migrate(*folders, refusal="its node is still running")
    os.close(lock)


@pytest.mark.parametrize(("flag", "rows"), [("--keep-last-writes", [(7,)]), ("--accept-loss", [])])
def test_writes_that_a_lone_consensus_log_lacks_are_left_to_the_user(migrate, cluster, tmp_path, flag, rows):
    folder, _ = unpack(lost_commit.ARCHIVE, tmp_path / "old")
    migrate(folder, refusal="--keep-last-writes")
    migrate(folder, flag)
    drop_producers(cluster[0])
    deltrie("restore", tmp_path / "backup", "--at", cluster[0].address).check_returncode()
    assert cluster[0].sql("SELECT * FROM scans") == rows
