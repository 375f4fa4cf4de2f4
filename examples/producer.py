"""A producer that survives the loss of any node, and its own restart. Every order is written exactly once.

Two rules make that so. Batch number n always holds the same rows, and a batch that got no answer is sent again.
"""

import argparse
import itertools
import json
import sys
import time

import pyarrow as pa
import pyarrow.flight as flight

TABLE, PRODUCER, ROWS = "orders", "till-python", 1_000
# A node that leaves a ping or a new connection unanswered for a second is given up on, which is about when the cluster
# evicts it. Leaving a node that was only busy costs no more than sending a batch again.
PINGS = [
    ("grpc.keepalive_time_ms", 250),
    ("grpc.http2.ping_timeout_ms", 1_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.min_reconnect_backoff_ms", 1_000),
]


def batch(seq):
    """In real use this reads from something that can be read again, such as a file or a queue, at a position."""
    ids = range(seq * ROWS, (seq + 1) * ROWS)
    return pa.record_batch({"id": ids, "customer_id": [1 + id % 2 for id in ids], "cents": [100] * ROWS})


def send_the_rest(node, last_seq):
    host, port = node.rsplit(":", 1)
    with flight.connect(f"grpc://{host}:{int(port) + 1}", generic_options=PINGS) as client:
        (answer,) = client.do_action(flight.Action("producer", json.dumps({"producer": PRODUCER}).encode()))
        saved = json.loads(answer.body.to_pybytes())["seq"]
        command = flight.FlightDescriptor.for_command(json.dumps({"table": TABLE, "producer": PRODUCER}))
        writer, acknowledgements = client.do_put(command, batch(1).schema)
        with writer:  # Closing it raises the error that ended the stream, if one did.
            for seq in range(saved + 1, last_seq + 1):
                writer.write_with_metadata(batch(seq), json.dumps({"seq": seq}).encode())
                # For more speed, send up to 1,024 batches ahead, and read their acknowledgements on another thread.
                if acknowledgements.read() is None:
                    raise ConnectionError("the stream ended with a batch unanswered")


def main(last_seq, nodes):
    for node in itertools.cycle(nodes):
        try:
            send_the_rest(node, last_seq)
            return print(f"All {last_seq} batches are saved.")
        except (flight.FlightUnavailableError, flight.FlightInternalError, flight.FlightCancelledError, ConnectionError) as error:
            print(f"{node} failed, so trying the next: {str(error).split('. gRPC')[0]}", file=sys.stderr)
            time.sleep(0.1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("batches", type=int, help=f"how many to send, each of {ROWS} rows for the tutorial's table {TABLE}")
    parser.add_argument("nodes", nargs="+", metavar="node", help="such as 127.0.0.1:7400")
    arguments = parser.parse_args()
    main(arguments.batches, arguments.nodes)
