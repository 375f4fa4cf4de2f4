# Whose rows does an upgrade leave?

## The problem

Saved views name the build that wrote them, and no other build uses them. The test of that appended a byte to the program. We wrote one
with a function that really differs: a copy of the program in which `to_char` spells Wednesday otherwise.

Thinking that test through for a rolling upgrade showed a hole. A flow runs where its input is, and sends its rows to their owners. So while
builds are mixed, old nodes make rows for new ones, which save them under the new name. When the last old node has gone those rows stay,
and no retraction cancels them. We did not run the test on the old code.

## The options

| | Why not |
| --- | --- |
| Refuse to mix builds | Every upgrade would stop the cluster. |
| Compute views again in each mixed generation | They would be mixed again at once. |
| **Mark what a mixed generation has touched, and compute it again once all run one build** | |

A generation's first note has the workers' builds. A view's layout names the build that they all ran, or none. In a generation of one build,
only shards that name it are used.

## The cost

A rolling upgrade ends with one more computation of every view. While it lasted, a view that used a changed function could have rows of both builds,
so builds that may evaluate differently are now [not mixed at all](bugs/bug-new-builds-that-evaluate-differently-are-not-told-apart.md).
