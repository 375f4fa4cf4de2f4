"""Queries about the catalog take values for values, and show relations and types by name, as PostgreSQL does."""

import psycopg
import pytest

# A cast to regtype sends a query to the planner for tools.
FOR_TOOLS = "'int4'::regtype IS NOT NULL"


@pytest.mark.parametrize("text", [r"none\' OR true) > 0) --", r"none\') OR (true", "two '' quotes", "ends in \\"])
def test_a_parameter_never_becomes_sql(db, text):
    db.execute("CREATE TABLE t (a INT)")
    tables = "FROM information_schema.tables WHERE"
    for query, value, expected in [
        (f"SELECT EXISTS (SELECT 1 {tables} table_name = %s), {FOR_TOOLS}", text, False),
        (f"SELECT count(*), {FOR_TOOLS} {tables} table_name = ANY (ARRAY[%s, 't'])", text, 1),
        (f"SELECT %s::name, {FOR_TOOLS} {tables} table_name = 't'", text, text),
        (f"SELECT (SELECT %s::text), {FOR_TOOLS} {tables} table_name = 't'", text, text),
    ]:
        assert db.execute(query, [value]).fetchall() == [(expected, True)], query


def test_an_array_of_a_subquery_that_has_rows_is_not_taken_for_empty(db):
    db.execute("CREATE TABLE t (a INT)")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute("SELECT ARRAY(SELECT tablename FROM pg_tables)")


@pytest.mark.xfail(strict=False, reason="the planner for tools takes the greatest of the rows")
def test_a_subquery_that_stands_for_one_value_may_not_have_two_rows(db):
    with pytest.raises(psycopg.Error):
        db.execute(f"SELECT (SELECT relname FROM pg_class), {FOR_TOOLS}")


def test_a_relation_or_a_type_is_shown_by_name_and_compared_by_number(db):
    db.execute('CREATE TABLE orders (id INT); CREATE TABLE "Mixed" (id INT)')
    for query, expected in {
        "SELECT to_regclass('orders')": "orders",
        "SELECT to_regclass('public.orders')::text": "orders",
        "SELECT to_regclass('nothing')": None,
        "SELECT coalesce(to_regclass('nothing'), to_regclass('orders'))": "orders",
        "SELECT (SELECT to_regclass('orders'))": "orders",
        "SELECT 'in ' || to_regclass('orders')": "in orders",
        "SELECT to_regclass('orders')::text = 'orders'": True,
        "SELECT CASE WHEN true THEN to_regclass('orders') END": "orders",
        """SELECT to_regclass('"Mixed"')""": '"Mixed"',
        "SELECT to_regtype('int4')": "integer",
        "SELECT 'orders'::regclass FROM pg_class LIMIT 1": "orders",
        "SELECT 'int4'::regtype::text FROM pg_class LIMIT 1": "integer",
        "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass('orders')": "id",
        "SELECT attname FROM pg_attribute WHERE attrelid = 'orders'::regclass": "id",
    }.items():
        assert db.execute(query).fetchall() == [(expected,)], query
    assert db.execute("SELECT to_regclass('orders')::text").description[0].name == "to_regclass"
