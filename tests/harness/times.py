"""What a subscriber has heard, time by time."""

# It compiles a pattern for each row, which takes milliseconds.
SLOW = r"regexp_replace('call ' || id, '\w{0,20}' || id || '\w{0,20}', '*')"


def latest(node):
    return node.sql("SELECT current_tick()")[0][0]


def heard(subscriber, end):
    """The changes of each time that has any, as far as `end`."""
    times = {}
    while subscriber.time < end:
        if changes := subscriber.next():
            times[subscriber.time] = changes
    return times
