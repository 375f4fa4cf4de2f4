"""All that 7f0a0307 stored is there in this build, and goes on from where it was. See `samples.second_version`."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from pyarrow import ArrowException
from samples import answers, own_port, unpack
from samples.second_version import (
    ARCHIVE,
    BATCHES,
    CLERK,
    CLERKS_QUERIES,
    QUERIES,
    UPSTREAM_PORT,
    command,
    events,
    producer,
    running,
)


@pytest.fixture
def sample(tmp_path):
    unpack(ARCHIVE, tmp_path)
    return tmp_path


def require_answers(node, sample):
    # The file has been loaded, so this adds nothing.
    command(node, "load", sample / "parcels.csv", "--table", "parcels")
    assert answers(node, QUERIES) == json.loads((sample / "record.json").read_text())["administrator"]
    with pytest.raises(psycopg.Error, match="default"):
        node.sql("INSERT INTO altered (a, _diff) VALUES (1, -1)")


def require_users(node, sample):
    assert answers(node, CLERKS_QUERIES, **CLERK) == json.loads((sample / "record.json").read_text())["clerk"]


def require_secret(node):
    """Its value shows in what the node says to the server that it names."""
    create = "CREATE SOURCE shop_copy FROM POSTGRES (connection = SECRET upstream, publication = 'all')"
    with own_port(UPSTREAM_PORT), ThreadPoolExecutor() as pool:
        with socket.create_server(("127.0.0.1", UPSTREAM_PORT)) as server:
            server.settimeout(60)
            created = pool.submit(node.sql, create)
            with server.accept()[0] as connection:
                assert b"hidden_name" in connection.recv(4096)
        assert isinstance(created.exception(), psycopg.Error)


def require_next_batch(node, name, **login):
    [(before,)] = node.sql("SELECT count(*) FROM events")
    with producer(node, name, **login) as stream:
        assert stream.last_saved()["seq"] == BATCHES
        assert not stream.write(BATCHES + 1, events(BATCHES + 1))["duplicate"]
    assert node.sql("SELECT count(*) FROM events") == [(before + 8,)]


def test_its_folders_open_whole(sample):
    with running(sample / "folders", sample / "credentials") as nodes:
        require_users(nodes[1], sample)
        require_secret(nodes[2])
    # Whatever the first start has rewritten must be read again, also by a node that has to fetch it.
    with running(sample / "folders", sample / "credentials") as nodes:
        nodes[0].wipe()
        nodes[0].start()
        node = eventually(lambda: nodes[0].status()["ready"] and nodes[0])
        require_users(node, sample)
        require_secret(node)
        require_answers(node, sample)
        for name, login in [("loader", {}), ("till", CLERK)]:
            with producer(node, name, **login) as stream:
                assert all(stream.write(seq, events(seq))["duplicate"] for seq in range(1, BATCHES + 1))
            with producer(node, name, **login) as stream, pytest.raises(ArrowException, match="(?i)differ|other"):
                stream.write(BATCHES, events(0))
            require_next_batch(node, name, **login)
        assert node.status()["pinned"] == ["pinned"]
        assert not any("damaged" in each.log() for each in nodes)


def test_its_backup_is_restored_whole(sample, start_cluster):
    node = start_cluster(nodes=2, workers=1, credentials=sample / "credentials")[0]
    restored = command(node, "restore", sample / "backup")
    assert restored.returncode == 0, restored.stderr
    require_users(node, sample)
    require_secret(node)
    require_answers(node, sample)
    require_next_batch(node, "loader")
    require_next_batch(node, "till", **CLERK)


def test_its_dump_is_loaded_whole(sample, start_cluster):
    node = start_cluster(nodes=2, workers=1, credentials=sample / "credentials")[0]
    loaded = command(node, "load", sample / "dump")
    assert loaded.returncode == 0, loaded.stderr
    require_answers(node, sample)
    require_next_batch(node, "loader")
