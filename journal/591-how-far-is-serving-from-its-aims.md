# How far is serving from its aims?

## Lookups on several nodes

[Journal 520](520-how-does-a-read-learn-its-time.md) left three nodes at 0.56 of PostgreSQL, and blamed two round trips in turn. We made two changes.

- **A lookup reads while its time is being confirmed.** It reads the last time that its node knows to be committed, and reads again only if the confirmed time is later. The simulation catches the planted bug
  `StaleEarlyAnswer`, which keeps the first answer regardless, and still catches the other three.
- **The runtime that calls reads its own replies** (`Call::direct`), which spares a wake-up for each call.

Three clusters ran in turn for a second each, with 64 clients. Each cell is the median of the rate over the old build's, and CPU µs for a lookup. The first figure is from 7 rounds and the second from 11, on a busier machine.

| | Before | Reading early | And direct replies |
| --- | --- | --- | --- |
| Alone | 59, 50 µs | 1.29, 1.04; 53, 47 µs | 1.08, 0.95; 44, 49 µs |
| Beside writes | 156, 155 µs | 1.02, 1.11; 151, 171 µs | 1.38, 1.12; 121, 173 µs |

**So the gain is small, and within the noise.** We had guessed wrong. All clients connect to one node, which has two of the four cores, and in the better runs its threads used 1.6 to 1.8 of them. It is short of CPU, though the cluster is not.
To be level there, a lookup through three nodes would have to cost no more than one on a lone node. The profile is flat outside the kernel.

Flight's queries now take the short path too. That was not timed.

## Small writes: nothing landed

A lone write's tick took 1.8 ms by the scheduler's trace: about 0.45 in workers, 0.85 in two syncs, and 0.5 between threads. That was an older build. A statement takes about 70 µs on its connection's thread, where no function has 4%.

| Option | Result |
| --- | --- |
| Open the next tick once the last is fully voted, if someone waits. In `Run::next_open`, such a tick counts as closed. | Over 13 rounds, 1.07 at 16 clients, 1.07 and 1.10 at 64, and 1.03 at 256. An earlier set ranged from 0.87 to 1.24. On paper it was 1.5. Too little to change the pace for. |
| Write logs over zeros, so that a sync changes no length | A sync alone took 182 and 188 µs, for 298 and 280. Not built: it is a tenth of a tick, and the store would need a new rule for torn tails. |

One-at-a-time updates in a transaction were once at 0.2 to 0.35 of c356bd0. With 100 in each transaction they now run at 4.6 times its rate, and with three they are level. Those are medians of five rounds.

## All the figures

Servers had four pinned cores and clients four others, but **the machine's load was 190 to 250 on 32 cores**, and its disk was shared. PostgreSQL's lone write took 4 ms, and not 0.4. Take the writes as rough.
Under that load the old build and the new were level on one node's lookups (1.04 and 0.96), and the old one had measured 2.0 and 1.14 on a quiet machine. Every answer or total was checked, but for the lookups beside Larchmont.

| Over PostgreSQL 15, or DuckDB | Aim | Three runs | |
| --- | --- | --- | --- |
| Lookups, one node, 1 client | 0.8 | 1.36, 1.39, 1.54 | |
| 64 clients | 2 | 0.96, 0.84, 0.89 | **missed** |
| 256 | 2 | 3.35, 3.43, 2.65 | |
| 64, beside writes | 1.5 | 0.69, 0.72, 0.50 | **missed** |
| 256, beside writes | 1.5 | 2.02, 1.17, 1.39 | **missed** in two |
| Three nodes, 64 | 1 | 0.40, 0.26, 0.46 | **missed** |
| Three nodes, 256 | 1 | 1.42, 0.93, 1.21 | missed in one |
| `INSERT`, one node, 64 | 0.75 | 0.42, 0.86, 0.55 | **missed** in two |
| 256 | 2 | 1.13, 1.12, 0.99 | **missed** |
| `UPDATE`, one node, 64 | 0.75 | 0.71, 1.12, 0.75 | missed in one |
| 256 | 2 | 1.03, 0.99, 1.23 | **missed** |
| `INSERT`, three nodes, 64 | 0.375 | 0.42, 0.31, 0.61 | missed in one |
| 256 | 1 | 0.72, 0.73, 0.75 | **missed** |
| `UPDATE`, three nodes, 64 | 0.375 | 3.58, 0.54, 0.41 | the disk stalled for both |
| 256 | 1 | 0.06, 0.92, 1.36 | likewise |
| The filter | 0.75 | 0.69, 1.40, 1.30 | missed in one |
| The `GROUP BY` | 0.75 | 1.06, 1.17, 1.04 | |
| Larchmont at 47,000 a second a worker, beside 10,000 lookups a second a worker, on one node: the lookups' p99, ms | 5 | 37, 26, 640 | **missed** |
| Its p99 freshness, ms | 2,000 | 374, 218, 2,205 | missed in one |
| Four nodes at 80% of full speed, 8.7 million a second, beside an endless `GROUP BY`: p99 freshness, ms | 2,000 | 802, 859, 788 | |
| 100,000 keys on 1,000 streams, at 10,000 updates a second: cores of the whole process | 1 | 0.53, 0.51, 0.51 | |
| Their p99 delay, ms | 250 | 83, 98, 98 | |

Larchmont had 2 million parcels a worker, and ran for 20 s. A lookup's time runs from when it was due. From when it was sent, the p99 was about 7 ms.

At a load of about 50, one run of the lookups beside Larchmont had a p99 of **4.5 ms**. On four nodes of one core each, they stayed fresh but had a p99 of **about 600 ms**, with the old build too. The one core that we profiled was 93% busy,
at about 90 µs a lookup. At 100,000 updates a second, the subscribers' process took 0.76 of a core, with a p99 of 106 ms.
