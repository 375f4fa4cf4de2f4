"""What nodes weigh under churn, after deletions and in a storm. `--size` runs the same at the sizes in journal 534."""

import contextlib
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from harness import BINARY, Producer, Subscriber, read
from harness.observed import RECLAIM_S, assert_shrinks
from harness.scales import MIB, Scales, worst

pytestmark = pytest.mark.slow


class Size(NamedTuple):
    """Each node has one worker. Parcels and updates are a worker's."""

    nodes: int
    parcels: int
    updates_per_s: int
    seconds: int


SIZES = {
    "small": Size(2, 500_000, 10_000, 10),
    "wide": Size(16, 5_000_000, 47_000, 1800),
    "deep": Size(3, 23_400_000, 200_000, 300),
}


@pytest.fixture
def size(request):
    size = SIZES[request.config.getoption("--size")]
    return size._replace(**{name: given for name in ("nodes", "seconds") if (given := request.config.getoption(name))})


def larchmont(cluster, size, *flags):
    """Loads the parcels, offers the `steady` mix, and checks every answer."""
    load = ["--parcels-per-worker", size.parcels, "--rate", size.updates_per_s * size.nodes, "--seconds", size.seconds]
    command = [BINARY, "bench", "larchmont", "--at", cluster[0].address, "--mix", "steady", *load, *flags]
    done = subprocess.run([*map(str, command)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    print(done.stdout.splitlines()[-1])


def count(cluster, *tables):
    return {table: cluster[0].sql(f"SELECT count(*) FROM {table}")[0][0] for table in tables}


def retract(cluster, table, condition):
    """Reads rows, and writes them back with a negative count."""
    _, rows = read(cluster[0], f"SELECT * FROM {table} WHERE {condition}")
    rows = rows.append_column("_diff", pa.repeat(-1, rows.num_rows))
    batch_rows = max(1, 2 * MIB * rows.num_rows // max(1, rows.nbytes))

    def send(index):
        with Producer(cluster[index], table) as producer:
            for seq, start in enumerate(range(index * batch_rows, rows.num_rows, batch_rows * len(cluster.nodes)), 1):
                producer.write(seq, pa.concat_batches(rows.slice(start, batch_rows).to_batches()))

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        list(pool.map(send, range(len(cluster.nodes))))


@contextlib.contextmanager
def longest_gap(node):
    """Prints the longest wait for a complete time while the block lasts."""
    node.sql("CREATE TABLE pulse (a INTEGER)")
    done, longest = threading.Event(), 0

    def follow():
        nonlocal longest
        with Subscriber(node, "SELECT * FROM pulse") as subscriber:
            subscriber.next()
            while not done.is_set():
                before = time.monotonic()
                subscriber.next()
                longest = max(longest, time.monotonic() - before)

    with ThreadPoolExecutor(1) as pool:
        following = pool.submit(follow)
        try:
            yield
        finally:
            done.set()
        following.result()
    print(f"longest gap between complete times {longest * 1000:.0f} ms")


@pytest.mark.parametrize("format", ["integers", "text"])
def test_state_is_within_3x_under_churn_and_soon_after_most_rows_are_deleted(start_cluster, size, format):
    cluster = start_cluster(nodes=size.nodes, workers=1, flags=["--copies", min(2, size.nodes), "--memory", "4GiB"])
    scales = Scales(cluster)
    with scales.heaviest() as heaviest, longest_gap(cluster[-1]):
        larchmont(cluster, size, "--format", format)
    print(f"longest step {max(worker['longest_step_ms'] for worker in scales.workers()):.1f} ms")
    rows = count(cluster, "parcels", "routes")
    lives = scales.live(rows)
    bytes_a_parcel = sum(live.stored for live in lives) / rows["parcels"]
    print(f"live size {bytes_a_parcel:.1f} bytes a parcel")
    ratio_under_churn = worst(f"through {size.seconds} s of churn", heaviest, lives)

    for tenth in range(9):
        retract(cluster, "parcels", f"promised_at % 10 = {tenth}")
    left = count(cluster, "parcels", "routes")
    assert left["parcels"] < rows["parcels"] / 9
    assert_shrinks(scales, left)
    assert ratio_under_churn <= 3
    assert format == "text" or bytes_a_parcel <= 45


def test_long_text_is_within_3x_too(start_cluster, size):
    cluster = start_cluster(nodes=size.nodes, workers=1, flags=["--copies", min(2, size.nodes), "--memory", "4GiB"])
    scales, lot_rows, lots = Scales(cluster), 100, size.parcels // 20_000
    cluster[0].sql("CREATE TABLE notes (id BIGINT NOT NULL, topic INTEGER NOT NULL, body TEXT) WITH (key = 'id')")
    cluster[0].sql("CREATE INDEX notes_by_topic ON notes (topic)")
    letters = np.random.default_rng(0).integers(97, 123, 8 * MIB, np.uint8).tobytes().decode()

    def lot(number, diff):
        """Bodies of 100 bytes to 32 KiB, 5 KiB on average, which no two rows share."""
        random, ids = np.random.default_rng(number), np.arange(lot_rows) + number * lot_rows
        spans = zip(ids, random.integers(0, 7 * MIB, lot_rows), np.geomspace(100, 32 << 10, lot_rows).astype(int))
        bodies = [f"{id} {letters[start : start + length]}" for id, start, length in spans]
        return pa.record_batch(
            {"id": ids, "topic": pa.array(ids % 997, pa.int32()), "body": bodies, "_diff": [diff] * lot_rows}
        )

    def churn(index):
        """Replaces a twentieth of its rows each second."""
        with Producer(cluster[index], "notes") as producer:
            for step in range(lots + lots * size.seconds // 20):
                number, started = step * size.nodes + index, time.monotonic()
                old = [lot(number - lots * size.nodes, -1)] if step >= lots else []
                producer.write(step + 1, pa.concat_batches([lot(number, 1), *old]))
                time.sleep(max(0, started + 20 / lots - time.monotonic()) if old else 0)

    with scales.heaviest() as heaviest, ThreadPoolExecutor(size.nodes) as pool:
        list(pool.map(churn, range(size.nodes)))
    rows = size.nodes * lots * lot_rows
    ratio_under_churn = worst(f"through {size.seconds} s of churn", heaviest, scales.live({"notes": rows}))
    for tenth in range(9):
        retract(cluster, "notes", f"id % 10 = {tenth}")
    assert_shrinks(scales, {"notes": rows // 10})
    assert ratio_under_churn <= 3


class Storm:
    """One producer's batches. Batch n adds a lot of parcels, and retracts 99% of the lot of batch n - `LAG`."""

    LOT, LAG, FIRST_ID, CUSTOMER = 10_000, 16, 1 << 27, -1

    def __init__(self, number):
        random, self.first_id = np.random.default_rng(number), self.FIRST_ID + (number << 23)
        kept = self.LOT // 100
        self.positions = np.concatenate([np.arange(self.LOT), np.arange(kept, self.LOT) - self.LAG * self.LOT])
        ranges = {"depot_id": 400, "route_id": 1000, "status": 4, "weight_g": 30_000}
        lot = {name: random.integers(0, end, self.LOT) for name, end in ranges.items()}
        lot["promised_at"] = random.integers(1_800_000_000, 1_800_400_000, self.LOT)
        lot["customer_id"] = np.full(self.LOT, self.CUSTOMER)
        self.columns = {name: pa.array(np.concatenate([column, column[kept:]])) for name, column in lot.items()}
        self.columns["_diff"] = pa.array(np.where(self.positions >= 0, 1, -1))

    def batch(self, seq):
        ids = self.positions + seq * self.LOT
        batch = pa.record_batch(self.columns | {"parcel_id": ids + self.first_id, "charge_cents": ids % 9973})
        return batch if seq > self.LAG else batch.slice(0, self.LOT)

    def totals(self, last_seq):
        """The parcels that are left, and their charges."""
        batches = map(self.batch, range(1, last_seq + 1))
        sums = [
            (pc.sum(b["_diff"]).as_py(), pc.sum(pc.multiply(b["_diff"], b["charge_cents"])).as_py()) for b in batches
        ]
        return np.array(sums, object).sum(axis=0)

    def blow(self, node, until):
        """Sends whenever the stream takes a batch, and again after a refusal. Returns the last batch saved."""
        name, self.refusals = f"storm-{self.first_id}", 0
        while True:
            with Producer(node, "parcels", name) as producer:
                sent = acknowledged = producer.last_saved()["seq"]
                try:
                    while time.monotonic() < until:
                        producer.send(sent := sent + 1, self.batch(sent))
                        if sent - acknowledged > 500:
                            acknowledged = producer.ack()["seq"]
                    while acknowledged < sent:
                        acknowledged = producer.ack()["seq"]
                    return acknowledged
                except pa.ArrowException as error:
                    assert "RESOURCE_EXHAUSTED" in str(error)
                    self.refusals += 1
                    time.sleep(0.5)


def test_a_storm_that_cancels_is_slowed_and_passes_no_limit(start_cluster, size):
    limit_mib = 320 + 40 * size.parcels // MIB
    cluster = start_cluster(nodes=size.nodes, workers=1, flags=["--copies", 2, "--memory", f"{limit_mib}MiB"])
    larchmont(cluster, size._replace(seconds=1))
    storms = [Storm(number) for number in range(4 * size.nodes)]
    started = time.monotonic()
    with ThreadPoolExecutor(len(storms)) as pool:
        saved = list(
            pool.map(Storm.blow, storms, itertools.cycle(cluster.nodes), itertools.repeat(started + size.seconds))
        )
    taken_s, started = time.monotonic() - started, time.monotonic()
    expected = tuple(sum(map(Storm.totals, storms, saved)))
    made_s, peak_mib = time.monotonic() - started, max(node.peak_memory_bytes() for node in cluster.nodes) / MIB
    print(
        f"took {sum(saved) * 2 * Storm.LOT / taken_s:,.0f} updates a second, of {taken_s / made_s:.0f} times as many on offer,"
        f" with {sum(storm.refusals for storm in storms)} refusals; peak {peak_mib:.0f} of {limit_mib} MiB"
    )
    in_view = f"SELECT parcels, charge_cents FROM customer_totals WHERE customer_id = {Storm.CUSTOMER}"
    in_table = f"SELECT count(*), sum(charge_cents) FROM parcels WHERE parcel_id >= {Storm.FIRST_ID}"
    assert cluster[0].sql(in_view) == cluster[-1].sql(in_table) == [expected]
    assert max(node.peak_memory_bytes() for node in cluster.nodes) < limit_mib * MIB


@pytest.mark.parametrize("garbage", ["large rows", "early retractions"])
def test_garbage_goes_although_a_trickle_of_writes_never_stops(start_cluster, garbage):
    cluster = start_cluster(workers=1)
    small = "INSERT INTO {} (id, body) SELECT g, 'small' FROM generate_series(1, 100000) g"
    with cluster[0].connect() as db:
        for table in ("t", "only_live"):
            db.execute(f"CREATE TABLE {table} (id INT, body TEXT) WITH (key = 'id'); {small.format(table)}")
        rows, copies, signs = (1000, 1000, (1, -1)) if garbage == "large rows" else (400_000, 1, (-1, 1))
        for sign in signs:
            fill = f"SELECT -g, repeat(md5(g::text), {copies}), {sign} FROM generate_series(1, {rows}) g"
            db.execute(f"INSERT INTO t (id, body, _diff) {fill}")
            time.sleep(5)

        def sizes(table):
            parts = [part for node in cluster[0].status()["nodes"] for part in node["workers"][0]["arrangements"]]
            return [part["stored_bytes"] for part in parts if part["relation"] == table]

        for second in range(RECLAIM_S):
            for table in ("t", "only_live"):
                db.execute(f"INSERT INTO {table} SELECT 200000 + 30 * {second} + g, '' FROM generate_series(1, 30) g")
            if all(stored <= 3 * live for stored, live in zip(sizes("t"), sizes("only_live"), strict=True)):
                return
            time.sleep(1)
        pytest.fail(f"{sizes('t')} bytes are stored for {sizes('only_live')}")


def test_an_idle_worker_with_a_few_wide_rows_stays_within_3x_in_records(start_cluster):
    """The rows are large enough to call for a checkpoint. After that only the record of ticks changes."""
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    rows = 30
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    node.sql(f"INSERT INTO t SELECT g, repeat(md5(g::text), 10000) FROM generate_series(1, {rows}) g")
    time.sleep(25)
    assert node.status()["nodes"][0]["workers"][0]["stored_updates"] <= 3 * rows
