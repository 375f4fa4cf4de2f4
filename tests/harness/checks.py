"""CHECK SOURCE and CHECK SINK."""

import json


def check(node, what):
    """The rows that are only here, those that are only there, and the notices as one text."""
    notices = []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        rows = connection.execute(f"CHECK {what}").fetchall()
    here, there = ([json.loads(row) for _, found, row in rows if found == end] for end in ("only here", "only there"))
    assert len(here) + len(there) == len(rows)
    return here, there, "\n".join(notices)


def differences(node, what):
    return check(node, what)[:2]
