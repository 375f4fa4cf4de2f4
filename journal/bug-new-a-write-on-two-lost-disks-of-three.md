# A write that was only on two lost disks of three is given up in silence

**Showed as:** Of three machines, C goes down. A and B acknowledge a write, and both their disks are lost. When all
three start, the cluster goes on from C's disk, without the write and without a word.

**Cause:** The write was never on C. What is left, C's disk and two empty ones, is byte for byte what is left if all
three lose power at the moment when C did, and A and B never acknowledge anything more. In that history nothing is lost,
it is within the budget, and the cluster must go on. No rule that reads the disks can act differently in the two.

**Fix:** None is possible that keeps the other promises. To put the write on a third disk, three machines would have to
refuse writes whenever one is down, which ends rolling restarts. To stop whenever a voter that has restarted finds the
others empty would not bring the write back, and would also stop every cluster that lost power and two disks, with an
operator who knows no more than the nodes do. A mark on C that it missed something can't be written while it is down. A
fourth machine narrows the gap to the time that a repair takes. The guarantees count a machine that is down as a bad
disk, and now name this case.

**Test:** `tests/test_membership.py`,
`test_a_write_that_was_only_on_two_lost_disks_of_three_is_not_given_up_in_silence`, which is expected to fail.
