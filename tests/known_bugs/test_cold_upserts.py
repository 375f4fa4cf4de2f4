"""A tick is sized by its bytes and its computing, and not by what it must read from disk."""

from harness.faults import preload
from harness.known import known_issue, known_outage
from harness.memory import answer_within, restart
from test_spilling import TABLE, batch, write


@known_issue
def test_upserts_of_rows_on_a_slow_disk_do_not_stop_the_ticks(lone_node):
    node = lone_node(320)
    slow = node.dir.with_suffix(".slow")
    preload(node, "slow_reads.c", f"SLOW_READS={slow}")
    restart(node)
    answer_within(node, TABLE, 60)
    with known_outage():
        write(node, map(batch, range(50)))
        slow.touch()
        write(node, [batch(0, 1)])
