"""Clients that write to PostgreSQL and to Kafka, and the checks that sources bring each change in once."""

import collections
import contextlib

import psycopg

from .client import Client

ACCOUNTS = 100_000
BANK = f"""
CREATE TABLE checking (id int PRIMARY KEY, balance bigint, note text);
CREATE TABLE savings (LIKE checking INCLUDING ALL);
CREATE TABLE transfers (amount bigint);
INSERT INTO checking SELECT i, 100, md5(i::text) FROM generate_series(1, {ACCOUNTS}) i;
INSERT INTO savings SELECT * FROM checking;
CREATE PUBLICATION bank FOR ALL TABLES"""
TRANSFER = """
UPDATE checking SET balance = balance - {amount} WHERE id = {payer};
UPDATE savings SET balance = balance + {amount} WHERE id = {payee};
INSERT INTO transfers VALUES ({amount})"""
# `transfers` has no key, so a transaction that is lost or applied twice shows.
BOOKS = """SELECT (SELECT sum(balance) FROM bank.checking) AS checking, (SELECT sum(balance) FROM bank.savings) AS savings,
    (SELECT coalesce(sum(amount), 0) FROM bank.transfers) AS moved"""
MOVED = "SELECT coalesce(sum(amount), 0) FROM transfers"
FED = "SELECT part, max(n) AS last, count(*) AS n, sum(n) AS total FROM feed GROUP BY part"
QUESTIONS = {"SELECT * FROM books": "books", "SELECT * FROM fed": "fed"}


def definitions(upstream, topic):
    return [
        f"CREATE SOURCE bank FROM POSTGRES (connection = '{upstream.url}', publication = 'bank')",
        f"CREATE SOURCE feed (part INTEGER, n INTEGER) FROM KAFKA ({topic.options}, format = 'json')",
        f"CREATE MATERIALIZED VIEW books AS {BOOKS}",
        f"CREATE MATERIALIZED VIEW fed AS {FED}",
    ]


def transfer(random):
    payer = random.randint(1, ACCOUNTS)
    payee = random.randint(1, ACCOUNTS)
    return TRANSFER.format(amount=random.randint(1, 9), payer=payer, payee=payee)


class UpstreamTeller(Client):
    """The upstream's only writer, so it knows each state that a commit may leave."""

    def __init__(self, name, record, nodes, seed, upstream):
        super().__init__(name, record, nodes, seed)
        self.upstream = upstream

    def step(self):
        with contextlib.suppress(psycopg.OperationalError), self.upstream.connect() as connection:
            while not self.stopping.wait(0.05):
                with connection.transaction():
                    connection.execute(transfer(self.random))
                    self.record.add("upstream", self.name, moved=connection.execute(MOVED).fetchone()[0])

    def final_rows(self):
        ((moved,),) = self.upstream.sql(MOVED)
        return {books_after(int(moved))}


class Feeder(Client):
    """Numbers the messages of each partition from 1."""

    pause_s = 0.05

    def __init__(self, name, record, nodes, seed, topic):
        super().__init__(name, record, nodes, seed)
        self.topic = topic
        self.producer = topic.producer()
        self.sent = collections.Counter()

    def step(self):
        part = self.random.randrange(self.topic.partitions)
        self.sent[part] += 1
        self.record.add("upstream", self.name, part=part, last=self.sent[part])
        self.producer.produce(self.topic.name, f'{{"part": {part}, "n": {self.sent[part]}}}', partition=part)
        self.producer.poll(0)

    def final_rows(self):
        return {fed_after(part, last) for part, last in self.sent.items()}


def books_after(moved):
    return 100 * ACCOUNTS - moved, 100 * ACCOUNTS + moved, moved


def fed_after(part, last):
    return part, last, last, last * (last + 1) // 2


def a_postgres_source_shows_one_commit(history):
    """At every time its tables are the upstream's at one commit, which is no earlier than at the time before."""
    states = {books_after(event["moved"]) for event in history.of("upstream") if "moved" in event} | {books_after(0)}
    most = 0
    for event, rows in history.readings("books"):
        if len(rows) != 1 or rows[0] not in states:
            yield event, f"no commit left {rows}"
        elif rows[0][2] < most:
            yield event, f"{most} had been moved at an earlier time"
        else:
            most = rows[0][2]


def a_kafka_source_shows_a_prefix(history):
    """At every time it has each partition's first messages, once each, and no fewer than at the time before."""
    prefixes = {fed_after(event["part"], event["last"]) for event in history.of("upstream") if "part" in event}
    earlier = collections.Counter()
    for event, rows in history.readings("fed"):
        lasts = collections.Counter({part: last for part, last, *_ in rows})
        if len(lasts) < len(rows) or not prefixes.issuperset(rows):
            yield event, f"no prefixes of the partitions give {rows}"
        if earlier - lasts:
            yield event, f"an earlier time had reached {dict(earlier)}"
        earlier = lasts


CHECKS = [a_postgres_source_shows_one_commit, a_kafka_source_shows_a_prefix]
