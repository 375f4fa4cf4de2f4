"""Hostile statements and batches, sent by a reading and a writing user beside a live load."""

from .trial import Trial

__all__ = ["Trial"]
