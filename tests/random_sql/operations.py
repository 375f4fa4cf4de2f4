"""The scalar operators and functions, each with what is known of its result, and whether it may fail.

An operation takes a `Draw`, which makes its arguments, and the type that is wanted. PostgreSQL's `numeric` has no
limit and picks a scale for each value, so quotients are rounded, and results stay within 38 digits or are cast to them.
"""

import collections
import math

from . import spellings
from .syntax import Node, clause
from .values import (
    BIG, BOOL, DATE, DECIMAL, DOUBLE, DURATION, INEXACT, INT, INTEGERS, LARGEST, NUMBERS, SMALL, TEXT, TIMES, TIMESTAMP,
    TIMESTAMPTZ, TYPES, BYTES, ENDLESS, EXACT, REAL, TIME, UUID, INET, INTS, JSONB, MOOD, TEXTS, array, domain, family, literal, quoted,
)  # fmt: skip

OPERATIONS = collections.defaultdict(list)
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
PATTERNS = ["%", "a%", "%b", "_", "%a%", "a_c", "a\\_c", "\\%", "", "__%", "A%", "%é%", "abcdefgh%"]
REGEXES = ["^a", "b$", "a|b", "[a-c]+", "^.$", "\\d", "(a)(b)?", "\\s+", "^$"]
INTERVALS = ["1 day", "1 month", "-1 month", "1 year", "90 minutes", "1 second", "2 weeks", "1 month 1 day 01:00:00"]
UNITS = ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "milliseconds", "decade", "century"]
DAY_FIELDS = ["year", "quarter", "month", "week", "day", "dow", "isodow", "doy", "isoyear", "decade", "century"]
FORMATS = ["YYYY-MM-DD", "HH24:MI:SS", "YYYY-MM", "Mon DD, YYYY", "HH12:MI AM", "Dy", "YYYYMMDD HH24:MI:SS.MS"]


class MayFail(Exception):
    """Raised with an expression that fails for some values."""


def gives(*types, weight=1):
    def register(operation):
        for type in types:
            OPERATIONS[type] += [operation] * weight
        return operation

    return register


def fits(node):
    if node.sort == DECIMAL:
        return node.scale <= 38 and node.size < 10 ** (38 - node.scale)
    return node.size <= LARGEST.get(node.sort, math.inf)


def checked(node, fails=False):
    if node.sort == DECIMAL and not fits(node):
        raise MayFail(Node(DECIMAL, f"{{0}}::decimal(38, {node.scale})", (node,)) if node.scale <= 38 else None)
    if fails or not fits(node):
        raise MayFail(node)
    return node


def scale_as(type, node):
    """The scale of `node` once it has been converted to `type`."""
    return INEXACT if type == DOUBLE and node.sort == DECIMAL and node.scale else node.scale


def one_of(type, text, parts, among):
    """An expression whose value is that of one of `among`."""
    scales = {scale_as(type, node) for node in among}
    padded = len(scales) > 1 or any(node.padded for node in among)
    node = Node(type, text, tuple(parts), size=max(node.size for node in among), scale=max(scales), padded=padded)
    if type == DECIMAL and not fits(node):
        raise MayFail(None)
    return node


def simple(type, *templates, size=0, weight=1):
    """Operations that never fail. A template comes with the types of its arguments."""
    for text, *arguments in templates:

        def operation(draw, _, text=text, arguments=arguments):
            return Node(type, text, tuple(draw.argument(argument) for argument in arguments), size=size)

        gives(type, weight=weight)(operation)


# An argument may also be a small number, a literal out of a list, or what a function spells.
FEW, COUNT = "few", ["0", "1", "2", "5"]
PATTERN, REGEX = list(map(quoted, PATTERNS)), list(map(quoted, REGEXES))
INTERVAL = [f"INTERVAL '{interval}'" for interval in INTERVALS] + ["INTERVAL '3' DAY", "2 * INTERVAL '1 hour'"]
ZONE = ["'UTC'", "'America/New_York'", "'Asia/Kolkata'"]
UNIT, STRIDE = list(map(quoted, UNITS)), ["'15 minutes'", "INTERVAL '1 hour'", "INTERVAL '7 days'", "'10 seconds'"]

simple(BOOL, ("({0} AND {1})", BOOL, BOOL), ("({0} OR {1})", BOOL, BOOL), ("(NOT {0})", BOOL), weight=5)
simple(
    BOOL,
    ("({0} IS {1})", BOOL, ["TRUE", "FALSE", "UNKNOWN", "NOT TRUE", "NOT FALSE", "NOT UNKNOWN"]),
    ("({0} {1} {2})", TEXT, ["LIKE", "NOT LIKE", "ILIKE", "NOT ILIKE"], PATTERN),
    ("({0} LIKE replace({1}, '\\', '') || '%')", TEXT, TEXT),
    ("({0} LIKE {1} ESCAPE '!')", TEXT, ["'a!_c'", "'!%'", "'\\'", "'a%'"]),
    ("({0} {1} {2})", TEXT, ["~", "!~", "~*", "!~*"], REGEX),
    ("({0} SIMILAR TO {1})", TEXT, ["'(a|b)%'", "'a_c'", "'[a-c]+'"]),
    ("starts_with({0}, {1})", TEXT, TEXT),
    ("{0}::boolean", INT),
    ("(({0}, {1}) {4} ({2}, {3}))", INT, TEXT, BIG, TEXT, ["=", "<>", "<", ">="]),
    # No value is near the present, so it does not matter that the engines ask at different times.
    ("({0} {1} now() - {2})", TIMESTAMPTZ, ["<", "<=", ">", ">=", "=", "<>"], INTERVAL),
    ("(date_trunc({1}, now()) <= {0})", TIMESTAMP, ["'day'", "'hour'", "'month'"]),
    ("({0} {1} (ARRAY[{2}, {3}]))", INT, ["> ALL", "<= ANY", "<> ALL"], INT, INT),
    ("({0} = ANY ('{{1, 2, NULL}}'))", BIG),
    # Precedence.
    ("({0} OR {1} AND NOT {2})", BOOL, BOOL, BOOL),
    ("(NOT {0} = {1} IS NULL)", INT, INT),
    ("({0} IS DISTINCT FROM {1} AND {2})", INT, INT, BOOL),
    ("({0} BETWEEN {1} AND {2} OR {3})", INT, INT, INT, BOOL),
    ("({0} || {1} LIKE {2})", TEXT, TEXT, PATTERN),
)
simple(
    INT,
    ("{1}({0})", TEXT, ["length", "char_length", "octet_length", "bit_length"]),
    ("position({0} IN {1})", TEXT, TEXT),
    ("strpos({0}, {1})", TEXT, TEXT),
    ("{0}::integer", BOOL),
    ("regexp_count({0}, {1})", TEXT, REGEX),
    ("gcd({0}, {1})", FEW, FEW),
    ("width_bucket({0}, -2, 5, 3)", FEW),
    ("(- {0} ^ 2)::integer", FEW),
    ("num_nulls({0}, {1})", TEXT, INT),
    ("({0} {2} {1})", FEW, COUNT, ["<<", ">>"]),
    ("({0} - {1} * {2} % 5)", FEW, FEW, FEW),
    size=20_000,
)
simple(INT, ("ascii({0})", TEXT), ("({0} - {1})", DATE, DATE), size=4_000_000)
simple(
    TEXT,
    ("{1}({0})", TEXT, ["lower", "upper", "initcap", "reverse", "md5", "trim", "ltrim", "rtrim"]),
    ("({0} || {1})", TEXT, TEXT),
    ("({0}::text || {1} + {2})", TEXT, FEW, FEW),
    ("trim({2} {1} FROM {0})", TEXT, TEXT, ["BOTH", "LEADING", "TRAILING"]),
    ("{2}({0}, {1})", TEXT, TEXT, ["btrim", "ltrim", "rtrim"]),
    ("{2}({0}, {1})", TEXT, FEW, ["left", "right", "substr", "repeat", "lpad", "rpad"]),
    ("{3}({0}, {1}, {2})", TEXT, FEW, TEXT, ["lpad", "rpad"]),
    ("substring({0} FROM {1} FOR {2})", TEXT, FEW, COUNT),
    ("{3}({0}, {1}, {2})", TEXT, TEXT, TEXT, ["replace", "translate", "concat_ws"]),
    ("split_part({0}, {1}, {2})", TEXT, TEXT, ["1", "2", "-1"]),
    ("regexp_replace({0}, {1}, {2})", TEXT, REGEX, ["'x'", "'', 'g'", "'<\\&>', 'gi'"]),
    ("chr(100 + {0})", FEW),
    ("substring({0} FROM {1})", TEXT, REGEX),
    ("overlay({0} PLACING {1} FROM {2} FOR {3})", TEXT, TEXT, ["1", "2", "9"], FEW),
    ("format('%s-%s', {0}, {1})", TEXT, BOOL),
    ("to_hex({0})", INT),
    ("age({0}, {1})::text", TIMESTAMP, TIMESTAMP),
    ("({0} - {1})::text", TIMESTAMP, TIMESTAMP),
    ("({0} * {1})::text", INTERVAL, FEW),
    ("{0}::varchar(2)", TEXT),
    ("to_char({0}, {1})", TIMESTAMP, list(map(quoted, FORMATS))),
)
simple(DATE, ("({0} {2} {1})", DATE, FEW, ["+", "-"]), ("{0}::date", TIMESTAMP), ("CAST({0} AS date)", TIMESTAMPTZ))
simple(DATE, ("make_date(2000 + {0}, 2, 28)", FEW))
simple(TIMESTAMP, ("({0} {2} {1})", DATE, INTERVAL, ["+", "-"]), ("{0}::timestamp", DATE))
simple(TIMESTAMP, ("{0}::timestamp", TIMESTAMPTZ), ("({0} AT TIME ZONE {1})", TIMESTAMPTZ, ZONE))
simple(TIMESTAMPTZ, ("{0}::timestamptz", DATE), ("{0}::timestamptz", TIMESTAMP), ("to_timestamp({0})", INT))
simple(TIMESTAMPTZ, ("date_trunc({1}, {0})", DATE, UNIT), ("({0} AT TIME ZONE {1})", TIMESTAMP, ZONE))
for _type in (TIMESTAMP, TIMESTAMPTZ):
    simple(
        _type,
        ("({0} {2} {1})", _type, INTERVAL, ["+", "-"]),
        ("({0} + {1} * INTERVAL '1 minute')", _type, FEW),
        ("date_trunc({1}, {0})", _type, UNIT),
        (f"date_bin({{1}}, {{0}}, {_type} '2001-01-01 00:00:07')", _type, STRIDE),
    )


# Equal intervals may differ in their parts, so only a literal is printed, taken apart or added to a time.
SPELLED = spellings.interval
PARTS = ["epoch", "century", "decade", "year", "month", "day", "hour", "minute", "second", "milliseconds"]
simple(DURATION, ("({0} {2} {1})", DURATION, DURATION, ["+", "-"]), ("(-{0})", DURATION), ("({0} * {1})", DURATION, FEW))
simple(DURATION, ("({0} - {1})", TIMESTAMP, TIMESTAMP), ("({0} * INTERVAL '12 hours')", FEW))
simple(
    TEXT,
    ("({0} {1} {2})::text", SPELLED, ["*", "/"], ["1", "-3", "0.7", "7", "1.0000001"]),
    ("extract({1} FROM {0} - {2})::decimal(30, 6)::text", SPELLED, PARTS, INTERVAL),
    ("({0} - {1})::text::interval::text", SPELLED, INTERVAL),
    ("{0}::{1}::text", lambda chance: quoted(spellings.moment(chance)), TIMES),
    ("{0}::float8::text", spellings.number),
)


# The same goes for a numeric's scale, on which the digits of a quotient depend.
simple(EXACT, ("({0} {2} {1})", EXACT, EXACT, list("+-*")), ("({0} {2} {1})", EXACT, DECIMAL, list("+-*")), weight=2)
simple(EXACT, ("{1}({0})", EXACT, ["abs", "sign", "floor", "ceil", "round", "trim_scale"]), ("{0}::numeric", BIG))
simple(EXACT, ("{2}({0}, {1})", EXACT, FEW, ["round", "trunc"]), ("{2}({0}, nullif({1}, 0))", EXACT, EXACT, ["mod", "div"]))
simple(EXACT, ("(trim_scale({0}) / nullif(trim_scale({1}), 0))", EXACT, EXACT), ("sqrt(abs(trim_scale({0})))", EXACT))
simple(REAL, ("(-{0})", REAL), ("abs({0})", REAL), ("({0} {2} {1}::real)", REAL, FEW, list("+-")))
simple(REAL, ("{0}::real", BIG), ("{0}::real", DECIMAL), ("({0}::real / 3::real)", INT))
simple(UUID, ("md5({0})::uuid", TEXT), ("{0}::text::uuid", UUID))
simple(BYTES, ("({0} || {1})", BYTES, BYTES), ("sha256({0})", BYTES), ("convert_to({0}, 'UTF8')", TEXT))
simple(BYTES, ("decode(encode({0}, {1}), {1})", BYTES, ["'hex'", "'base64'", "'escape'"]))
simple(TIME, ("({0} {2} {1})", TIME, INTERVAL, list("+-")), ("{0}::time", TIMESTAMP), ("{0}::time(0)", TIME))
simple(TIMESTAMP, ("({0} + {1})", DATE, TIME))
simple(DURATION, ("({0} - {1})", TIME, TIME))
simple(INT, ("length({0})", BYTES), ("extract({1} FROM {0})::integer", TIME, ["hour", "minute", "second"]), size=20_000)
simple(TEXT, ("encode({0}, {1})", BYTES, ["'hex'", "'base64'", "'escape'"]), ("trim_scale({0})::text", EXACT))
for _type, _other in [(EXACT, INT), (EXACT, DECIMAL), (EXACT, DOUBLE), (REAL, BIG), (REAL, DECIMAL), (REAL, DOUBLE)]:
    simple(BOOL, ("({0} {2} {1})", _type, _other, COMPARISONS))
for _type in ENDLESS:
    simple(_type, ("({0} {2} {1})", _type, INTERVAL, list("+-")), ("date_trunc({1}, {0})", _type, UNIT))
    simple(_type, (f"({{0}}::date - {{1}})::{_type}", _type, FEW), (f"({{0}} AT TIME ZONE {{1}})::{_type}", _type, ZONE))
    simple(_type, (f"{{0}}::{_type}", TIMESTAMP))
    simple(BOOL, ("isfinite({0})", _type), ("({0} {1} now() - {2})", _type, COMPARISONS[:7], INTERVAL))
    simple(TEXT, ("to_char({0}, 'YYYY-MM-DD')", _type))
    simple(TIME, ("{0}::time", _type))

KEY, PATH = ["'a'", "'b'", "0", "1", "(-1)"], ["'{a}'", "'{b,1}'", "'{a,a}'", "'{}'", "'{0}'"]
simple(JSONB, ("({0} -> {1})", JSONB, KEY), ("({0} #> {1})", JSONB, TEXTS), ("({0} || {1})", JSONB, JSONB))
simple(JSONB, ("jsonb_strip_nulls({0})", JSONB), ("(jsonb_build_array({0}, {1}) - {2})", JSONB, TEXT, KEY))
simple(JSONB, ("jsonb_set(jsonb_build_object('a', {0}, 'c', {1}), '{{b}}', {2})", INT, TEXTS, JSONB), ("{0}::json::jsonb", JSONB))
for _type in (BOOL, BIG, TEXT, DATE, TIMESTAMPTZ, UUID, INTS):
    simple(JSONB, (f"to_jsonb({{0}}::{_type})", _type))
simple(TEXT, ("({0} ->> {1})", JSONB, KEY), ("({0} #>> {1})", JSONB, PATH), ("jsonb_typeof({0})", JSONB))
simple(TEXT, ("({0})[{1}]", TEXTS, FEW), ("array_to_string({0}, '/', '-')", INTS), ("json_build_array({0})::text", TEXTS))
simple(BOOL, ("({0} {2} {1})", JSONB, JSONB, ["@>", "<@"]), ("({0} ? {1})", JSONB, TEXT))
simple(BOOL, ("({0} {2} {1})", JSONB, TEXTS, ["?|", "?&"]))
simple(INTS, ("ARRAY[{0}, {1}]", INT, INT), ("array_positions({0}, {1})", TEXTS, TEXT))
simple(TEXTS, ("ARRAY[{0}::text]", TEXT), ("string_to_array({0}, {1})", TEXT, ["','", "NULL", "'b'"]), ("{0}::text[]", INTS))
simple(MOOD, ("{0}::text::mood", MOOD), ("(ARRAY[{0}, {1}])[{2}]", MOOD, MOOD, FEW))
simple(INET, ("network({0})::inet", INET), ("host({0})::inet", INET))
simple(BOOL, ("({0} {2} {1})", INET, INET, ["<<", "<<=", ">>", ">>=", "&&"]))
for _type, _item in [(INTS, INT), (TEXTS, TEXT)]:
    simple(_type, ("({0} || {1})", _type, _type), (f"({{0}} || {{1}}::{_item})", _type, _item), ("({0})[{1}:{2}]", _type, FEW, FEW))
    simple(_type, (f"array_remove({{0}}, {{1}}::{_item})", _type, _item))
    simple(BOOL, ("({0} {2} {1})", _type, _type, ["@>", "<@", "&&"]))
    simple(BOOL, ("({0} {2} {3} ({1}))", _item, _type, COMPARISONS[:7], ["ANY", "ALL"]))
    simple(INT, ("cardinality({0})", _type), (f"array_position({{0}}, {{1}}::{_item})", _type, _item), size=10**6)


@gives(BOOL, weight=24)
def compare(draw, _):
    left = draw.any()
    return Node(BOOL, f"({{0}} {draw.pick(COMPARISONS)} {{1}})", (left, draw.comparable(left.sort)))


@gives(BOOL, weight=4)
def compare_with_untyped(draw, _):
    left = draw.any()
    text = draw.pick([None, *domain(draw.chance, left.sort, draw.chance.random() < 0.2).values * 3])
    return Node(BOOL, f"({{0}} {draw.pick(COMPARISONS)} {{1}})", (left, clause(quoted(text))))


@gives(BOOL, weight=4)
def is_null(draw, _):
    return Node(BOOL, draw.pick(["({0} IS NULL)", "({0} IS NOT NULL)"]), (draw.any(),))


@gives(BOOL, weight=5)
def among(draw, _):
    left = draw.any()
    forms = ["IN ({1}, {2})", "NOT IN ({1}, {2})", "IN ({1}, NULL, {2})", "BETWEEN {1} AND {2}"]
    forms += ["NOT BETWEEN {1} AND {2}", "BETWEEN SYMMETRIC {1} AND {2}"] + ["= ANY (ARRAY[{1}, {2}])"] * (left.sort not in (INTS, TEXTS))
    others = draw.of(left.sort), draw.of(left.sort)
    one_of(left.sort, "", (), (left, *others))
    return Node(BOOL, f"({{0}} {draw.pick(forms)})", (left, *others))


@gives(BOOL, weight=3)
def among_mixed(draw, _):
    """Quoted items take the type that the whole list has in common, which may be wider than that of the value."""
    left = draw.any()
    type = draw.pick(family(left.sort))
    typed = literal(draw.chance, type)
    untyped = clause(quoted(draw.pick(domain(draw.chance, type, extreme=False).values)))
    forms = ["IN ({1}, {2})", "NOT IN ({2}, {1})", "= ANY (ARRAY[{2}, {1}])", "< ALL (ARRAY[{1}, {2}])"]
    forms = forms[:2] if type in (INTS, TEXTS) else forms
    return Node(BOOL, f"({{0}} {draw.pick(forms)})", (left, typed, untyped))


@gives(BOOL, weight=4)
def quantified(draw, _):
    left = draw.any()
    if left.sort in (INTS, TEXTS):
        raise MayFail(None)
    test = f"{draw.pick(COMPARISONS[:7])} {draw.pick(['ANY', 'ALL'])}"
    return Node(BOOL, f"({{0}} {test} ({{1}}))", (left, array(draw.chance, draw.pick(family(left.sort)))))


@gives(BOOL)
def compare_durations(draw, _):
    type = draw.pick([TIMESTAMP, TIMESTAMPTZ])
    return Node(BOOL, "({0} - {1} > {2})", (draw.of(type), draw.of(type), draw.argument(INTERVAL)))


@gives(*TYPES, weight=4)
def choose(draw, type):
    values = draw.mixed(type)
    if draw.chance.random() < 0.5:
        forms = ["coalesce({0}, {1})", "greatest({0}, {1})", "least({0}, {1})", "coalesce({0}, NULL, {1})"]
        return one_of(type, draw.pick(forms), values, values)
    if draw.chance.random() < 0.3:
        subject = draw.any()
        parts = *values, subject, draw.of(subject.sort)
        return one_of(type, "CASE {2} WHEN {3} THEN {0} ELSE {1} END", parts, values)
    form = draw.pick(["CASE WHEN {2} THEN {0} ELSE {1} END", "CASE WHEN {2} THEN {0} WHEN {3} THEN {1} END"])
    return one_of(type, form, (*values, *(draw.of(BOOL) for _ in range(form.count("WHEN")))), values)


@gives(*TYPES)
def null_if(draw, type):
    """An integer beside a decimal or a double becomes one. Otherwise the first argument keeps its type."""
    if type in (DECIMAL, DOUBLE):
        value, other = draw.mixed(type)
    else:
        value, other = draw.of(type), draw.of(draw.pick(INTEGERS if type in INTEGERS else family(type)))
    return one_of(type, "nullif({0}, {1})", (value, other), [value])


@gives(*NUMBERS, weight=6)
def arithmetic(draw, type):
    operator, (left, right) = draw.pick("+-*"), draw.mixed(type)
    scales = scale_as(type, left), scale_as(type, right)
    if operator == "*":
        size, scale = max(left.size, 1) * max(right.size, 1), sum(scales)
    else:
        size, scale = left.size + right.size, max(scales)
    node = Node(type, f"({{0}} {operator} {{1}})", (left, right), size=size, scale=scale)
    underflows = type == DOUBLE and operator == "*" and scale >= INEXACT
    return checked(node.but(padded=left.padded or right.padded), underflows)


@gives(*NUMBERS, weight=3)
def divide(draw, type):
    operator, (left, right) = draw.pick("/" if type == DOUBLE else "/%"), draw.mixed(type)
    guards = ["({0} @ nullif({1}, 0))", "CASE WHEN {1} <> 0 THEN {0} @ {1} END"][right.sort == SMALL :]
    text = "({0} @ {1})" if draw.may_fail else draw.pick(guards)
    node = Node(type, text.replace("@", operator), (left, right), size=left.size, padded=True)
    if type == DOUBLE:
        node = node.but(size=left.size * 2**right.scale, scale=INEXACT)
        return checked(node, draw.may_fail or max(scale_as(type, left), scale_as(type, right)) >= INEXACT)
    if operator == "/" and type == DECIMAL:
        if left.size * 10**right.scale > 10**20 or right.size * 10**right.scale > 1000 or left.scale > 4:
            raise MayFail(None)
        precise = node.text.replace("{0}", "{0}::numeric(200, 60)")
        size = left.size * 10**right.scale + 1
        node = node.but(text=f"round({node.text}, 2)", reference=f"round({precise}, 2)", size=size, scale=2)
        return checked(node, draw.may_fail)
    return checked(node.but(scale=max(left.scale, right.scale)), draw.may_fail)


@gives(*NUMBERS)
def sign(draw, type):
    value = draw.of(type)
    text = draw.pick(["(-{0})", "abs({0})", "(+{0})"] + ["sign({0})"] * (type in (DECIMAL, DOUBLE)))
    node = one_of(type, text, [value], [value]).but(padded=value.padded or "sign" in text)
    return checked(node) if type in INTEGERS else node


@gives(*INTEGERS)
def bits(draw, type):
    left, right = draw.mixed(type)
    text = draw.pick(["({0} & {1})", "({0} | {1})", "({0} # {1})", "(~{0} & {1})", "mod({0}, nullif({1}, 0)::@)"])
    size = min(2 * max(left.size, right.size) + 1, LARGEST[type] + 1)
    return Node(type, text.replace("@", type), (left, right), size=size)


@gives(DECIMAL, DOUBLE, weight=2)
def rounded(draw, type):
    value, places = draw.of(type), draw.pick([None, 0, 1, 3, -1]) if type == DECIMAL else None
    if places is None:
        text = draw.pick(["round({0})", "trunc({0})", "ceil({0})", "floor({0})"])
    else:
        text = f"{draw.pick(['round', 'trunc'])}({{0}}, {places})"
    node = Node(type, text, (value,), size=value.size + 10, scale=max(places or 0, 0))
    return checked(node) if type == DECIMAL else node


@gives(DOUBLE, weight=2)
def mathematics(draw, _):
    value = draw.of(DOUBLE)
    # The last bit of these depends on the library that computes them, so they are compared to about nine places here,
    # and more closely by a test of their own. A cube that a float can hold is exact in any library.
    near = "(round({} * 1e9::float8) / 1e9::float8)".format
    exp = near("ln(exp({0}))")
    cube = "({0} ^ 3)" if value.size * 2**value.scale < 2**17 else near("atan({0} ^ 3)")
    forms = ["sqrt(abs({0}))", near("ln(abs({0}) + 1)"), exp, "power({0}, 2)", cube]
    forms += [near("atan({0})"), near("cos({0})")]
    if draw.may_fail:
        forms = ["sqrt({0})", near("ln({0})"), near("log({0})"), exp, "power({0}, 0.5)", "power({0}, -1)"]
        forms += [near("asin({0})")]
    node = Node(DOUBLE, draw.pick(forms), (value,), size=10**9, scale=INEXACT)
    return checked(node, draw.may_fail or value.size > 20 or value.scale >= INEXACT)


@gives(*NUMBERS, weight=3)
def convert(draw, type):
    value = draw.of(draw.pick(NUMBERS))
    node = Node(type, draw.pick(["{0}::@", "CAST({0} AS @)"]), (value,), size=value.size + 1)
    if type != DECIMAL:
        node = node.but(text=node.text.replace("@", type))
        return node.but(scale=scale_as(type, value)) if type == DOUBLE else checked(node)
    digits, scale = draw.pick([(4, 1), (10, 2), (20, 0), (38, 6)])
    node = node.but(text=node.text.replace("@", f"decimal({digits}, {scale})"), scale=scale)
    if node.size >= 10 ** (digits - scale):
        # A decimal has no NaN.
        raise MayFail(node.but(parts=(Node(DOUBLE, "nullif({0}, 'NaN')", (value,)),)) if value.sort == DOUBLE else node)
    return node


@gives(TEXT, weight=3)
def printed(draw, _):
    value = draw.any()
    if value.sort in (DURATION, EXACT) or (value.sort == DECIMAL and value.padded):
        raise MayFail(None)
    if value.sort == DOUBLE:
        # Which of 0 and -0 stands for both is anyone's choice.
        value = Node(DOUBLE, "({0} + 0)", (value,))
    if value.sort == REAL:
        value = Node(REAL, "({0} + 0::real)", (value,))
    return Node(TEXT, draw.pick(["{0}::text", "concat({0}, '/')", "('<'::text || {0})"]), (value,))


@gives(BOOL, *INTEGERS, DOUBLE)
def parsed(draw, type):
    raise MayFail(Node(type, f"{{0}}::{type}", (draw.of(TEXT),)))


@gives(BOOL, *INTEGERS, *TIMES, DURATION)
def printed_and_parsed(draw, type):
    value = draw.of(type)
    return one_of(type, f"{{0}}::text::{type}", [value], [value])


@gives(DECIMAL, DOUBLE, weight=2)
def field(draw, type):
    value = draw.of(draw.pick(TIMES))
    name = draw.pick(DAY_FIELDS + ["epoch"] + ["hour", "minute", "second", "epoch"] * (value.sort != DATE))
    text = f"extract({name} FROM {{0}})" if type == DECIMAL else f"date_part('{name}', {{0}})"
    scale = 0 if name not in ("second", "epoch") else 6 if type == DECIMAL else INEXACT
    return Node(type, text, (value,), size=10**12 if name == "epoch" else 20_000, scale=scale, padded=True)


@gives(DECIMAL)
def seconds_between(draw, _):
    parts = draw.of(TIMESTAMP), draw.of(TIMESTAMP)
    return Node(DECIMAL, "extract(epoch FROM {0} - {1})", parts, size=10**12, scale=6)


def narrower(type):
    kin = family(type)
    return kin[: kin.index(type) + 1]
