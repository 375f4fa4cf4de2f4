# What has a silent subscriber received?

## The problem

A subscriber has 15 s to resume. At f0d07c3 its history was held from when its node saw the connection close. But when a
network drops packets, nothing closes: the node goes on writing into the socket's buffer, and moves the hold along. Behind a
proxy that had stopped passing bytes, a subscriber was refused 6 s into its 15.

## Options

These were settled by argument, and their costs were not measured.

| | |
| --- | --- |
| Always hold 19 s for any subscriber | Right whatever the network does. But a hold extends to a view's inputs, so every table under a subscribed view would keep six times the history, and a rebuild replays it all ([journal 006](006-how-much-history-does-a-storm-of-failures-keep.md)). |
| Close a connection that misses a ping for 3 s | It ends producers and readers that were only paused. |
| Go by TCP's acknowledgements | A proxy or a pooler sends them for a client that is gone. |
| Go by any byte from the client | A cut may be one way, and the client's own goodbye would count. |
| **Go by answers to HTTP/2's pings** | An answer proves that all before the ping has arrived. Chosen for Flight. |

The hold starts 3 s before the last answer, and trails by at most 19 s. Pings go out twice a second, so a healthy subscriber
costs about half a second more history than none. The HTTP library doesn't report answers, so the port reads the frames' headers
itself. No ping is sent on a connection on which a producer is busy; a subscriber that shares one just costs more history.

The Postgres protocol has nothing that a streaming client answers, so there the first option applies.

The window goes by the node's steady clock, and lives on that node. If the node fails too, after the cut, the subscriber has
only what any failure leaves: history from 3 s before it.
