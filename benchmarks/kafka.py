"""Larchmont's job from a topic of JSON, and the rates of both sinks. DuckDB checks every view and destination.

    python -m benchmarks.kafka --nodes 2 --workers 1 --messages 4000000

The topic is filled first. CPU time is the nodes', from the statement until the last message shows; the broker's is not counted.
"""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
from harness import eventually
from harness.kafka import GIVEN, Broker, Topic
from harness.upstream import Upstream

from benchmarks.rig import Rig, parser, print_heading, print_row, started

COLUMNS = """parcel_id BIGINT NOT NULL, customer_id INTEGER NOT NULL, depot_id INTEGER NOT NULL, route_id INTEGER NOT NULL,
    status SMALLINT NOT NULL, weight_g INTEGER NOT NULL, charge_cents BIGINT NOT NULL, promised_at BIGINT NOT NULL"""
VIEWS = {
    "depot_inventory": """SELECT depot_id, status, count(*) AS parcels, sum(weight_g) AS weight_g
        FROM parcels WHERE status <> 4 GROUP BY depot_id, status""",
    "late_parcels": """SELECT p.parcel_id, p.customer_id, p.depot_id, r.route_id, r.eta - p.promised_at AS late_by
        FROM parcels p JOIN routes r ON p.route_id = r.route_id WHERE p.status <> 4 AND r.eta > p.promised_at""",
    "customer_totals": "SELECT customer_id, count(*) AS parcels, sum(charge_cents) AS charge_cents FROM parcels GROUP BY customer_id",
}
ROUTES = "SELECT n::INT AS route_id, (n % 400)::INT AS dest_depot, 1800000000 + n * 7 % 1000 AS eta FROM generate_series(0, 7999) AS t (n)"
# Of 16 messages with the envelope `upsert`, 6 add a parcel, 9 correct a recent one and 1 deletes one, as in the standard mix.
MESSAGES = """
    SELECT n, {upsert} AND n % 16 = 15 AS deletes,
        CASE WHEN NOT {upsert} THEN n WHEN n % 16 < 6 THEN n // 16 * 6 + n % 16
            ELSE (n * 6 // 16 * (1 - random() ** 4))::BIGINT END AS parcel_id,
        (100000 ** random())::INT AS customer_id, (CASE WHEN random() < 0.3 THEN 0 ELSE random() * 399 END)::INT AS depot_id,
        (random() * 7999)::INT AS route_id, (random() * 4)::SMALLINT AS status, (random() * 30000)::INT AS weight_g,
        (random() * 9000)::BIGINT AS charge_cents, (1800000000 + random() * 10000)::BIGINT AS promised_at
    FROM range({count}) AS t (n)"""


def measure(rig: Rig, what: str, count: int, work: Callable[[], object]) -> None:
    began, cpu = time.monotonic(), rig.cpu_seconds()
    work()
    seconds, cpu = time.monotonic() - began, rig.cpu_seconds() - cpu
    print_row(what, f"{count:,}", f"{count / seconds:,.0f}", f"{count / cpu:,.0f}")


def fill(rig: Rig, topic: Topic, count: int, is_upsert: bool) -> None:
    """Leaves DuckDB with the parcels that the messages amount to. The last of each partition is for customer -1."""
    rig.duck.execute(f"CREATE OR REPLACE TABLE messages AS {MESSAGES.format(count=count, upsert=is_upsert)}")
    rig.duck.execute(
        f"UPDATE messages SET deletes = false, parcel_id = n, customer_id = -1 WHERE n >= {count - topic.partitions}"
    )
    last = "SELECT * FROM messages QUALIFY n = max(n) OVER (PARTITION BY parcel_id)"
    rig.duck.execute(
        f"CREATE OR REPLACE TABLE parcels AS SELECT * EXCLUDE (n, deletes) FROM ({last}) WHERE NOT deletes"
    )
    value = ", ".join(f"{name} := {name}" for name in rig.duck.table("parcels").columns)
    texts = (
        f"SELECT parcel_id, CASE WHEN NOT deletes THEN to_json(struct_pack({value}))::TEXT END FROM messages ORDER BY n"
    )
    producer = topic.producer()
    rig.duck.execute(texts)
    while messages := rig.duck.fetchmany(50_000):
        for parcel, text in messages:
            producer.produce(topic.name, text, str(parcel), partition=parcel % topic.partitions)
        assert producer.flush(60) == 0


def read_topic(rig: Rig, broker: Broker, flags: argparse.Namespace, envelope: str) -> None:
    topic = broker.topic(flags.partitions)
    shape = f"({COLUMNS}, PRIMARY KEY (parcel_id))" if envelope == "upsert" else f"({COLUMNS})"
    options = "envelope = 'upsert'" if envelope == "upsert" else "key = 'parcel_id'"
    rig.sql(f"CREATE SOURCE parcels {shape} FROM KAFKA ({topic.options}, format = 'json', {options})")
    for name, query in VIEWS.items():
        rig.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    rig.sql("ALTER SOURCE parcels PAUSE")
    fill(rig, topic, flags.messages, envelope == "upsert")

    def drain() -> None:
        rig.sql("ALTER SOURCE parcels RESUME")
        with rig.cluster[0].connect() as connection:
            last = "SELECT parcels FROM customer_totals WHERE customer_id = -1"
            eventually(lambda: connection.execute(last).fetchall() == [(flags.partitions,)], 280)
        for name in VIEWS:
            rig.sql(f"SELECT 1 FROM {name} LIMIT 1")

    measure(rig, f"Source, envelope `{envelope}`", flags.messages, drain)
    for name, query in VIEWS.items():
        rig.check(name, rig.answer(query))
    rig.sql("DROP SOURCE parcels CASCADE")


def write_out(
    rig: Rig, what: str, destination: str, count: int, position: Callable[[], int], rows_there: Callable[[], pa.Table]
) -> None:
    def run(statement: str) -> None:
        rig.sql(statement)
        ((latest,),) = rig.sql("SELECT current_tick()")
        eventually(lambda: position() >= latest, 280)

    rig.sql(f"CREATE TABLE parcels ({COLUMNS}, PRIMARY KEY (parcel_id))")
    rig.send([("parcels", rig.duck.sql(f"FROM parcels ORDER BY parcel_id LIMIT {count}").to_arrow_table())])
    measure(rig, f"{what}: snapshot", count, lambda: run(f"CREATE SINK s FROM parcels INTO {destination}"))
    rig.sql("ALTER SINK s PAUSE")
    for part in range(10):
        rig.sql(f"UPDATE parcels SET weight_g = weight_g + 1 WHERE parcel_id % 10 = {part}")
    measure(rig, f"{what}: backlog of updated rows", count, lambda: run("ALTER SINK s RESUME"))
    rig.check("parcels", rig.duck.from_arrow(rows_there()).order("ALL").to_arrow_table())
    rig.sql("DROP SINK s")
    rig.sql("DROP TABLE parcels CASCADE")


def sinks(rig: Rig, broker: Broker, count: int) -> None:
    rig.duck.execute(
        f"CREATE OR REPLACE TABLE parcels AS SELECT * EXCLUDE (n, deletes) FROM ({MESSAGES.format(count=count, upsert=False)})"
    )
    names = rig.duck.table("parcels").columns
    for envelope in ("none", "upsert"):
        topic = broker.topic()

        def last_rows(topic: Topic = topic) -> pa.Table:
            values = (json.loads(message.value()) for message in topic.messages())
            rows = (value.get("row", value) for value in values if value.get("diff", 1) > 0)
            return pa.Table.from_pylist(list({row["parcel_id"]: row for row in rows}.values()))

        def last_time(topic: Topic = topic) -> int:
            return max((entry["time"] for entry in topic.progress().values()), default=0)

        destination = f"KAFKA ({topic.options}, format = 'json', envelope = '{envelope}')"
        write_out(rig, f"Kafka sink, `{envelope}`", destination, count, last_time, last_rows)
    with contextlib.closing(Upstream()) as postgres:
        postgres.sql(f"CREATE TABLE parcels ({COLUMNS}, PRIMARY KEY (parcel_id))")
        destination = f"POSTGRES (connection = '{postgres.url}', table = 'parcels')"
        write_out(
            rig,
            "PostgreSQL sink",
            destination,
            count,
            lambda: postgres.sql("SELECT coalesce(max(time), 0) FROM deltrie_sinks")[0][0],
            lambda: pa.table(list(zip(*postgres.sql("TABLE parcels"))), names),
        )


def outage(rig: Rig, broker: Broker, rounds: int, repeats: int) -> None:
    """What a sink that delivers nothing costs the writes, and how long it then takes to catch up."""
    first = rig.duck.sql(
        f"SELECT * EXCLUDE (n, deletes) FROM ({MESSAGES.format(count=500_000, upsert=False)})"
    ).to_arrow_table()
    promises = first.schema.get_field_index("promised_at")
    later = [first.set_column(promises, "promised_at", pc.add(first["promised_at"], n)) for n in range(1, rounds + 1)]
    rig.duck.execute("DROP TABLE IF EXISTS parcels")
    rig.duck.register("parcels", later[-1])
    for state in ("absent", "up", "down") * repeats:
        topic = broker.topic()
        rig.sql(f"CREATE TABLE parcels ({COLUMNS}, PRIMARY KEY (parcel_id))")
        for name, query in VIEWS.items():
            rig.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        rig.send([("parcels", first)])
        if state != "absent":
            rig.sql(f"CREATE SINK s FROM late_parcels INTO KAFKA ({topic.options}, format = 'json')")
            eventually(lambda topic=topic: len(topic.progress().values()) > 2)
        if state == "down":
            rig.sql("ALTER SINK s PAUSE")
        count = rounds * first.num_rows
        measure(
            rig,
            f"Upserts, with the sink {state}",
            count,
            lambda: rig.send([("parcels", pa.concat_tables(later))]),
        )
        print_row("Bytes stored", f"{rig.stored_bytes():,}", "", "")
        if state == "down":
            ((latest,),), began = rig.sql("SELECT current_tick()"), time.monotonic()
            rig.sql("ALTER SINK s RESUME")
            eventually(
                lambda latest=latest: int(rig.sql("SELECT max(position) FROM system.sinks")[0][0] or 0) >= latest, 280
            )
            messages = sum(entry["messages"] for entry in topic.progress().values())
            print_row("Catching up", f"{messages:,}", f"{messages / (time.monotonic() - began):,.0f}", "")
        for name, query in VIEWS.items():
            rig.check(name, rig.answer(query))
        rig.sql("DROP SINK IF EXISTS s")
        rig.sql("DROP TABLE parcels CASCADE")


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("--messages", type=int, default=4_000_000)
    arguments.add_argument("--partitions", type=int, default=4)
    arguments.add_argument("--rows", type=int, default=1_000_000, help="for the sinks")
    arguments.add_argument("--rounds", type=int, default=40, help="of half a million upserts, while a sink is down")
    arguments.add_argument("--repeats", type=int, default=3, help="of the source, and of the outage")
    flags = arguments.parse_args()
    with (
        tempfile.TemporaryDirectory() as dir,
        contextlib.closing(Broker(Path(dir) / "broker", GIVEN)) as broker,
        started(flags) as rig,
    ):
        print_heading("What", "Messages or rows", "A second", "A second of the nodes' CPU")
        rig.duck.execute(f"CREATE TABLE routes AS {ROUTES}")
        rig.sql(
            "CREATE TABLE routes (route_id INTEGER NOT NULL, dest_depot INTEGER NOT NULL, eta BIGINT NOT NULL) WITH (key = 'route_id')"
        )
        rig.sql(f"INSERT INTO routes {ROUTES}")
        for envelope in ("none", "upsert") * flags.repeats if flags.messages else ():
            read_topic(rig, broker, flags, envelope)
        if flags.rows:
            sinks(rig, broker, flags.rows)
        if flags.rounds:
            outage(rig, broker, flags.rounds, flags.repeats)


if __name__ == "__main__":
    main()
