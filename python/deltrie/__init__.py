"""A client for Deltrie that outlives any one node: exactly-once writes, queries into Arrow, and subscriptions."""

from ._cluster import Cluster, connect
from ._errors import Error, Expired, Superseded, Unavailable
from ._producer import Producer
from ._subscriber import Changes

__all__ = ["Changes", "Cluster", "Error", "Expired", "Producer", "Superseded", "Unavailable", "connect"]
