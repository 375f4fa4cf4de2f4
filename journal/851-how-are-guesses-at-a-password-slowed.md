# How are guesses at a password slowed?

## The problem

Over SCRAM the client does the slow hash, so a node checked guesses as fast as they came. We believed that Flight and HTTP were slowed, by the one core that hashes.
They were not, which we saw only on reading the code for this: the last right password skipped the queue, so a guesser could take any answer that was not
prompt for a no, and leave.

## The options

| Option | Why not |
| --- | --- |
| Sleep before a refusal | A guesser opens more connections, or leaves when no welcome has come. |
| Lock a name after some failures | Anyone can lock the administrator out. |
| One queue for each name | A guesser anywhere delays the user by a pause for each of its connections. |
| One queue for each address | Behind a proxy, one client with a stale password slows all users. |
| A queue for each address, and then one for each name | It bounds a guesser with many addresses too. But each sign-in of the real user then waits a round, so one remote guesser holds a pool of connections to ten a second. |
| **One queue for each address and name** | Chosen. |

## The choice

Verdicts in a queue come one at a time, and each that is not "right" holds the queue for 100 ms. The hold is the default, and is lifted only by success, so
an attempt that is abandoned halfway costs as much as a wrong one. A right password waits like any other. Only a connection that has signed in as that user does not, which keeps
the queue off the path of Flight's and HTTP's later calls. The queue never looks at the list of users.

The bounded queue of strangers went: its "too many" was one more prompt verdict, and a connection can start only 16 calls anyway.

**Cost.** A node can't tell a user from a guesser at the same address before it has checked, so the user waits 100 ms for each guess ahead of it. That is why the pause is
not longer, and does not grow. The bound is for each node and address: three nodes take 30 guesses a second from one host.

## An independent check, by a model

200 clients signed in at once as one user from one address, on a busy machine with a debug build: in 0.9 s over SCRAM, 0.7 s over Flight and 0.8 s over HTTP, with no refusal.
While 100 clients guessed under 100 other names, and so kept the hashing core busy, a user whose password had been right before signed in over HTTP and then SCRAM in 0.4 to 0.7 s.

The removed test `a_password_that_has_been_right_passes_a_full_queue` demanded that no crowd shuts such a user out. Its successors demand less, and must: the prompt answer was the leak.
A crowd at the user's own address and name does hold it up, as the manual says. That a proven password skips the hashing core has no test, since only its speed would show it.
