"""Draws the statements of a history. Each step runs one or a few, and notes in the world what was accepted."""

from .queries import query
from .state import INSTANTS, NUMBERS, WORDS, literal, quoted
from .world import RELATIONS, SORTS, TYPES, Column, Thing, World

VALUES = {"number": NUMBERS, "word": WORDS, "instant": INSTANTS, "day": INSTANTS}
NAMED = (*RELATIONS, "sequence", "index")


class History(World):
    def __init__(self, seed, steps=60):
        super().__init__(seed)
        # pg_dump keeps no watermarks, so most histories have none.
        self.steps, self.users, self.has_events = steps, [], seed % 4 == 3 and seed > 8

    def __call__(self, attempt):
        self.attempt = attempt
        settings = [self.set_path, self.set_path, self.set_zone]
        objects = [self.schema, self.enum, self.enum, self.sequence, self.domain, self.domain]
        relations = [self.table] * 3 + [self.view] * 5 + [self.insert] * 2 + [self.index, self.grant, self.function]
        changes = [self.rename, self.move, self.rename_column, self.add_column, self.alter_table] * 2
        changes += [self.swap, self.drop, self.drop_column, self.alter_sequence, self.replace_view, self.table_as]
        changes += [self.pace_view, self.replace_function]
        relations += [self.event_table, self.event_table, self.closing_view, self.closing_view] * self.has_events
        phases = [settings + objects, settings + relations] + [settings + objects + relations + changes * 2] * 2
        for step in range(self.steps):
            self.pick(*phases[step * len(phases) // self.steps])

    def create(self, thing, rest):
        is_accepted = self.attempt(f"CREATE {thing.noun.upper()} {self.name(thing)} {rest}")
        self.things += [thing] * is_accepted
        return is_accepted

    def alter(self, thing, change):
        return self.attempt(f"ALTER {thing.noun.upper()} {self.name(thing)} {change}")

    def set_path(self):
        self.path = self.random.sample(self.schemas, min(len(self.schemas), self.pick(1, 2)))
        self.attempt(f"SET search_path = {', '.join(map(quoted, self.path))}")

    def set_zone(self):
        self.attempt(f"SET TIME ZONE '{self.pick('UTC', 'Asia/Tokyo', 'America/New_York')}'")

    def schema(self):
        name = self.pick(*self.names)
        self.schemas += [name] * self.attempt(f"CREATE SCHEMA {self.word(name)}")

    def enum(self):
        self.create(self.new("type"), f"AS ENUM ({', '.join(map(literal, self.random.sample(WORDS, len(WORDS))))})")

    def sequence(self):
        options = self.pick("", "AS smallint", "INCREMENT 3", "MAXVALUE 903", "MAXVALUE 903 CYCLE")
        self.create(self.new("sequence"), f"{options} START {self.random.randint(1, 9) * 100}")

    def default(self, sort):
        constant = literal(self.pick(*VALUES[sort]).removesuffix("Z"))
        drawn = self.maybe(0.7 * (sort == "number"), self.next_value)
        return "DEFAULT " + (drawn or self.pick(constant, lambda: self.value(sort)))

    def data_type(self):
        def created():
            own = self.any(*TYPES)
            return self.name(own), own.sort

        sort = self.pick("number", "instant", *SORTS)
        return self.maybe(0.35, created) or (self.pick(*SORTS[sort]), sort)

    def domain(self):
        domain = self.new("domain")
        base, domain.sort = self.data_type()
        check = self.maybe(0.5, lambda: f"CHECK ({self.condition([('VALUE', domain.sort)])})")
        self.create(domain, f"AS {base} {self.maybe(0.6, lambda: self.default(domain.sort))} {check}")

    def column(self, table):
        """A new column for `table`, and its SQL."""
        name, (data_type, sort) = self.free_name(table.columns), self.data_type()
        if self.random.random() < (0.05 if table.columns else 0.4):
            numbered = self.pick("SERIAL", "BIGSERIAL", f"INT GENERATED {self.pick('ALWAYS', 'BY DEFAULT')} AS IDENTITY")
            return Column(name, "number"), f"{self.word(name)} {numbered}"
        generated = f"GENERATED ALWAYS AS ({self.value(sort, self.own(table))}) STORED"
        clause = self.pick("", "", "", self.default(sort), self.default(sort), generated)
        return Column(name, sort), f"{self.word(name)} {data_type} {clause}"

    def constraint(self, table):
        def foreign_key():
            target = self.any("table")
            key = self.maybe(0.5, f"({self.word(target.columns[0].name)})")
            return f"FOREIGN KEY ({column}) REFERENCES {self.name(target)} {key}"

        column, _ = self.pick(*self.own(table))
        test = self.condition(self.own(table, self.maybe(0.2, self.word(table.name) + ".")))
        exclusion = f"EXCLUDE USING gist ({column} WITH =) WHERE ({test})"
        unenforced = self.pick(f"UNIQUE ({column})", exclusion, foreign_key) + " NOT ENFORCED"
        return self.pick(f"CHECK ({test})", unenforced)

    def option(self, table):
        # Rows that fail the test expire in the far future, and no others do.
        expiry = f"CASE WHEN NOT ({self.condition(self.own(table))}) THEN TIMESTAMPTZ '2200-01-01' END"
        key = literal(self.pick(*self.own(table))[0])
        return self.pick(f"expires_at = {literal(expiry)}", f"key = {key}", "retain = '1 minute'")

    def table(self):
        table, elements = self.new("table"), []
        for _ in range(self.random.randint(2, 4)):
            column, sql = self.column(table)
            table.columns.append(column)
            elements.append(sql)
        is_numbered = "SERIAL" in elements[0] or "IDENTITY" in elements[0]
        elements[0] += self.maybe(0.6 if is_numbered else 0.2, " PRIMARY KEY")
        elements += filter(None, [self.maybe(0.3, lambda: self.constraint(table))])
        if self.create(table, f"({', '.join(elements)}) {self.maybe(0.2, lambda: f'WITH ({self.option(table)})')}"):
            self.things += [Thing("sequence", table.schema, f"{table.name}_{table.columns[0].name}_seq")] * is_numbered
            for _ in range(3):
                self.insert(table)

    def event_table(self):
        """Its delay is so long that no row is late and no window closes, so its rows don't depend on when they are read."""
        table = self.new("table")
        table.columns = [Column(self.free_name([]), "instant")]
        time, elements = self.word(table.columns[0].name), []
        for _ in range(self.random.randint(1, 3)):
            column, sql = self.column(table)
            table.columns.append(column)
            elements.append(sql)
        watermark = f"WATERMARK FOR {time} AS {time} - INTERVAL '9000 days'"
        if self.create(table, f"({time} TIMESTAMPTZ, {', '.join(elements)}, {watermark})"):
            self.things.append(Thing("table", table.schema, f"{table.name}_late", list(table.columns)))
            self.insert(table)
            self.closing_view(table)

    def closing_view(self, table=None):
        view, table = self.new("materialized view"), table or self.any("table")
        column, _ = self.pick(*self.own(table))
        rows = f"TUMBLE({self.name(table)}, {self.word(table.columns[0].name)}, INTERVAL '1 day')"
        view.columns = [Column("window_end", "instant"), Column("n", "number")]
        query = f"SELECT window_end, count({column}) AS n {self.maybe(0.5, f', {column}')} FROM {rows}"
        if self.create(view, f"AS {query} GROUP BY window_end, {column} EMIT ON WINDOW CLOSE"):
            self.things.append(Thing("table", view.schema, f"{view.name}_closed", list(view.columns)))

    def table_as(self):
        table, source = self.new("table"), self.any("table")
        table.columns = [Column(column.name, column.sort) for column in source.columns]
        self.create(table, f"AS SELECT * FROM {self.name(source)}")

    def insert(self, table=None):
        table = table or self.any("table")
        values = [self.pick("DEFAULT", *map(literal, VALUES[column.sort])) for column in table.columns]
        values[0] = self.pick(values[0], "DEFAULT")
        self.attempt(f"INSERT INTO {self.name(table)} VALUES ({', '.join(values)})")

    def view(self):
        view = self.new(self.pick("view", "materialized view"))
        sql, view.columns = query(self, view.noun != "view")
        renamed = ""
        if view.columns and self.random.random() < 0.2:
            view.columns[0].name = self.free_name(view.columns)
            renamed = f"({self.word(view.columns[0].name)})"
        self.create(view, f"{renamed} AS {sql}")

    def function(self):
        function = self.new("function")
        function.sort = self.pick("number", "word")
        self.create(function, self.definition(function))

    def replace_function(self):
        function = self.any("function")
        self.attempt(f"CREATE OR REPLACE FUNCTION {self.name(function)} {self.definition(function)}")

    def definition(self, function):
        """It takes a word, whose parameter may be named as a column is."""
        own = self.word(self.pick(*self.names))
        given = [(self.pick(own, "$1"), "word")]

        def of_rows():
            thing = self.any(*RELATIONS)
            seen = self.own(thing) + [("$1", "word")]
            return f"SELECT max({self.value(function.sort, seen)}) FROM {self.name(thing)} WHERE {self.condition(seen)}"

        query = self.pick(of_rows, of_rows, lambda: f"SELECT {self.value(function.sort, given)}")
        body = self.pick(f"RETURN ({query})", f"AS {literal(query)}")
        data_type = self.maybe(0.3, lambda: self.name(self.any("type"))) or "TEXT"
        return f"({own} {data_type}) RETURNS {SORTS[function.sort][0]} LANGUAGE sql {body}"

    def pace_view(self):
        changes = ["PAUSE", "PAUSE", "RESUME", "SET (backpressure = true)", "RESET (backpressure)"]
        self.alter(self.any("materialized view"), self.pick(*changes))

    def replace_view(self):
        view, table = self.any("view", "materialized view"), self.any("table")
        items = [f"{self.value(it.sort, self.own(table))} AS {self.word(it.name)}" for it in view.columns] or ["1 AS n"]
        sql = f"SELECT {', '.join(items)} FROM {self.name(table)}"
        self.attempt(f"CREATE OR REPLACE {view.noun.upper()} {self.name(view)} AS {sql}")

    def index(self):
        on = self.any("table", "materialized view")
        index, own = Thing("index", on.schema, self.free_name(self.rivals("index", on.schema))), self.own(on)
        element = self.pick(self.pick(*own)[0], self.pick(*own)[0], f"({self.value('word', own)})")
        rest = self.maybe(0.2, f"INCLUDE ({self.pick(*own)[0]})") + self.maybe(0.4, f" WHERE {self.condition(own)}")
        name = self.maybe(0.6, self.word(index.name))
        if self.attempt(f"CREATE INDEX {name} ON {self.name(on)} ({element}) {rest}") and name:
            self.things.append(index)

    def grant(self):
        user = self.pick("user1", "user2")
        if user not in self.users and self.attempt(f"CREATE USER {user} PASSWORD 'a long password'"):
            self.users.append(user)
        self.attempt(f"GRANT {self.pick('SELECT', 'INSERT')} ON {self.name(self.any(*RELATIONS))} TO {user}")

    def rename(self, thing=None, name=None):
        thing = thing or self.any(*NAMED)
        name = name or self.free_name(self.rivals(thing.noun, thing.schema))
        if self.alter(thing, f"RENAME TO {self.word(name)}"):
            thing.name = name

    def swap(self):
        one = self.any(*NAMED)
        other = self.pick(*(it for it in self.rivals(one.noun, one.schema) if it is not one))
        for thing, name in [(one, "spare"), (other, one.name), (one, other.name)]:
            self.rename(thing, name)

    def move(self):
        thing, schema = self.any(*RELATIONS, "sequence"), self.pick(*self.schemas)
        if self.alter(thing, f"SET SCHEMA {self.word(schema)}"):
            thing.schema = schema

    def drop(self):
        thing = self.any(*NAMED, *TYPES, "function")
        if self.attempt(f"DROP {thing.noun.upper()} {self.name(thing)} {self.maybe(0.3, 'CASCADE')}"):
            self.things.remove(thing)

    def add_column(self):
        table = self.any("table")
        column, sql = self.column(table)
        table.columns += [column] * self.alter(table, f"ADD COLUMN {sql}")

    def drop_column(self):
        table = self.any("table")
        column = self.pick(*table.columns)
        if self.alter(table, f"DROP COLUMN {self.word(column.name)} {self.maybe(0.3, 'CASCADE')}"):
            table.columns.remove(column)

    def rename_column(self):
        table = self.any("table")
        column, name = self.pick(*table.columns), self.free_name(table.columns)
        if self.alter(table, f"RENAME COLUMN {self.word(column.name)} TO {self.word(name)}"):
            column.name = name

    def alter_table(self):
        table = self.any("table")
        column, sort = self.pick(*self.own(table))
        changes = [
            *[f"ALTER COLUMN {column} SET {self.default(sort)}"] * 3,
            *[f"ADD {self.constraint(table)}"] * 2,
            f"ADD CHECK ({self.condition(self.own(table))}) NOT VALID",
            f"ALTER COLUMN {column} {self.pick('DROP DEFAULT', 'SET NOT NULL', 'DROP NOT NULL', 'DROP IDENTITY')}",
            f"ALTER COLUMN {column} TYPE {self.pick(*SORTS[sort])}",
            f"ADD PRIMARY KEY ({column})",
            f"DROP CONSTRAINT {quoted(table.name + '_pkey')}",
            f"SET ({self.option(table)})",
        ]
        self.alter(table, self.pick(*changes))

    def alter_sequence(self):
        def owner():
            table = self.any("table")
            return f"OWNED BY {self.name(table)}.{self.pick(*self.own(table))[0]}"

        bounds = ["MAXVALUE 9", "MINVALUE 1000 START 1000", "AS smallint", "INCREMENT -1", "RESTART 5000"]
        self.alter(self.any("sequence"), self.pick("OWNED BY NONE", owner, owner, *bounds))
