"""The rest of docs/functions.md, in forms that never fail. The commoner functions are in `operations`.

`JSON`, `CITEXT` and `CIDR` are no columns' types, as any column may be sorted or grouped. They are cast to within an operation.
"""

from .operations import FEW, KEY, PATH, REGEX, ZONE, gives, simple
from .syntax import Node
from .values import (
    BOOL,
    BYTES,
    DATE,
    DURATION,
    EXACT,
    INET,
    INT,
    INTS,
    JSONB,
    TEXT,
    TEXTS,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
)

# These make an object and an array of any document.
OBJECT, ARRAY = "(CASE WHEN jsonb_typeof({0}) = 'object' THEN {0} END)", "({0} || '[]')"
# A call, the type of its argument, and those of its columns.
FUNCTIONS_OF_ROWS = [
    ("unnest({0})", INTS, [INT]),
    ("unnest({0}, ARRAY[1, 2])", TEXTS, [TEXT, INT]),
    ("generate_subscripts({0}, 1)", TEXTS, [INT]),
    ("string_to_table({0}, 'b')", TEXT, [TEXT]),
    ("regexp_split_to_table({0}, '[b ]*')", TEXT, [TEXT]),
    ("regexp_matches({0}, '(a)|(b)', 'gi')", TEXT, [TEXTS]),
    ("generate_series({0} % 4, 2)", INT, [INT]),
    ("generate_series({0} % 3, -1.0, -0.75)", INT, [EXACT]),
    ("generate_series({0}, {0} + INTERVAL '70 days', '1 month')", TIMESTAMP, [TIMESTAMP]),
    ("generate_series({0} + 1, {0}, '-12 hours')", DATE, [TIMESTAMPTZ]),
    (f"jsonb_array_elements({ARRAY})", JSONB, [JSONB]),
    (f"jsonb_each({OBJECT})", JSONB, [TEXT, JSONB]),
]

for _json in ("json", "jsonb"):
    FUNCTIONS_OF_ROWS += [
        (f"{_json}_array_elements_text({ARRAY}::{_json})", JSONB, [TEXT]),
        (f"{_json}_each_text({OBJECT}::{_json})", JSONB, [TEXT, TEXT]),
        (f"{_json}_object_keys({OBJECT}::{_json})", JSONB, [TEXT]),
    ]
    simple(INT, (f"{_json}_array_length({ARRAY}::{_json})", JSONB), size=10**6)
    simple(
        TEXT,
        (f"{_json}_extract_path({{0}}::{_json}, 'b', {{1}})::text", JSONB, TEXT),
        (f"{_json}_extract_path_text({{0}}::{_json}, {{1}})", JSONB, TEXT),
        (f"{_json}_object(ARRAY['k', {{0}}, 'a', {{1}}])::text", TEXT, TEXT),
    )
simple(
    TEXT,
    ("({0}::json {2} {1})::text", JSONB, KEY, ["->", "->>"]),
    ("({0}::json {2} {1})::text", JSONB, PATH, ["#>", "#>>"]),
    ("{1}({0}::json)::text", JSONB, ["json_typeof", "json_strip_nulls"]),
    ("jsonb_pretty({0})", JSONB),
    ("json_build_object('k', {0}, 'a', {1})::text", TEXT, JSONB),
    ("{1}({0})::text", TEXTS, ["to_json", "array_to_json", "array_dims"]),
    ("row_to_json(ROW({0}, {1}))::text", INT, TIMESTAMPTZ),
)
simple(JSONB, (f"jsonb_insert({ARRAY}, '{{{{1}}}}', {{1}}, {{2}})", JSONB, JSONB, BOOL))
simple(BOOL, ("jsonb_exists({0}, {1})", JSONB, TEXT), ("jsonb_exists_{2}({0}, {1})", JSONB, TEXTS, ["any", "all"]))

for _array, _item in [(INTS, INT), (TEXTS, TEXT)]:
    simple(
        _array,
        ("array_cat({0}, {1})", _array, _array),
        (f"array_append({{0}}, {{1}}::{_item})", _array, _item),
        (f"trim_array(array_prepend({{1}}::{_item}, {{0}}), 1)", _array, _item),
        (f"array_replace({{0}}, {{1}}::{_item}, {{2}}::{_item})", _array, _item, _item),
    )
simple(INT, ("array_{1}({0}, 1)", INTS, ["length", "lower", "upper"]), ("array_ndims({0})", TEXTS), size=10**6)

simple(INT, ("{1}({0})", INET, ["family", "masklen"]), ("lcm({0}, {1})", FEW, FEW), ("num_nonnulls({0})", JSONB), size=128)
simple(INT, ("min_scale({0})", EXACT), ("scale(trim_scale({0}))", EXACT), size=20_000)
simple(INET, ("{0}::cidr::inet", INET))
simple(BYTES, ("{1}({0})", BYTES, ["sha224", "sha384", "sha512"]))
simple(BOOL, ("regexp_like({0}, {1})", TEXT, REGEX))
simple(TEXTS, ("regexp_{2}({0}, {1})", TEXT, REGEX, ["match", "split_to_array"]))
simple(
    TEXT,
    ("{1}({0}::text)", TEXT, ["quote_ident", "quote_literal", "quote_nullable"]),
    ("regexp_substr({0}, {1})", TEXT, REGEX),
    ("convert_from(convert_to({0}, 'UTF8'), 'UTF8')", TEXT),
    ("text({0})", INET),
    *(("to_char({0}, {1})", type, ["'FM9,990.99'", "'999.00'", "'0000'"]) for type in (INT, EXACT)),
)

# The last bit of a float's function depends on the library that computes it, so each is compared to four places.
simple(
    INT,
    ("({1}({0}::float8) * 9973)::integer", FEW, ["sin", "tan", "sinh", "cosh", "tanh", "asinh", "cbrt", "degrees", "radians"]),
    ("({1}({0}::float8 / 11) * 9973)::integer", FEW, ["acos", "atanh", "ceiling"]),
    ("({1}(abs({0}) + pi()) * 9973)::integer", FEW, ["acosh", "log10"]),
    ("(cot({0} + 0.5::float8) * 9973)::integer", FEW),
    ("(atan2({0}, {1}) * 9973)::integer", FEW, FEW),
    ("pow({0}::numeric, 3)::integer", FEW),
    ("character_length({0})", TEXT),
    size=2 * 10**8,
)

simple(DURATION, ("make_interval(0, {0}, 0, {1}, {2})", FEW, FEW, FEW))
simple(TIME, ("make_time(10 + {0}, 30 + {1}, 1.5)", FEW, FEW))
simple(DATE, ("to_date((2000 + {0})::text || '-02-28', 'YYYY-MM-DD')", FEW))
simple(TIMESTAMP, ("make_timestamp(2024, 2, 15 + {0}, 1, 2, 3.5)", FEW), ("timezone({1}, {0})", TIMESTAMPTZ, ZONE))
simple(TIMESTAMPTZ, ("make_timestamptz(2024, 2, 15 + {0}, 1, 2, 3.5)", FEW))


@gives(TIMESTAMPTZ)
def time_bucket(draw, type):
    theirs = "date_bin('7 days', {0}, TIMESTAMPTZ '2000-01-03')"
    return Node(type, "time_bucket('7 days', {0})", (draw.of(type),), theirs)


@gives(TIMESTAMPTZ)
def time_bucket_of_a_date(draw, type):
    theirs = "date_bin('7 days', ({0})::timestamp, '2000-01-04')::timestamptz"
    return Node(type, "time_bucket('7 days', ({0})::date, INTERVAL '1 day')", (draw.of(DATE),), theirs)


@gives(BOOL)
def without_case(draw, type):
    """PostgreSQL has `CITEXT` only in an extension, which compares in lower case."""
    operator, parts = draw.pick(["=", "<>", "<", ">="]), (draw.of(TEXT), draw.of(TEXT))
    return Node(type, f"({{0}}::citext {operator} {{1}}::citext)", parts, f"(lower({{0}}) {operator} lower({{1}}))")
