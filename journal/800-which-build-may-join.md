# Which build may join a cluster?

## The problem

Any build with the same protocol, libraries and cluster version could join. Only frozen samples checked that it computed alike, so a copy of the program that spelled
Wednesday otherwise was let in, and gave other answers ([the bug](bugs/bug-new-a-build-is-trusted-beyond-its-samples.md)). It also took over saved views, whose rows its
retractions would not have cancelled. We had called that impossible to mend, because agreement can't be decided. It can be demanded, though.

## What names a build

| Option | Why not, or why |
| --- | --- |
| Its results on samples | It is the guess that failed. |
| A digest of the executable | The wheel is stripped and the image is not, and each processor has its own. One release would be many builds. |
| The commit | A source archive has none, and a changed working tree has its parent's. |
| **A digest of the source** | `Cargo.toml`, `Cargo.lock`, and each crate's manifest, build script and `src`. Only the top crate's build script reads them, and that crate is compiled after any change anyway. |

The compiler is left out, so that `pip install` on machines with different toolchains gives one build. Its Unicode tables are compared separately. A program whose bytes
are changed after the build keeps its name: this guards against mistakes, and the certificates against strangers.

## Who names it

| Option | Why not, or why |
| --- | --- |
| A command that writes the next build into the catalog | The handshake comes before the catalog. Nodes that all restart in the middle of an upgrade need a quorum to read what lets them form one, so each would also have to store it. |
| `--upgrade-from OLD` on the new node | It lets in any build that has the flag, such as an image whose tag moves during the rollout. |
| **`--upgrade OLD,NEW`** on either end of a link | It has no state, and a stale one allows nothing new. On Kubernetes it changes with the image, and goes with it in a rollback. |

The order of the two does not matter, since a node that is refused can't tell which is newer, and must still say exactly what to type.

## What follows from the name

- **Saved views** bear their build. A node uses those of its own, of its flag's other build, and of a peer that has named it. The last is for old nodes, which have no flag.
- **A new snapshot builds only on the views of its own build.** Otherwise an increment would rest on a base that is no longer trusted once the flag has gone.
  So each shard's views are written whole once after an upgrade.
- **Subscribers** may not resume across an unnamed change. The ledger had one number for how nodes evaluate. Keeping the old number through a named upgrade was our first thought,
  and is wrong: the next restart without the flag would look like a change. The number holds 32 bits of the node's own build and 32 of its partner, so nothing stored changed its form.
  An unnamed change passes for a named one about three times in 2^32 upgrades.

## The cost

A stop of all nodes without the flag computes every view again, and subscribers and sinks of views start over or stop, even for a release that only mends a crash. The flag avoids that.
No speed was measured. The options that lost were reasoned about, and not built.

## An independent check by a model

Three secure nodes had producers, both kinds of source, a PostgreSQL sink and three Kafka sinks, one of them paused. Two nodes went to a named build and back. Then all went to it, and were killed
and started without the flag. Every row was there once, and every sink went on.

An unnamed node that restarted alone stayed out, and said what to type. With an unnamed majority, two of three and three or four of five, neither side served, and every node that was asked named the other build.
The new side waited for all its voters, since most of them had restarted. The cluster of three came back once its last node had the same build.

A Kafka sink of a view could not go on after that, and [gave advice that nobody could follow](bugs/bug-new-a-sink-was-told-to-subscribe-again.md). Letting it go on would send retractions that may match no earlier message.
Starting over by itself would double every row for a consumer that adds them up. So its owner decides, and the error has the statements.

The digest was checked without a build: a clone of what `./test package` commits has the same `crates` and `Cargo.lock`, and the paths that are hashed are relative.

The fault test's upgrade has the same schedule, clients and checks as before, and its other build must now be named too. It has lost only the second form of a message, which no release sends.
