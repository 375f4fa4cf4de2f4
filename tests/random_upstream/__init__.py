"""A seeded history of DDL and writes in PostgreSQL, under a source that runs, is paused, and loses its connections.

Whenever they are read, the source's tables and views must equal the upstream's at one commit, or refuse to be read. A seed fixes the
statements, but not when the source looks at the catalog.
"""

import contextlib
import random
import time
from collections import Counter, defaultdict

import psycopg
import pytest
from harness import eventually
from harness.following import SETTLED, reloads
from psycopg import errors

from .statements import Statements

PUBLISHED = """SELECT c.oid, relname, format('SELECT %s FROM %s %s WHERE %s', (
        SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
        WHERE attrelid = c.oid AND attname = ANY (attnames)
            AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
    ), CASE relkind WHEN 'r' THEN 'ONLY' END, c.oid::regclass, coalesce(rowfilter, 'true'))
    FROM pg_publication_tables JOIN pg_class c ON c.oid = format('%I.%I', schemaname, tablename)::regclass"""
PAIRS = "the view of pairs"
OUR_CONNECTIONS = "FROM pg_stat_activity WHERE application_name = 'deltrie' AND datname = current_database()"
# The rows with a large value, which an update of another column does not log. The one filter is on the table `a`.
LARGE_ROWS = """SELECT u, id % 2 = 0 FROM a, pg_class c JOIN pg_publication_rel ON prrelid = c.oid
    WHERE relname = 'a' AND relreplident <> 'f' AND prqual IS NOT NULL AND length(a::text) > 6400"""
HAS_V = "SELECT FROM pg_attribute WHERE attrelid = {} AND attnum = 3 AND NOT attisdropped"
PLAIN_TYPES = {psycopg.postgres.types[name].oid for name in ["int4", "int8", "text", "numeric", "timestamp"]}
# After these, the table of marks can be followed again.
REPAIRS = [
    "ALTER SCHEMA renamed RENAME TO public",
    "ALTER PUBLICATION q RENAME TO p",
    """DO $$ BEGIN
        IF NOT (SELECT pubupdate FROM pg_publication) THEN
            ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate');
        END IF;
        IF 'marks' NOT IN (SELECT tablename FROM pg_publication_tables) THEN ALTER PUBLICATION p ADD TABLE marks; END IF;
    END $$""",
]


def rows_of(connection, query):
    """As they are printed, but for the padding of a CHAR."""
    result = connection.execute(query, prepare=False).pgresult

    def value(row, column):
        text = result.get_value(row, column)
        return text.rstrip() if text and result.ftype(column) == psycopg.postgres.types["bpchar"].oid else text

    return sorted((tuple(value(r, c) for c in range(result.nfields)) for r in range(result.ntuples)), key=repr)


class History:
    """Every fourth has only harmless changes, and must neither stop a table nor take another snapshot.

    Every fourth has routine migrations, beneath views, an index and a sink. It must end with the upstream's tables, names and
    types, with no operator and no snapshot of the whole source. Only the view of a dropped column may fail.

    `fail_over`, if given, takes the source's name, ends the node that runs it, and returns once the cluster is whole.
    """

    def __init__(self, cluster, upstream, seed, fail_over=None):
        self.cluster, self.node, self.upstream, self.fail_over = cluster, cluster[0], upstream, fail_over
        self.name, self.random, self.is_harmless = f"history_{seed}", random.Random(seed), seed % 4 == 0
        self.checks = random.Random(f"checks {seed}")
        self.is_routine, self.viewed = seed % 4 == 1, None
        self.script, self.mark, self.is_paused = [], 0, False
        # For each mark, the tables' rows by their ids, at each commit until the next mark.
        self.states = defaultdict(list)
        self.ids_by_name = defaultdict(set)
        # How often such a row has come within its filter since the source was created. Each may cost a snapshot.
        self.large_arrivals = 0

    def run(self):
        """Gives how many tables have ended equal to the upstream's, and how many have stopped."""
        self.upstream.sql(f"CREATE DATABASE {self.name} STRATEGY FILE_COPY")
        try:
            options = "-c search_path=public,aside,renamed"
            with self.upstream.connect(dbname=self.name, options=options, prepare_threshold=None) as self.theirs:
                return self._run()
        except (AssertionError, psycopg.Error) as error:
            raise AssertionError("\n".join([*self.script, f"{self.name}: {str(error)[:1500]}"])) from error
        finally:
            self.node.sql(f"DROP SINK IF EXISTS {self.name}")
            self.node.sql(f"DROP SOURCE IF EXISTS {self.name} CASCADE")
            self.upstream.sql(f"DROP DATABASE {self.name} WITH (FORCE)")

    def _run(self):
        statements = Statements(self.random, self.theirs, self.is_harmless, self.is_routine)
        self._commit(list(statements.setup()))
        self._commit([statements.write() for _ in range(30)])
        url, self.large_arrivals = self.upstream.url_of(self.name), 0
        self._command(f"CREATE SOURCE {self.name} FROM POSTGRES (connection = '{url}', publication = 'p')")
        if self.is_routine:
            self._create_views()
        for _ in range(3):
            self._set_paused(self.random.random() < 0.5)
            self._change(statements)
            outcome = self._settle()
            if self.is_harmless:
                # On a busy machine a new column can take long, and is then copied if the source is interrupted.
                snapshots = [line for line in reloads(self.cluster, self.name) if "migration has yet to end" not in line]
                for needed in [line for line in snapshots if '.a" lacks a large value' in line][: self.large_arrivals]:
                    snapshots.remove(needed)
                assert (outcome[1], snapshots) == (0, []), (self._state(), snapshots)
            if self.is_routine:
                self._check_followed(outcome[1])
            self._compare(may_be_refused=False)
        return outcome

    def _create_views(self):
        self.viewed = self.theirs.execute("SELECT 'a'::regclass::oid, 'b'::regclass::oid").fetchone()
        ours = self.name
        pairs = f"SELECT id, count(*) AS n, sum(b.u) AS total FROM {ours}.a JOIN {ours}.b USING (id) GROUP BY id"
        self._command(f"CREATE INDEX ON {ours}.a (u)")
        self._command(f"CREATE MATERIALIZED VIEW {ours}_pairs AS {pairs}")
        self._command(f"CREATE MATERIALIZED VIEW {ours}_values AS SELECT id, v FROM {ours}.b")
        self.upstream.sql(f"DROP TABLE IF EXISTS {ours}; CREATE TABLE {ours} (id bigint PRIMARY KEY, n bigint, total numeric)")
        into = f"connection = '{self.upstream.url}', table = '{ours}', key = 'id'"
        self._command(f"CREATE SINK {ours} FROM {ours}_pairs INTO POSTGRES ({into})")

    def _pairs(self, state):
        a, b = (state[oid] for oid in self.viewed)
        counts, totals = Counter(), Counter()
        for key, u in [other[:2] for row in a for other in b if row[0] == other[0]]:
            counts[key], totals[key] = counts[key] + 1, totals[key] + int(u)
        return sorted(((key, b"%d" % counts[key], b"%d" % totals[key]) for key in counts), key=repr)

    def _check_followed(self, stopped):
        whole = [line for line in reloads(self.cluster, self.name) if "the source takes" in line]
        assert (stopped, whole) == (0, []), (self._state(), whole)
        state = self.states[self.mark][-1]
        with self.node.connect() as ours, self.upstream.connect() as destination:
            for _, name, query in self.theirs.execute(PUBLISHED).fetchall():
                mine, theirs = ours.execute(f"SELECT * FROM {self.name}.{name}"), self.theirs.execute(query)
                assert [it.name for it in mine.description] == [it.name for it in theirs.description], name
                for one, other in zip(mine.description, theirs.description, strict=True):
                    assert other.type_code not in PLAIN_TYPES or one.type_code == other.type_code, (name, one, other)
            assert rows_of(ours, f"SELECT * FROM {self.name}_pairs") == self._pairs(state)
            if self.theirs.execute(HAS_V.format(self.viewed[1])).fetchall():
                values = sorted(((row[0], row[2]) for row in state[self.viewed[1]]), key=repr)
                assert rows_of(ours, f"SELECT * FROM {self.name}_values") == values
            else:
                with pytest.raises(errors.ObjectNotInPrerequisiteState, match='needs column "v"'):
                    ours.execute(f"SELECT * FROM {self.name}_values")
            eventually(lambda: rows_of(destination, f"SELECT * FROM {self.name}") == self._pairs(state), what="the sink")

    def _change(self, statements):
        steps = []
        # A new column beside a new file is not harmless: the catalog no longer has its value in the older rows.
        for _ in range(1 if self.is_harmless else self.random.randint(1, 3)):
            migration, at = statements.migration(), 0
            for step in migration if self.random.random() < 0.8 else migration[:1]:
                at = self.random.randint(at, len(steps)) + 1
                steps.insert(at - 1, step)
        for step in steps:
            self._commit([step], is_marked=self.random.random() < 0.5)
            self._commit([statements.write() for _ in range(self.random.randint(0, 8))])
            self._disturb()
            if self.checks.random() < 0.15:
                self._compare(may_be_refused=True)
            self._check(lambda mark: self.states[mark], may_lack_columns=True)

    def _compare(self, may_be_refused):
        """CHECK finds no difference. In the middle of a change it may wait for the source, or say why it can't compare."""
        refusals = (errors.QueryCanceled, psycopg.OperationalError, psycopg.ProgrammingError) if may_be_refused else ()
        with self.node.connect() as ours, contextlib.suppress(*refusals):
            ours.execute(f"SET statement_timeout = {1500 if may_be_refused else 0}")
            for kind in ["SOURCE", "SINK"] if self.is_routine and not may_be_refused else ["SOURCE"]:
                self.script.append(f"-- CHECK {kind}")
                assert ours.execute(f"CHECK {kind} {self.name}").fetchall() == []

    def _disturb(self):
        draw, pause = self.random.random(), self.random.random()
        if draw < 0.1:
            self.script.append("-- The source loses its connections.")
            self.theirs.execute(f"SELECT pg_terminate_backend(pid) {OUR_CONNECTIONS}")
        elif draw < 0.2 and self.fail_over:
            self.script.append("-- The source's node fails.")
            self.fail_over(self.name)
        elif draw < 0.6 and not self.is_paused:
            time.sleep(0.2 * pause)

    def _commit(self, statements, is_marked=True):
        """Runs those that PostgreSQL accepts, in one transaction if it lets them."""
        is_alone = any(word in statement for statement in statements for word in ("VACUUM", "CONCURRENTLY"))
        block = contextlib.nullcontext if is_alone else self.theirs.transaction
        with block():
            for statement in statements:
                with contextlib.suppress(psycopg.DatabaseError), block():
                    before = self._large_rows()
                    self.theirs.execute(statement)
                    self.large_arrivals += any(is_in and (u, False) in before for u, is_in in self._large_rows())
                    self.script.append(f"{statement};")
            if is_marked and not is_alone:
                self.mark += 1
                self.theirs.execute(f"INSERT INTO marks VALUES ({self.mark})")
        self.script.append(f"COMMIT; -- The last mark is {self.mark}.")
        tables = self.theirs.execute(PUBLISHED).fetchall()
        self.states[self.mark].append({oid: rows_of(self.theirs, query) for oid, _, query in tables})
        for oid, name, _ in tables:
            self.ids_by_name[name].add(oid)

    def _large_rows(self):
        return self.theirs.execute(LARGE_ROWS).fetchall() if self.is_harmless and self.mark else []

    def _command(self, statement):
        self.script.append(f"-- {statement}")
        self.node.sql(statement)

    def _set_paused(self, is_paused):
        if is_paused != self.is_paused:
            self._command(f"ALTER SOURCE {self.name} {'PAUSE' if is_paused else 'RESUME'}")
            self.is_paused = is_paused

    def _state(self):
        return self.node.sql(f"SELECT state, error FROM system.sources WHERE name = '{self.name}'")[0]

    def _read(self):
        """All of the source's tables at one time. One that has stopped, or is behind, is None."""
        while True:
            with contextlib.suppress(errors.SerializationFailure, errors.SnapshotTooOld, errors.UndefinedTable), self.node.connect() as ours:
                ours.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                names = ours.execute(f"SELECT tablename FROM pg_tables WHERE schemaname = '{self.name}'").fetchall()
                tables = {name: None for (name,) in names}
                tables |= {PAIRS: None} if self.viewed else {}
                for name in tables:
                    relation = f"{self.name}_pairs" if name == PAIRS else f"{self.name}.{name}"
                    with contextlib.suppress(errors.ObjectNotInPrerequisiteState), ours.transaction():
                        tables[name] = rows_of(ours, f"SELECT * FROM {relation} WHERE EXISTS (SELECT FROM {self.name}.marks)")
                return tables

    def _check(self, states_at, may_lack_columns=False):
        """A table may go on without its newest columns while those are being added."""
        tables = self._read()
        readable = {name: rows for name, rows in tables.items() if rows is not None}
        if "marks" not in readable:
            return 0, len(tables)
        mark = max(int(n) for (n,) in readable["marks"])

        def differences(state):
            candidates = {name: [state.get(oid) for oid in self.ids_by_name[name.split("_")[-1]]] for name in readable}
            candidates[PAIRS] = [self._pairs(state)] if self.viewed else []
            for name in [name for name, rows in readable.items() if rows and may_lack_columns and name != PAIRS]:
                width = len(readable[name][0])
                candidates[name] = [sorted((row[:width] for row in rows or []), key=repr) for rows in candidates[name]]
            return {name: (rows, candidates[name]) for name, rows in readable.items() if rows not in candidates[name]}

        found = min((differences(state) for state in states_at(mark)), key=len)
        assert not found, f"at mark {mark}, ours and theirs are {found}"
        return len(readable) - 1, len(tables) - len(readable)

    def _settle(self):
        self._commit(REPAIRS)
        self._commit([])
        self._set_paused(False)

        def has_caught_up():
            try:
                if self.node.sql(f"SELECT 1 FROM {self.name}.marks WHERE n = {self.mark}"):
                    return self._state()[0] in SETTLED
                is_stopped = self._state()[0] == "stopped"
            except errors.ObjectNotInPrerequisiteState as error:
                is_stopped = "no longer follows" in str(error)
            if is_stopped:
                assert not (self.is_harmless or self.is_routine), self._state()
                self._command(f"ALTER SOURCE {self.name} RELOAD")
            return False

        try:
            eventually(has_caught_up)
        except AssertionError as error:
            raise AssertionError(f"the source has not caught up: {self._state()}") from error
        return self._check(lambda mark: self.states[mark][-1:])
