# How does the lead find nodes three links away?

## The problem

With many links cut, service could stop for over 20 s though some nodes could have gone on ([941](941-what-does-a-late-node-do.md)). The simulation showed it within 40,000 seeds.
A coordinator knows what its neighbours have found, and from them what their neighbours have. It took any node beyond that for dead, so it saw no better voter, and kept the lead for its whole turn of 25 s.

## The choice

A voter that is two links away has pinged everyone, and says whom it misses. Once it misses the coordinator, its search is over, and so a node that it does not miss is alive. The coordinator now counts on such nodes.
If one has a hung disk after all, the next leader finds that out. This holds up to 32 nodes, beyond which nobody pings everyone.

Passing findings on for a third hop would make every answer to a ping grow with the square of the nodes.

## What is left

Of 100,000 seeds, one still stopped for over 20 s, and was not back by 40. It has 14 of 21 links cut among seven voters. The only way to the nodes that could go on is through a voter that has no majority, and so can't be given the lead.
While that voter hears the coordinator, it votes for nobody else. A coordinator that simply resigned might free it, which we have not tried.

`the_lead_comes_to_a_voter_that_is_beyond_one_with_no_majority` is expected to fail.
