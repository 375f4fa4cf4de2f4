"""A proxy in front of a Kafka broker, which only delays."""

import contextlib
import socket
import threading
import time

from .cluster import HOST

LIST_OFFSETS = b"\0\2"
EARLIEST = (-2).to_bytes(8, signed=True)


class Link:
    """Its answers share `rate` bytes a second, if that is set."""

    def __init__(self, port):
        self.port, self.rate = port, None
        self.sockets, self.lock, self.free_at = [], threading.Lock(), 0
        self.listener = socket.create_server((HOST, 0))
        self.address = f"{HOST}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        end(self.listener, *self.sockets)
        for it in [self.listener, *self.sockets]:
            it.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, broker = self.listener.accept()[0], socket.socket()
                self.sockets += [client, broker]
                broker.connect_ex((HOST, self.port))
                for way in (self._requests, client, broker), (self._answers, broker, client):
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, copy, source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            copy(source, target)
        end(source, target)

    def _requests(self, client, broker):
        while data := client.recv(1 << 16):
            broker.sendall(data)

    def _answers(self, broker, client):
        while data := broker.recv(1 << 14):
            if rate := self.rate:
                with self.lock:
                    due = self.free_at = max(self.free_at, time.monotonic()) + len(data) / rate
                time.sleep(max(0, due - time.monotonic()))
            client.sendall(data)


class UnevenLink(Link):
    """Around the `nth` request for a partition's first offset, it runs `before` and `after`.

    That request's answer then travels together with the next, or alone after a second.
    """

    nth, before, after, has_delayed, held = 0, None, None, False, None

    def _requests(self, client, broker):
        for frame in frames(client):
            is_counted = frame[4:6] == LIST_OFFSETS and EARLIEST in frame
            self.nth -= is_counted
            if not is_counted or self.nth != 0:
                broker.sendall(frame)
                continue
            self.before()
            self.held, self.answered, self.released = broker, threading.Event(), threading.Event()
            broker.sendall(frame)
            self.answered.wait(5)
            self.after()
            self.released.set()
            self.has_delayed = True

    def _answers(self, broker, client):
        for frame in frames(broker):
            if self.held is broker:
                self.held = None
                self.answered.set()
                self.released.wait()
                time.sleep(1)
                with contextlib.suppress(BlockingIOError):
                    frame += broker.recv(1 << 16, socket.MSG_DONTWAIT)
            client.sendall(frame)


def frames(source):
    while size := source.recv(4, socket.MSG_WAITALL):
        yield size + source.recv(int.from_bytes(size), socket.MSG_WAITALL)


def end(*sockets):
    for it in sockets:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)
