"""Random histories of DDL and rows. After each, a restart, a backup, a dump and a pg_dump must all keep its meaning.

`history` draws the statements, `state` says what a cluster means, and `trial` compares the copies with the original.
"""
