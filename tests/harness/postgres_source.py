"""Changes upstream of a PostgreSQL source."""

import itertools

VIA_ROOT = "FOR TABLE marks, t WITH (publish_via_partition_root)"
DATABASES = (f"shop_{number}" for number in itertools.count())


def use_new_database(upstream, options=""):
    name = next(DATABASES)
    upstream.sql(f"CREATE DATABASE {name} TEMPLATE template0 {options}")
    upstream.url = upstream.url_of(name)


def while_paused(source, *transactions):
    with source.paused():
        for transaction in transactions:
            source.upstream.sql(transaction)
