# dbt dropped a sink unseen

**Found by:** a model that [tried the tools that people deploy with](../987-what-differed-where-people-deploy.md).

**Showed as:** A second `dbt run` succeeded, and the sink of its model was gone.

**Cause:** dbt renames the old model to `<model>__dbt_backup`, and drops that with `CASCADE`, which took sinks too. It shows no notices.

**Fix:** A sink stands in the way of any `DROP` of a relation. Only if all that the statement names are such backups, the sink stays without a relation, and
takes the next of that name, with its columns and no new owner. Its destination is then made equal to a snapshot.

To refuse that too would have failed every run of a project with a sink, and left the backup behind. To hand the sink to whatever has the name at the drop would not have
served a materialized view on a replaced model, which is dropped with it, and comes back later. To let every sink wait for its name would have had `DROP` and `CREATE` of a table empty a destination.
At first a restore left out a sink that was waiting, as a model that attacked the fix found.

**Test:** `tests/connectors/test_dropping_under_sinks.py`, with dbt itself.

**Cost:** Scripts that dropped a sink by `CASCADE` need `DROP SINK` first, and so does dbt's `--full-refresh` of a materialized view. Each run fills a PostgreSQL table again, or reads a whole topic.
