# With a thousand followed views, losing one node was an outage that did not end

**Showed as:** A table has 1,000 small views, each with a subscriber. One node of three is killed. For as long as the subscribers
stay, a write to any table takes 6 to 13 s or fails with 40003. One function took 93% of a node's time.

**Cause:** Three loops within each other. A recovery has a few steps for each view. Around each step the worker went twice through
all waiting readers. And for each whose view trailed, it went through all arrangements to see whether any had failed.

**Fix:** Two rules (`dataflow::worker::reading`, `node::workers::readers`). A question about one arrangement looks only at those that it is made
from. A waiting reader is looked at only when its arrangement may have advanced: after a step of its own background round, at a tick's
milestones, and when the plan changes. The first rule alone would leave steps times readers, so we did not try it alone.

**What else grows so:** Nothing else in a step goes through readers. In a profile of the recovery, taken with an unoptimised build on a busy
machine, no function then had over 4%. The largest were the walks over all arrangements that look for merges to do (`Arrangements::pay_for_builds`
and its kin), which are steps times arrangements, but a few nanoseconds each.

**Test:** `tests/subscriptions/test_many_followed_views.py`
It failed once in its set-up, at a load of about 140 on 32 cores: one statement that creates 50 views beside 700 others was refused after 17 s, while ticks went on committing,
seconds apart. With half a core for each node such statements took up to 4.5 s in 12 runs of an unoptimised build, and they grow with the views that exist. That cost is not mended.
The test is unchanged, but runs with nothing beside it.

**Cost:** A reader that waits for a view whose input fails hears of that in the next tick, and not after the next step.

**An independent check, by a model.** Six readers asked for a join, a view of it and a sum after each of four large writes: alone, while a node was paused, while it was killed, and while the join outgrew its memory. All got their rows within 2 s, or the failure within 6 s, also through the view above the one that failed.
