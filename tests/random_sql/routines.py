"""Functions that both engines are given, and calls of them. Overloads, defaults, strictness and bodies with queries are among them."""

from .operations import MayFail, gives, one_of
from .syntax import Node
from .values import BIG, BOOL, DATE, INT, TEXT

CREATE_FUNCTIONS = [
    *(
        f"CREATE FUNCTION either(test BOOLEAN, a {type}, b {type} DEFAULT NULL) RETURNS {type} LANGUAGE sql"
        " RETURN CASE WHEN test THEN a ELSE b END"
        for type in (INT, BIG, TEXT, DATE)
    ),
    "CREATE FUNCTION is_given(INT) RETURNS BOOLEAN STRICT LANGUAGE sql AS 'SELECT either(true, $1) IS NOT NULL'",
    # Its first argument is used in one branch by itself, and in the other by a subquery.
    """CREATE FUNCTION is_among(INT, INT, INT) RETURNS BOOLEAN
        RETURN CASE WHEN $2 = $3 THEN $1 = $2 ELSE $1 IN (SELECT $2 UNION ALL SELECT $3) END""",
    """CREATE FUNCTION step_below(n BIGINT) RETURNS INT LANGUAGE sql
        AS $$ SELECT i FROM (VALUES (-1), (0), (2), (100)) steps (i) WHERE i <= n ORDER BY i DESC; $$""",
    """CREATE FUNCTION word_for(i INT) RETURNS TEXT LANGUAGE sql
        AS $$ SELECT max(x) FROM (VALUES (0, 'a'), (1, 'b'), (1, 'c')) words (i, x) WHERE i = word_for.i $$""",
]


def operands(draw, *types):
    # A write's expressions are also given to earlier releases, and only queries can have subqueries.
    if not draw.subquery:
        raise MayFail(None)
    return tuple(draw.of(type) for type in types)


@gives(INT, BIG, TEXT, DATE)
def either(draw, type):
    test, *values = operands(draw, BOOL, *[type] * draw.pick([1, 2, 2]))
    given = "".join(f", ({{{at + 1}}})::{type}" for at in range(len(values)))
    return one_of(type, f"either({{0}}{given})", [test, *values], values)


@gives(BOOL)
def tested(draw, _):
    if draw.pick([True, False]):
        return Node(BOOL, "is_given({0})", operands(draw, INT))
    return Node(BOOL, "is_among({0}, {1}, {2})", operands(draw, INT, INT, INT))


@gives(INT, TEXT)
def looked_up(draw, type):
    if type == INT:
        return Node(INT, "step_below({0})", operands(draw, draw.pick([INT, BIG])), size=100)
    return Node(TEXT, "word_for({0})", operands(draw, INT))
