"""Types, and the few values of each that tables and literals are drawn from, so that duplicates and matches abound."""

import math
from dataclasses import dataclass
from decimal import Decimal

from .syntax import Node

BOOL, SMALL, INT, BIG, DECIMAL, DOUBLE = "boolean", "smallint", "integer", "bigint", "numeric", "double precision"
TEXT, DATE, TIMESTAMP, TIMESTAMPTZ = "text", "date", "timestamp", "timestamptz"
DURATION = "interval"
# These meet other types only in operations of their own. The first has a scale for each value, and the last two may be infinite.
EXACT, REAL, UUID, BYTES, TIME = "decimal", "real", "uuid", "bytea", "time"
ENDLESS = ["timestamp(3)", "timestamptz(0)"]
JSONB, INTS, TEXTS = "jsonb", "integer[]", "text[]"
MOOD, INET = "mood", "inet"
CREATE_MOOD = "CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', '', 'NULL', 'a b', 'é')"
INTEGERS = [SMALL, INT, BIG]
NUMBERS = [*INTEGERS, DECIMAL, DOUBLE]
TIMES = [DATE, TIMESTAMP, TIMESTAMPTZ]
TYPES = [BOOL, *NUMBERS, TEXT, *TIMES, DURATION, EXACT, REAL, UUID, BYTES, TIME, *ENDLESS, JSONB, INTS, TEXTS, MOOD, INET]
# PostgreSQL's numbers for each type, and for an array of it.
OIDS = {BOOL: (16, 1000), SMALL: (21, 1005), INT: (23, 1007), BIG: (20, 1016), DECIMAL: (1700, 1231)}
OIDS |= {DOUBLE: (701, 1022), TEXT: (25, 1009), DATE: (1082, 1182), TIMESTAMP: (1114, 1115)}
OIDS |= {TIMESTAMPTZ: (1184, 1185), DURATION: (1186, 1187)}
OIDS |= {EXACT: OIDS[DECIMAL], REAL: (700, 1021), UUID: (2950, 2951), BYTES: (17, 1001), TIME: (1083, 1183)}
OIDS |= dict(zip(ENDLESS, [OIDS[TIMESTAMP], OIDS[TIMESTAMPTZ]]))
OIDS |= {JSONB: (3802, 3807), INTS: (1007, None), TEXTS: (1009, None), MOOD: (0, 0), INET: (869, 1041)}
LARGEST = {SMALL: 2**15 - 1, INT: 2**31 - 1, BIG: 2**63 - 1, DOUBLE: 1e300}
# The scale of a double that is not a short binary fraction, so that PostgreSQL's sum of it depends on the order.
INEXACT = 99

WORDS = ["", "a", "b", "ab", "A", "abc", "a b", " a ", "é", "1"]
ODD_WORDS = ["%", "a_c", "it's", "\\", "-12", " 7 ", "1.5", "1e2", "true", "NaN", "2024-02-29", "日本語", "🙂", "Éa"]
ODD_WORDS += ["a,b,,c", "abcdefgh", "abcdefghi", "abcdefghijklmnopq", "abcdefghijklmnopr", "z" * 70, "99999999999"]
DOUBLES = ["0", "1", "-1", "2", "0.5", "1.5", "2.5", "-2.5", "0.25", "3"]
ODD_DOUBLES = ["NaN", "Infinity", "-Infinity", "-0", "1.7976931348623157e308", "-1e308", "5e-324", "0.1", "1e15"]
ODD_DOUBLES += ["9007199254740993", "2147483647.5", "9223372036854775807", "1e-5", "123456.789"]
DAYS = ["2024-01-31", "2024-02-29", "2024-03-01", "2023-12-31", "2024-01-01", "2021-01-03"]
ODD_DAYS = [
    "0001-01-01",
    "9999-12-31",
    "1969-12-31",
    "1970-01-01",
    "2000-01-01",
    "1900-02-28",
    "1582-10-10",
    "2262-04-12",
]
# Some are equal, and yet not the same. Which of them stands for both is anyone's choice, so answers are compared by length.
DURATIONS = ["1 day", "24 hours", "1 mon", "30 days", "0", "1 day -24 hours", "90 minutes"]
ODD_DURATIONS = ["-1 mons +3 days", "1 year", "360 days", "0.000001 seconds", "-00:00:00.5", "1000 years", "720 hours"]
HOURS = ["00:00:00", "00:00:00", "12:30:00", "23:59:59.999999", "00:00:00.000001", "07:14:59.5"]
MOMENTS = ["infinity", "-infinity", "2024-01-31", "2024-02-29 23:59:59.9995", "2024-03-10 07:00:00.25"]
# The ordinary values of each of these types, and the odd ones.
LISTED = {
    EXACT: (
        ["0", "0.00", "1", "1.0", "1.000", "-1.0", "0.5", "2", "10"],
        ["1e-30", "1.000000000000000001", "9" * 80, "-0." + "9" * 80, "-1e45", "9.99", "100.50"],
    ),
    REAL: (DOUBLES, ["NaN", "Infinity", "-Infinity", "3.4028235e38", "1e-45", "0.1", "16777216", "1234567", "1e-5"]),
    UUID: (
        [f"{digit * 8}-0000-4000-8000-00000000000{last}" for digit in "08f" for last in "01"],
        ["0" * 32, "F" * 32, "{" + "7f" * 16 + "}", "-".join(["a0ee"] * 8)],
    ),
    BYTES: (["", "a", "ab", "\\x00", "\\x6100", "\\xff"], ["\\\\", "é", "\\001\\377", "\\x" + "80" * 17, "z" * 57, "\\xDE AD"]),
    TIME: (["00:00", "12:30", "07:14:59.5", "1:02 pm"], ["24:00", "23:59:59.999999", "00:00:00.000001", "040506"]),
    # No two numbers are equal and yet differ, since either could then stand for both.
    JSONB: (
        ["1", '"a"', "null", "[]", '[1, "a"]', '{"a": 1}', '{"b":[2,{"a":null}],"a":"b"}', '{"a": {"a": 10}}'],
        ["{}", "true", "-1e30", '"\\u00e9\\n"', '{"": 0, "a": 2, "a": [[]]}', '[null, 2, 2]', '"' + "z" * 70 + '"'],
    ),
    INTS: (["{}", "{1}", "{1,2}", "{2,1,1}", "{10}", "{NULL,3}"], ["{ -1 , 0 }", "{NULL}", "{7,7,7,7,7,7,7,7,7}", '{"2"}']),
    TEXTS: (["{}", "{a}", "{a,b}", "{b,NULL}", '{""}', '{"a b",a}'], ['{"NULL"}', '{é,"\\\\"}', '{"{,}"}', "{1,a,0}"]),
    MOOD: (["sad", "ok", "happy"], ["", "NULL", "a b", "é"]),
    INET: (["10.0.0.1", "10.0.0.1/8", "9.0.0.0/8", "::1", "10.0.0.0/24"], ["0.0.0.0/0", "::/0", "FFFF::1/64", "10.1/16"]),
    **dict.fromkeys(ENDLESS, (MOMENTS, ["0002-01-01", "1999-12-31 23:59:58.5", "1969-12-31 12:00:00.0005", "9999-12-31"])),
}


def family(type):
    """The types that it can be compared with, narrowest first."""
    return next((kin for kin in (NUMBERS, TIMES) if type in kin), [type])


def quoted(value):
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


@dataclass(frozen=True)
class Domain:
    """A declared type and some values of it, as text."""

    type: str
    declared: str
    values: tuple
    scale: int = 0

    def node(self, text, values=None):
        size = max(map(_size, values or self.values)) if self.type in NUMBERS else 0
        return Node(self.type, text, size=size, scale=self.scale)


def _size(value):
    number = Decimal(value).copy_abs()
    return math.ceil(number) if number.is_finite() and number < 10**39 else math.inf


def domain(chance, type, extreme):
    def some(ordinary, odd):
        return tuple(
            map(str, chance.sample(ordinary, min(len(ordinary), 5)) + (chance.sample(odd, 4) if extreme else []))
        )

    if type == BOOL:
        return Domain(type, type, ("true", "false"))
    if type in INTEGERS:
        top = LARGEST[type]
        return Domain(type, type, some([0, 1, 2, 3, -1, 7], [top, -top - 1, top - 1, -top, top // 2 + 1, 256, -129]))
    if type == DECIMAL:
        digits, scale = chance.choice([(5, 2), (10, 0), (12, 4), (18, 1), (19, 3), (38, 0), (38, 10), (38, 30)])
        top, step = "9" * (digits - scale) + "." + "9" * scale, f"{Decimal(1).scaleb(-scale):f}"
        ordinary = ["0", "1", "2", "-1", "3"] + ["0.5", "1.5", "-2.5"] * (scale > 0) + ["0.25", "1.05"] * (scale > 1)
        odd = [top, "-" + top, step, "-" + step, "5" + top[1:], "127"]
        return Domain(type, f"decimal({digits}, {scale})", some(ordinary, odd), scale)
    if type == DOUBLE:
        return Domain(type, type, some(DOUBLES, ODD_DOUBLES), INEXACT if extreme else 2)
    if type == TEXT:
        return Domain(type, chance.choice(["text", "text", "varchar", "varchar(80)"]), some(WORDS, ODD_WORDS))
    if type == DURATION:
        return Domain(type, type, some(DURATIONS, ODD_DURATIONS))
    if type in LISTED:
        return Domain(type, type, some(*LISTED[type]))
    days = some(DAYS, ODD_DAYS)
    if type == DATE:
        return Domain(type, type, days)
    zones = ["", "+00", "+05:30", "-08"] if type == TIMESTAMPTZ else [""]
    return Domain(type, type, tuple(f"{day} {chance.choice(HOURS)}{chance.choice(zones)}" for day in days))


def literal(chance, type):
    source = domain(chance, type, extreme=chance.random() < 0.15)
    value = chance.choice(source.values)
    if chance.random() < 0.06:
        return source.node(f"NULL::{source.declared}", ["0"]).but(parameter=(OIDS[type][0], None, f"@::{source.declared}"))
    bare = OIDS[type][0], value, "@"
    if type == BOOL or (type == INT and abs(int(value)) <= LARGEST[INT]):
        return source.node(f"({value})" if value[0] == "-" else value, [value]).but(parameter=bare)
    if type == DECIMAL and value.partition(".")[2] and chance.random() < 0.7:
        return source.node(f"({value})", [value]).but(scale=len(value.partition(".")[2]), parameter=bare)
    if type == TEXT:
        return source.node(quoted(value)).but(parameter=bare)
    form = chance.choice(["{0}::{1}", "CAST({0} AS {1})"] + ["{1} {0}"] * (type in TIMES))
    parameter = OIDS[type][0], value, f"@::{source.declared}" if type in (DECIMAL, REAL, MOOD, *ENDLESS) else "@"
    return source.node(form.format(quoted(value), source.declared), [value]).but(parameter=parameter)


def array(chance, type):
    """An array of some values, which may be empty or NULL."""
    values = [None, *domain(chance, type, extreme=chance.random() < 0.15).values * 2]
    # The items of an array of decimals have one scale here.
    items = chance.sample([v for v in values if type != DECIMAL or len(v or "") < 19], chance.choice([0, 1, 2, 3]))
    if chance.random() < 0.05:
        return Node("clause", f"NULL::{type}[]", parameter=(OIDS[type][1], None, "@::mood[]" if type == MOOD else "@"))
    escaped = (item.replace("\\", "\\\\").replace('"', '\\"') if item else item for item in items)
    text = "{" + ",".join("NULL" if item is None else f'"{item}"' for item in escaped) + "}"
    sent = f"@::{type}[]" if type in (*ENDLESS, MOOD) else "@"
    return Node("clause", f"ARRAY[{', '.join(map(quoted, items))}]::{type}[]", parameter=(OIDS[type][1], text, sent))
