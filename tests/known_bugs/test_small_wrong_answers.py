"""Answers and errors that differ from PostgreSQL's in corners of SQL."""

import contextlib

import psycopg
import pyarrow as pa
from harness import Producer
from harness.known import KnownIssue, certain_known_issue, known_error

pytestmark = certain_known_issue


def test_case_guards_the_join_of_a_subquery_that_no_row_reaches(db):
    db.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (0), (1)")
    guarded = "EXISTS (SELECT FROM t a JOIN t b ON 10 / a.n = b.n WHERE a.n = t.n)"
    with known_error(psycopg.errors.DivisionByZero):
        db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT n FROM t WHERE CASE WHEN n > 1 THEN {guarded} ELSE true END")
        assert sorted(db.execute("TABLE v")) == [(0,), (1,)]


def test_a_char_equals_an_item_of_a_stored_array_that_has_trailing_blanks(db):
    db.execute("CREATE TABLE t (code CHAR(3), codes VARCHAR[]); INSERT INTO t VALUES ('a', ARRAY['a '])")
    if db.execute("SELECT code = ANY (codes) FROM t").fetchall() == [(False,)]:
        raise KnownIssue("the blank counted")


def test_an_indexs_columns_are_printed_with_their_bounds(db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
    [(printed,)] = db.execute("SELECT indkey::int2[]::text FROM pg_index WHERE indrelid = 't'::regclass").fetchall()
    if printed == "{1}":
        raise KnownIssue(printed)
    assert printed == "[0:0]={1}"


def test_a_producers_list_of_bool8_is_not_stored_as_numbers(cluster, db):
    db.execute("CREATE TABLE t (flags INT[])")
    flags = pa.ListArray.from_arrays([0, 1], pa.ExtensionArray.from_storage(pa.bool8(), pa.array([7], pa.int8())))
    with Producer(cluster[0], "t") as producer, contextlib.suppress(pa.ArrowException):
        producer.write(1, {"flags": flags})
    if db.execute("TABLE t").fetchall() == [([7],)]:
        raise KnownIssue("true was stored as 7")
