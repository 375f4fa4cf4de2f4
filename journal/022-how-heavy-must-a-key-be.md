# How heavy must a key be to be spread?

## The problem

The first rule spread a key that was an eighth of its own worker's updates. That catches the depot with 30%, and we took
the job for done. But the other depots follow Zipf's law, and a worker that draws a few of the middling ones is well above
the mean with no key that is an eighth of it.

## The measurement

    deltrie bench larchmont --nodes 1 --workers 64 --parcels-per-worker 500k --producers 8 --subscribers 3 \
        --mix hot --rate 300k --seconds 15 --check-every-s 0 --json report.json

and the same with 16 workers of 2M. One run each, just before 98d8843, with `STORED_SHARE` in `hot/detect.rs` set to each
value, on two cores of a shared machine. The ratios are the busiest worker's over the mean, from `status_at_end`.

| Workers | A key is hot at | Keys spread in the index | Index, live bytes | All live bytes | CPU | CPU seconds of all workers |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1/8 | 11 | 1.50 | 1.20 | 1.11 | 50.5 |
| 16 | **1/64** | 84 | 1.11 | 1.05 | 1.09 | 55.6 |
| 64 | 1/8 | 39 | 1.47 | 1.17 | 1.46 | 66.6 |
| 64 | **1/64** | 214 | 1.15 | 1.06 | 1.26 | 71.9 |

We chose a 64th. It costs 8 to 10% more CPU in all, and a tick waits for the busiest worker, not for the mean.

## The rest of the rule

These were reasoned, not measured.

- **The measure is the busiest worker's load.** Against its own, the idlest worker has the lowest threshold, gives its keys
  away first, and gets idler.
- **Work counts as well as memory**: a key that is an eighth of the last second's updates is spread, however few rows it
  keeps. It must have lasted 250 ms, or a load in order of key would spread every key as it passed.
- No key under 16,384 updates is spread. Keys are found from the bounds of chunks, so a spine with none costs nothing to weigh.
- A key is gathered at a quarter of the threshold, no sooner than 10 s after it was spread.
- An arrangement has room for 2,048 spells. Once half is taken, a key must be an eighth again.
- A new arrangement is sampled first, so that a build doesn't send a hot key to one worker. The first rule scaled up any
  key in the sample, so an input sorted by that key made hundreds of small ones look hot. Now only a key that turns up all
  over the sample is scaled, and keys that are hot upstream are inherited.

## What hundreds of spells broke

Weighing and moving went through every piece of every key in every batch, on every worker: 400 keys by 512 pieces by 30
batches. A worker now looks only at its own pieces, and weighs one. And the stage that copies a join's other side ran in
every tick, though it has something to do only when that side changes or a spell does.
