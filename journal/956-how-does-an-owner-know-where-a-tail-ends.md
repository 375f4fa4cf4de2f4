# How does an owner know where a tail ends?

## The problem

Twice a second, each worker asked each of its replicas where its [tails](300-how-little-can-a-takeover-compute.md) ended, and then sent the rest in a second call. That cost a node of two workers 15 ms, 250 switches
and 130 packets a second. After each call the replica also added up all segments of all tails, which grow until the next checkpoint. At full size that sum was 3.8% of the profile of the I/O threads.

A prototype that sent tails every 2 s, without the sum, took off 5% of the CPU, within noise, and 17% of the packets.

## The options

| | |
| --- | --- |
| Send less often | A takeover has more to compute. |
| Put tails in the copies' message | Every tick would wait for them, and a new replica's can be 8 MB for each worker. |
| The replica reports its ends with its own copies | Nodes copy to the next ones in a ring, so no message goes back. |
| **The owner remembers, and sends a fingerprint of the ends that it means to leave** | Chosen |

Tails are a message of their own, in the same write as the next tick's copies and behind them. The replica answers only if its ends have another fingerprint. It needs to remember nothing about the owner,
so a lost message, a new replica, a new view and a replica that is short of memory are all mended alike. A tail now keeps its own size.

## What it gains, and costs

On 36 nodes of two workers, tails are 0.17 messages for a thousand updates, none with a write of its own. All packets between peers fell from 7.4 to 5.8, and the CPU outside the workers from 2,437 to 2,166 ns an update.
That is one run of each, in the builds of [entry 955](955-how-do-a-nodes-workers-share-an-exchange.md). Its packets add to that gain, and the new run had five ticks a second against six.

A tail is now one tick older, since it waits for the next. A new owner, or a new replica, takes one more round to be known. We did not time a takeover again.
