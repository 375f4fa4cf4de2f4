# A sink went on after an unclean election had cut its topic

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** The topic lacked a change, and the sink said `running`.

**Cause:** The sink counted its messages, but not where each partition ended. The marks of transactions take offsets too, so the count showed only a large loss.

**Fix:** A log loses its end only under a new leader. So a writer commits only under the leaders that it began with, and each commit's progress message has every partition's end and epoch.
Where the leader has changed, the next writer looks for the last message. It must have the same epoch, and be readable as committed. If it is gone, the leader is asked whether its log of that epoch reaches so far, which tells compaction from a cut.
Comparing offsets alone would miss a partition that others have filled again. A sink of the last release takes the ends that it first finds.

The first try checked the progress topic's offsets only after a commit's last message. It refused every transaction of several times, which eight existing tests showed.

**Test:** `tests/connectors/test_kafka_sink_elections.py`. No test cuts off only the mark of a commit.

**Cost:** Two more round trips for each commit, and about 15 bytes for each partition in its progress message. A change of leader aborts the open transaction, even a long snapshot. A partition without a leader holds the sink up, though it has nothing new for it. None of this was timed.
