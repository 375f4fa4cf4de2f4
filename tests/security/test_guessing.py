"""A node takes ten wrong passwords a second for one name from one address, however they come."""

# ruff: noqa: F811

import base64
import concurrent.futures
import contextlib
import http.client
import ssl
import threading
import time

import psycopg
import pytest
from harness import expect_status, read
from harness.users import as_user, connect, secure  # noqa: F401

PAUSE_S = 0.1


def over_http(node, name, password, source="127.0.0.1"):
    """A connection on which the request has been sent."""
    context = ssl.create_default_context(cafile=node.credentials / "ca.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", node.port + 2, context=context, source_address=(source, 0))
    words = base64.b64encode(f"{name}:{password}".encode()).decode()
    connection.request("GET", "/metrics", headers={"authorization": f"Basic {words}"})
    return contextlib.closing(connection)


def guess(node, port, name):
    if port == "postgres":
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            node.connect(user=name, password="wrong")
    elif port == "flight":
        with expect_status("UNAUTHENTICATED"):
            read(node, "SELECT 1", as_user(name, "wrong"))
    else:
        with over_http(node, name, "wrong") as connection:
            assert connection.getresponse().status == 401


@pytest.mark.parametrize("name", ["reader", "deltrie", "nobody"])
@pytest.mark.parametrize("ports", [["postgres"], ["postgres", "flight", "http"]], ids=["scram", "all"])
def test_guesses_side_by_side_each_cost_a_pause(secure, ports, name):
    guesses, began = 24, time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(guesses) as pool:
        list(pool.map(lambda n: guess(secure[0], ports[n % len(ports)], name), range(guesses)))
    assert time.monotonic() - began >= (guesses - 1) * PAUSE_S


def test_a_right_password_gives_itself_away_by_no_quicker_answer(secure):
    def sign_in():
        with over_http(secure[1], "reader", "reader secret") as connection:
            assert connection.getresponse().status == 200

    sign_in()
    rounds, began = 10, time.monotonic()
    for _ in range(rounds):
        guess(secure[1], "http", "reader")
        sign_in()
    assert time.monotonic() - began >= rounds * PAUSE_S


def test_the_user_signs_in_on_every_port_while_guessers_at_its_own_address_go_on(secure):
    node, done = secure[2], threading.Event()

    def keep_guessing(port):
        while not done.is_set():
            guess(node, port, "reader")

    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        guessers = [pool.submit(keep_guessing, port) for port in 4 * ["postgres", "flight", "http"]]
        try:
            guess(node, "postgres", "reader")
            connect(node, "reader").close()
            read(node, "SELECT 1", as_user("reader"))
            for source in ("127.0.0.1", "127.0.0.2"):
                with over_http(node, "reader", "reader secret", source) as connection:
                    assert connection.getresponse().status == 200
        finally:
            done.set()
    assert [guesser.result() for guesser in guessers] == 12 * [None]
