"""What a cluster holds and does, as its clients see it. Nothing here knows how it came to be."""

import psycopg

RELATIONS = """
    SELECT n.nspname, c.relname, c.relkind, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
    WHERE c.oid >= 16384 AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'system')"""
COLUMNS = """
    SELECT attrelid, attname, format_type(atttypid, atttypmod), attnotnull, attidentity, attgenerated
    FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 ORDER BY attnum"""
CONSTRAINTS = """
    SELECT conrelid::regclass::text, contypid::regtype::text, conname,
        contype, conkey, confrelid::regclass::text, confkey, convalidated
    FROM pg_constraint WHERE oid >= 16384"""
# What is written to a column, by the number of its base type. Any other is a text or an enum. The instants are on other
# days in Tokyo or in New York than in UTC.
NUMBERS, WORDS = ["1", "7", "-3"], ["a", "b", "c"]
INSTANTS = ["2024-03-01 20:00Z", "2024-01-01 02:00Z", "2023-12-31 20:00Z"]
VALUES = dict.fromkeys([20, 21, 23, 701, 1700], NUMBERS) | dict.fromkeys([1082, 1114, 1184], INSTANTS)


def quoted(*parts):
    return ".".join('"' + part.replace('"', '""') + '"' for part in parts)


def literal(text):
    return "'" + text.replace("'", "''") + "'"


def outcome(db, statement):
    """Its rows as text, in any order, or its SQLSTATE."""
    try:
        result = db.execute(statement).pgresult
    except psycopg.Error as error:
        if db.broken:
            raise
        return error.sqlstate
    cells = range(result.nfields)
    return sorted(([result.get_value(row, cell) for cell in cells] for row in range(result.ntuples)), key=repr)


class State:
    def __init__(self, db):
        self.db, self.kinds, self.columns = db, {}, {}
        columns = db.execute(COLUMNS).fetchall()
        for schema, name, kind, oid in sorted(db.execute(RELATIONS)):
            self.kinds[quoted(schema, name)] = kind
            self.columns[quoted(schema, name)] = [column[1:] for column in columns if column[0] == oid]

    def of_kinds(self, kinds):
        return [name for name, kind in self.kinds.items() if kind in kinds]

    def rows(self, when=""):
        return {f"rows{when} of {name}": outcome(self.db, f"SELECT * FROM {name}") for name in self.of_kinds("rvm")}

    def contents(self):
        facts = {f"columns of {name}": (self.kinds[name], columns) for name, columns in self.columns.items()}
        for table, domain, name, *particulars in self.db.execute(CONSTRAINTS):
            facts[f"constraint of {table} {domain} {name}"] = particulars
        return facts | self.rows()

    def rights(self):
        users = [name for (name,) in self.db.execute("SELECT rolname FROM pg_roles WHERE rolname LIKE 'user%'")]
        asked = [(name, right) for name in self.of_kinds("rvm") for right in ("SELECT", "INSERT")]
        facts = {}
        for user in users if asked else []:
            calls = (f"has_table_privilege('{user}', {literal(name)}, '{right}')" for name, right in asked)
            answers = self.db.execute(f"SELECT {', '.join(calls)}").fetchone()
            facts[f"rights of {user}"] = [right for right, is_held in zip(asked, answers, strict=True) if is_held]
        return facts

    def after_writes(self):
        """Writes to every table and draws from every sequence. Says how each write ended, and what all then hold."""
        facts = {f"next of {name}": outcome(self.db, f"SELECT nextval({literal(name)})") for name in self.of_kinds("S")}
        for table in self.of_kinds("r"):
            facts |= {f"outcome of {write}": outcome(self.db, write) for write in self.writes(table)}
        return facts | self.rows(" afterwards")

    def writes(self, table):
        types = [column.type_code for column in self.db.execute(f"SELECT * FROM {table} LIMIT 0").description]

        def value(column, type_code, turn):
            _, type_name, _, identity, generated = column
            if identity or generated or turn >= len(WORDS):
                return "DEFAULT"
            return literal("{a,b}" if type_name.endswith("[]") else VALUES.get(type_code, WORDS)[turn])

        yield f"INSERT INTO {table} DEFAULT VALUES"
        for turn in range(len(WORDS) + 1):
            columns = enumerate(zip(self.columns[table], types, strict=True))
            values = (value(*column, (turn + position) % (len(WORDS) + 1)) for position, column in columns)
            yield f"INSERT INTO {table} VALUES ({', '.join(values)})"
