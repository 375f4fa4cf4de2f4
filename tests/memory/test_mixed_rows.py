"""Sorts and groups of a few long rows and many short ones."""

from hashlib import md5

DOCUMENTS, NOTES, AT_ONCE = 10, 1_000_000, 200_000
LONG_FIRST = "SELECT body FROM documents UNION ALL SELECT body FROM notes"


def node_with_texts(lone_node):
    node = lone_node(512, workers=2)
    node.sql("CREATE TABLE documents (body TEXT); CREATE TABLE notes (body TEXT)")
    node.sql(f"INSERT INTO documents SELECT repeat(md5(g::TEXT), 10000) FROM generate_series(1, {DOCUMENTS}) g")
    for first in range(0, NOTES, AT_ONCE):
        node.sql(f"INSERT INTO notes SELECT md5(g::TEXT) FROM generate_series({first}, {first + AT_ONCE - 1}) g")
    return node


def test_long_and_short_texts_can_be_sorted(lone_node):
    node = node_with_texts(lone_node)
    answer = node.sql(f"SELECT left(body, 32) FROM ({LONG_FIRST} ORDER BY 1 OFFSET {NOTES}) last")
    assert answer == sorted((md5(str(number).encode()).hexdigest(),) for number in range(NOTES))[-DOCUMENTS:]


def test_long_and_short_texts_are_grouped_in_seconds(lone_node):
    with node_with_texts(lone_node).connect() as db:
        db.execute("SET statement_timeout = '15s'")
        answer = db.execute(f"SELECT count(*) FROM (SELECT DISTINCT body FROM ({LONG_FIRST}) a) b").fetchall()
    assert answer == [(DOCUMENTS + NOTES,)]


def test_a_sort_is_not_misled_by_many_long_texts_at_its_start(lone_node):
    node = node_with_texts(lone_node)
    node.sql("INSERT INTO documents SELECT repeat(md5(g::TEXT), 10000) FROM generate_series(100, 150) g")
    answer = node.sql(f"SELECT left(body, 32) FROM ({LONG_FIRST} ORDER BY 1 OFFSET {NOTES + 51}) last")
    assert answer == sorted((md5(str(number).encode()).hexdigest(),) for number in range(NOTES))[-DOCUMENTS:]
