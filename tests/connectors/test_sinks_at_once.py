"""What sinks create at their destination, they create safely beside each other."""

# ruff: noqa: F811
from concurrent.futures import ThreadPoolExecutor

from harness import eventually
from harness.postgres_sink import WAITING, node, server  # noqa: F401
from harness.sinks import wait_delivered

# It keeps each creator of a table from committing, so that all of them meet.
GATE = """CREATE FUNCTION gate() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock_shared(1) FROM pg_event_trigger_ddl_commands() WHERE schema_name = 'public'; END $$;
    CREATE EVENT TRIGGER gate ON ddl_command_end EXECUTE FUNCTION gate()"""


def test_the_first_sinks_into_a_database_can_be_created_at_once(node, server):
    names = ["a", "b", "c"]
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    server.sql("".join(f"CREATE TABLE {name} (id INT PRIMARY KEY);" for name in names) + GATE)
    create = "CREATE SINK {0} FROM t INTO POSTGRES (connection = '{1}', table = '{0}')"
    with ThreadPoolExecutor(len(names)) as pool:
        with server.connect() as gate:
            gate.execute("SELECT pg_advisory_lock(1)")
            creations = [pool.submit(node.sql, create.format(name, server.url)) for name in names]
            eventually(lambda: len(server.sql(WAITING)) == len(names))
        for creation in creations:
            creation.result()
    wait_delivered(node, len(names))
    assert server.sql("TABLE a UNION ALL TABLE b UNION ALL TABLE c") == [(1,)] * 3
