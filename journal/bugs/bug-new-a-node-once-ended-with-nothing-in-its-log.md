# A node once ended with nothing in its log

**Showed as:** In `test_added_nodes_can_replace_the_first_ones`, at a320b7b, the coordinator's process ended just after a node had joined.
The others went on without it. The machine had a load of about 200 on 32 cores, and other programs were starting and stopping nodes on it.

**Cause:** Not found. There was no panic in the node's log, and no fault or lack of memory in the kernel's. That leaves a signal from
outside, or the closing of the pipe by which a test supervises its nodes. We found nothing in the tests that does either.
The test then passed 40 times of 40 on the same build, at a load of about 60.

We have since gone through every way in which a node can end. The log is not buffered. An error, a panic, a failed allocation, a stack
overflow and a stuck worker each write to it first. SIGPIPE is ignored, no file is mapped, and no node asks for a signal at its parent's death.
The test's record shows that it had not yet come to wiping this node, whose folder was intact. So a signal from outside is the likeliest.
That machine had only 32,768 process ids, which threads share, and a signal to any thread's id ends the whole process. So an id that
another program had kept for too long would do. That is not proved. A later test saw a paused node end by SIGHUP, with nothing in its log.
The kernel sends that to a group of processes that loses its parent while one of them is stopped.

**Fix:** None. A node now logs that a signal has stopped it, and the tests report the exit code of one that ends, so a second case would say more.

**Test:** None shows it. Every test of a cluster fails if a node ends by itself. `tests/operations/test_commands.py`,
`test_a_node_that_a_signal_stops_says_so`, covers the log.
