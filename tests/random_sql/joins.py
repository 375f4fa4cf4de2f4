"""Shapes that have plans of their own: semijoins that sink, `EXISTS` with `<>`, and groups that need no count."""

from .syntax import Node
from .values import INTEGERS


def _source(chance, tables, alias):
    """Some rows, and their integer columns. Those of a primary key or of `DISTINCT` are known not to be negative."""
    table = chance.choice(tables)
    names = [column.name for column in table.columns if column.domain.node(column.name).sort in INTEGERS]
    is_whole = table.is_upsert or chance.random() < 0.4
    rows = table.name if is_whole else f"(SELECT DISTINCT {', '.join(names)} FROM {table.name} )"
    return f"{rows} {alias}", [f"{alias}.{name}" for name in names]


def _test(chance, columns):
    return f"{chance.choice(columns)} {chance.choice(['> 0', '<> 1', '< 3', 'IN (0, 1, 2)'])}"


def _semijoins(chance, tables):
    source, columns = _source(chance, tables, "a")
    for alias in "bcd"[: chance.randint(1, 2)]:
        other, own = _source(chance, tables, alias)
        kind = chance.choice(["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        source += f" {kind} {other} ON {chance.choice(columns)} = {chance.choice(own)}"
        columns += own
    tests = [_test(chance, columns)] if chance.random() < 0.3 else []
    for alias in "xy"[: chance.randint(1, 2)]:
        (inner, own), outer = _source(chance, tables, alias), chance.choice(columns)
        key, where = chance.choice(own), _test(chance, own)
        forms = [
            f"{outer} IN (SELECT {key} FROM {inner} WHERE {where})",
            f"{outer} IN (SELECT {key} FROM {inner} GROUP BY 1 HAVING count(*) > 1)",
            f"{outer} IN (SELECT {key} FROM {inner} ORDER BY 1 LIMIT 2)",
            f"{chance.choice(['', '', 'NOT '])}EXISTS (SELECT FROM {inner} WHERE {key} = {outer} AND {where})",
        ]
        tests.append(chance.choice(forms))
    return (
        f"SELECT {chance.choice(columns)} AS p, {chance.choice(columns)} AS q FROM {source} WHERE {' AND '.join(tests)}"
    )


def _differences(chance, tables):
    (source, columns), (inner, own) = _source(chance, tables, "a"), _source(chance, tables, "b")
    equal = chance.choice(["=", "=", "IS NOT DISTINCT FROM"])
    key = chance.choice([f"{chance.choice(own)} {equal} {chance.choice(columns)}", "(b.i > 0) = (a.i > 1)"])
    where = f" AND {_test(chance, own)}" if chance.random() < 0.4 else ""
    exists = f"EXISTS (SELECT FROM {inner} WHERE {key} AND {chance.choice(own)} <> {chance.choice(columns)}{where})"
    forms = [f"FROM {source} WHERE {exists}", f"FROM {source} WHERE NOT {exists}", f", {exists} AS e FROM {source}"]
    return f"SELECT {', '.join(columns)} {chance.choice(forms)}"


def _uncounted(chance, tables):
    source, columns = _source(chance, tables, "a")
    forms = ["min(@)", "max(@)", "count(DISTINCT @)", "count(DISTINCT @) FILTER (WHERE a.i > 0)", "max(@::text)"]
    forms += ["percentile_disc(0.5) WITHIN GROUP (ORDER BY @)", "string_agg(@::text, ',' ORDER BY @)"]
    forms += ["CASE WHEN min(@) = max(@) THEN min(@) END"] * 2
    calls = [chance.choice(forms).replace("@", chance.choice(columns)) for _ in range(chance.choice([1, 1, 2, 3]))]
    items = ", ".join(f"{call} AS c{number}" for number, call in enumerate(calls))
    key = chance.choice([*columns, "a.i > 0", None])
    return f"SELECT {key} AS k, {items} FROM {source} GROUP BY 1" if key else f"SELECT {items} FROM {source}"


def query(chance, tables):
    return Node("query", chance.choice([_semijoins, _differences, _uncounted])(chance, tables))
