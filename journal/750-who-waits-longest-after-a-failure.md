# Who waits longest after a failure?

## The question for 64 machines

[Entry 650](650-what-do-planned-changes-cost-at-full-size.md) left open why a lost machine cost 3.4 to 9.2 s. Its records show that the lost machine's own producers waited 1.4 to 2.9 s longer than all others, as they
needed four or five ticks to start again. Ticks on one machine are too short to show that. Does that wait go if they need two, and what is left then?

That run found one machine without idle time in all of its 18 minutes, and never shed. Is the day fresh once such a machine is? Only a crowded host makes one, so that takes a second run.
