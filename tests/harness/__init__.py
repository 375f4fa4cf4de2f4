"""Starts real Deltrie processes, and talks to them as any client would."""

from .clients import Producer, Subscriber, expect_status, read, rows_of
from .cluster import BINARY, ROOT, Cluster, Node, Ports, deltrie, eventually, require

__all__ = [
    "BINARY", "ROOT", "Cluster", "Node", "Ports", "Producer", "Subscriber",
    "deltrie", "eventually", "expect_status", "read", "require", "rows_of",
]  # fmt: skip
