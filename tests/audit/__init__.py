"""Records what clients send to a cluster and get back, and checks the record against what Deltrie promises."""

from .checker import check, summarize
from .record import load
from .recorder import Recorder

__all__ = ["Recorder", "check", "load", "summarize"]
