# Does a bad day pass at full size?

## The question

On one machine, tails and the new repair took the worst freshness of a bad day from 83 s to under 4 ([entry 450](450-what-did-the-safer-engine-cost.md)). But that
machine has no slow network, no machine that falls silent, and a quarter of the data for each core. It also showed only 4 times of a slowdown that was 33 times at full size. So:
with 128 workers on 64 machines, is each trouble over within 5 s, are copies whole within 60 s, and if not, where does the time go?

A second question needed only ten of those machines: what keeps a worker busy for half a minute after it has taken back all its shards? Here that takes under a second, since
touching a new page of memory costs a small part of what it does there.
