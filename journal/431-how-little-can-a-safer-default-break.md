# How little can a safer default break?

Two changes broke more of c356bd0's programs than their faults required.

## Names without credentials

Once passwords held without TLS, a client that named `postgres` was refused, though "whoever connects may do everything".

| An unknown name is the administrator | Outcome |
| --- | --- |
| Never | Breaks tools that send a name of their own. |
| Always | A mistyped or dropped user gains all rights. |
| While there are no users | Dropping the last user gives it all rights. |
| **Until the first user is created** | Needs one entry in the catalog, written at the first `DROP USER`. A dump does not keep it. |

## A window's `RANGE` of days

JDBC always sends its zone, so refusing such a frame outside UTC broke Java programs everywhere else. DataFusion finds a frame's ends
by adding a constant to the key, and a local day is no constant. In local time it is one, so that is now the key.

The frames are then PostgreSQL's, unless a row's local time comes twice, or an end is not where the clocks would put it. Each row is checked for that,
and the query fails if so. Such frames are only in one-off queries, so no materialized view can begin to fail when the clocks change.
