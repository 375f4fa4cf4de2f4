# Who checks PostgreSQL's certificate?

## The problem

The default was `sslmode=require`, so whoever answered at the address got the password and the rows. Making `verify-full` the default would have shut out many servers, because the checks were rustls's, which has the
web's rules. It refused certificates without extensions, those that are their own authority, and names in the subject: all that PostgreSQL's manual has people make. `verify-ca` compared names, `system` meant a compiled-in
list, and `channel_binding=require` always failed.

## The options

| | |
| --- | --- |
| rustls with a verifier of our own | We would parse and check chains of version 1 certificates by hand. |
| `postgres-openssl` | It keeps the channel's binding private, and the replication connection, which is ours, needs it. |
| **`openssl` and `tokio-openssl`** | The library is already built for Kafka, and is libpq's. Five small crates are new. |

## What we guessed wrong

That OpenSSL falls back to the common name, as libpq does. The version that we build did not. So one function of ours accepts a name where only libpq looks, and only after OpenSSL's sole complaint was the name. The
tests ask `psql` for each of 56 combinations of a certificate, a mode, a host and an authority, and demand the same verdict.

A connector's builder also comes with the system's authorities, which would have counted beside `sslrootcert`. Its store is replaced.

## Where we differ from libpq

Without `sslrootcert` we trust the system's authorities, where libpq looks in the home folder. Those sign for anyone, so `verify-ca` then checks the name too.

## The other connections

Kafka uses TLS whenever it has a password, and its library checks the chain and the name. The schema registry and S3 are reached in the clear only by an address that says `http`, and their clients check both. This was read, not tested anew.

## An independent check, by a model

156 more combinations were compared with `psql`: 12 certificates by 9 hosts, and chains through an intermediate that is or is not an authority, is or is not sent, and is or is not trusted, to a leaf that has or has not expired.
All 48 with chains agreed, and 100 of the other 108.

- In three we refused what libpq takes, since OpenSSL has narrower wildcards: `*.test` for `db.test`, `*.db.test` for `a_b.db.test`, and `*.0.0.1` for an address. The first two are mended. The third stays refused.
- In five the host began with a dot, which OpenSSL takes for any name beneath it. Such a host can only be reached with `hostaddr`, and the authority is still checked. That was left.
