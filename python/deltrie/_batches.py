"""Turns rows as programs have them into an Arrow batch. What is stored of a value does not depend on its neighbours.

pyarrow gives a column the type of some of its values, and fits the others to that. Here each value is sent in a form
that keeps all of it, and the node converts that to the table's type, or refuses it.
"""

import datetime
import decimal
import itertools
import numbers
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pyarrow as pa

# Says that a column's texts are numbers, each with a scale of its own.
_NUMERIC = {"sql_type": "NUMERIC"}
# The types of pandas' and numpy's missing values, by name, since neither need be installed.
_MISSING = {"NAType", "NaTType", "MaskedConstant"}
_MAX_DECIMAL_DIGITS = 38
_DAY_SECONDS = 86_400


def as_batch(rows: Any) -> pa.RecordBatch:
    """It shares no memory with `rows`."""
    if isinstance(rows, list):
        rows = {name: [row.get(name) for row in rows] for name in dict.fromkeys(name for row in rows for name in row)}
    if isinstance(rows, Mapping):
        columns = [_column(name, values) for name, values in rows.items()]
    elif hasattr(rows, "reset_index"):
        named_levels = [name for name in rows.index.names if name is not None and name not in rows.columns]
        frame = rows.reset_index(named_levels) if named_levels else rows
        columns = [_column(str(name), values) for name, values in frame.items()]
    else:
        table = pa.table(rows)
        # A data frame's unnamed index is no column of the table.
        columns = [it for it in zip(table.schema, table.columns) if not it[0].name.startswith("__index_level_")]
    if not columns:
        raise ValueError("a batch needs at least one column")
    schema = pa.schema(field for field, _ in columns)
    for field in schema:
        if "pandas.period" in str(field.type):
            raise TypeError(f'column "{field.name}" has periods: convert them to timestamps or to text')
    return pa.RecordBatch.from_arrays([_copy(array) for _, array in columns], schema=schema)


def _copy(array: pa.Array | pa.ChunkedArray) -> pa.Array:
    chunks = array.chunks if isinstance(array, pa.ChunkedArray) else [array]
    return pa.concat_arrays(chunks) if chunks else array.combine_chunks()


def _column(name: str, values: Any) -> tuple[pa.Field, pa.Array | pa.ChunkedArray]:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return pa.field(name, values.type), values
    if isinstance(values, str | bytes | bytearray | Mapping) or getattr(values, "ndim", 1) == 0:
        raise TypeError(f'column "{name}" is a {type(values).__name__}: give a list of its values, or a list of rows')
    if hasattr(values, "dtype"):
        # pyarrow would end each of numpy's strings at its first zero.
        is_string = getattr(values.dtype, "char", None) in ("S", "U")
        if not is_string and str(getattr(values.dtype, "categories", values).dtype) != "object":
            return _column(name, pa.array(_in_plain_units(values)))
        if hasattr(values, "isna"):
            pairs = zip(values, values.isna())
            values = [None if is_missing and not isinstance(it, decimal.Decimal) else it for it, is_missing in pairs]
        elif is_string:
            values = values.tolist()
    return _column_of_objects(name, list(values))


def _column_of_objects(name: str, values: list[Any]) -> tuple[pa.Field, pa.Array]:
    kinds = set(map(type, values)) - {type(None)}
    if missing := {kind for kind in kinds if kind.__name__ in _MISSING}:
        values, kinds = [None if type(it) in missing else it for it in values], kinds - missing
    if not kinds:
        return _column(name, pa.nulls(len(values)))
    if all(issubclass(kind, list | tuple) or kind.__name__ in ("ndarray", "MaskedArray") for kind in kinds):
        return _column_of_lists(name, values)
    if all(map(_is_number, kinds)):
        array = _plain_numbers(values, kinds)
        if array is None:
            return pa.field(name, pa.string(), metadata=_NUMERIC), pa.array(map(_digits, values), pa.string())
        return _column(name, array)
    if any(issubclass(kind, datetime.date | datetime.time | datetime.timedelta) for kind in kinds):
        _check_times(name, values)
    if all(issubclass(kind, datetime.date) for kind in kinds) and any(
        issubclass(it, datetime.datetime) for it in kinds
    ):
        return _column(name, pa.array(map(_as_datetime, values), pa.timestamp("us", _zone(values))))
    if any(kind.__name__ == "DateOffset" for kind in kinds):
        values = [_without_factor(it) if type(it).__name__ == "DateOffset" else it for it in values]
    if any(kind.__name__ in ("datetime64", "timedelta64") for kind in kinds):
        values = list(map(_in_plain_units, values))
    if len(kinds) > 1 and len({pa.array([it]).type for it in _one_of_each_kind(values)}) > 1:
        raise TypeError(f'column "{name}" mixes {" and ".join(sorted(kind.__name__ for kind in kinds))}')
    return _column(name, pa.array(values))


def _column_of_lists(name: str, lists: list[Sequence[Any] | None]) -> tuple[pa.Field, pa.Array]:
    item, items = _column_of_objects(name, [item for it in lists if it is not None for item in it])
    offsets = pa.array(itertools.accumulate((0 if it is None else len(it) for it in lists), initial=0), pa.int32())
    array = pa.ListArray.from_arrays(offsets, items, mask=pa.array([it is None for it in lists]))
    return pa.field(name, array.type, metadata=item.metadata), array


def _one_of_each_kind(values: list[Any]) -> Iterable[Any]:
    return {type(it): it for it in values if it is not None}.values()


def _is_number(kind: type) -> bool:
    is_float = issubclass(kind, numbers.Real) and not issubclass(kind, numbers.Rational)
    is_exact = issubclass(kind, numbers.Integral | decimal.Decimal) and kind.__name__ not in ("bool", "timedelta64")
    return is_float or is_exact


def _plain_numbers(values: list[Any], kinds: set[type]) -> pa.Array | None:
    """In one of Arrow's types, if that holds each as it is."""
    if any(issubclass(kind, decimal.Decimal) for kind in kinds):
        first = next(it for it in values if it is not None)
        if len(kinds) > 1 or not first.is_finite() or not all(it is None or first.same_quantum(it) for it in values):
            return None
        places = -first.as_tuple().exponent
        if not 0 <= places <= _MAX_DECIMAL_DIGITS:
            return None
        of_type = pa.decimal128(_MAX_DECIMAL_DIGITS, places)
    else:
        of_type = pa.int64() if all(issubclass(kind, numbers.Integral) for kind in kinds) else pa.float64()
        if not kinds <= {int, float}:
            values = [
                None if it is None else int(it) if isinstance(it, numbers.Integral) else float(it) for it in values
            ]
    try:
        return pa.array(values, of_type)
    except (OverflowError, pa.ArrowInvalid):
        return None


def _digits(number: Any) -> str | None:
    if number is None:
        return None
    if isinstance(number, decimal.Decimal):
        return str(number)
    if isinstance(number, numbers.Integral):
        return str(int(number))
    shortest = repr(float(number))
    if not (float(number).is_integer() and abs(number) < 2**63):
        return shortest
    # The node would take all its digits for a BIGINT, and its shortest spelling for a NUMERIC.
    if decimal.Decimal(shortest) != int(number):
        raise ValueError(f"{shortest} is too large a float for its last digits to be known")
    return str(int(number))


def _zone(moments: list[Any]) -> str | None:
    """A column has one zone, and its midnights count as dates. So it is UTC, unless that would make a midnight."""
    aware = [it for it in moments if getattr(it, "tzinfo", None)]
    for it in aware:
        if it.time() != datetime.time() and it.timestamp() % _DAY_SECONDS == 0:
            offset = it.strftime("%z")
            return f"{offset[:3]}:{offset[3:5]}"
    return "UTC" if aware else None


def _without_factor(offset: Any) -> Any:
    """pyarrow reads only the parts of a `DateOffset`, and not how many times it is taken."""
    return type(offset)(**{part: offset.n * count for part, count in (offset.kwds or {"days": 1}).items()})


def _in_plain_units(times: Any) -> Any:
    """pyarrow takes a unit of numpy's such as `10s` for `s`."""
    parts = re.fullmatch(r"((?:datetime|timedelta)64\[)\d+(\w+])", str(getattr(times, "dtype", "")))
    return times.astype(parts[1] + parts[2]) if parts else times


def _as_datetime(day: datetime.date | None) -> datetime.datetime | None:
    return day if day is None or isinstance(day, datetime.datetime) else datetime.datetime.combine(day, datetime.time())


def _check_times(name: str, values: list[Any]) -> None:
    """pyarrow would drop these parts without a word."""
    for it in values:
        if getattr(it, "nanosecond", 0) or getattr(it, "nanoseconds", 0):
            raise ValueError(f'column "{name}" has {it}, which must be rounded to microseconds first')
        if isinstance(it, datetime.time) and it.tzinfo is not None:
            raise ValueError(f'column "{name}" has {it}, whose time zone would be lost')
