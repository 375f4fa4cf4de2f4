# A node that was shed for its narrow link sets the pace when it returns

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** A node whose link had 10 Mbit/s was shed, seemed well while it was idle, and joined after 12 s. It then held every tick up for as long as it was filled. The status said that shards would be short of copies without it, and none was.

**Cause:** Probation measures an idle link. `stragglers::judge` in `control/src/coordinator/health` spares a distant node that is copying, even for a mere move, and a replica that is filling must log every tick. This was read from the code.

**Fix:** None yet.

**Test:** None. It showed in 3 runs of 4 with five nodes under 4 MB a second. In two later runs on a busy machine the node was not shed at all, within 25 and 60 s, so a test there does not reach the bug.
