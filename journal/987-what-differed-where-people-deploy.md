# What differed where people deploy?

Each of these was found by reading what a neighbouring system documents, and then trying it.

| Fault | Now | What we did not do, and why |
| --- | --- | --- |
| `--listen-everywhere` took only IPv4. Clients' ports took a name's first address, and the peers' port its first of IPv4. | One function opens all four ports, for both families. | |
| A machine's name at 127.0.1.1 left a node out of reach, in silence. | The packaged settings listen everywhere. Otherwise the node exits if its seeds are on other machines, and warns if it can't tell. | Listen everywhere unasked: with `--insecure` that would open a public interface. |
| One time limit covered all addresses of a name, for PostgreSQL and for peers. | Each address has its own. A task tries first the one that last served. | Race the addresses: a source's connections could then reach different servers. |
| After a failover a source stopped, as it had read further than the standby. | The manual and the error name `synchronized_standby_slots`. | Go on if only empty records were lost: the position would have to go back. |
| S3's `SlowDown` failed a backup after 1.0 s. | A 503 or a 429 is asked again for 90 s. | Raise the library's count of retries: a mistyped endpoint would then take 90 s to fail. |
| A bucket with Object Lock refused every upload. | Each has a SHA-256. | |
| A one-off `string_agg` refused a delimiter from its row. | It keeps and sorts a group's rows, as a percentile does. | Join with an empty delimiter and cut the first off: a second aggregate would have to break ties in the same way. |
| `BETWEEN SYMMETRIC` was a syntax error. Of 36 other rare forms that we tried, more than a dozen were too. | It works, and those are refused by name, if the parser has stopped at them. `FROM t *` is still a syntax error. | Write it as two `BETWEEN`s in the parser: each level of nesting would double the tree. |

A session token for S3 is still not renewed. Nodes use only the keys that the command lends them, and the command has only its environment.
