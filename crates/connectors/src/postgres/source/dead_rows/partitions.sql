-- What is known of some relations that have had dead rows in `pg_inherits`. The caller fills in three arrays of ids.
WITH locks AS MATERIALIZED (
    SELECT relation, virtualtransaction AS holder, mode FROM pg_locks JOIN pg_database ON oid = database
    WHERE datname = current_database() AND granted AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock')
), arrivals AS (
    -- A table that is new can't be seen yet, nor told from its indexes, but it was made before them.
    SELECT relation, relkind IN ('r', 'p', 'f') AND NOT relispartition OR relkind IS NULL AND rank() OVER age = 1 AS is_table
    FROM locks LEFT JOIN pg_class ON oid = relation
    WHERE mode = 'AccessExclusiveLock' AND relation = ANY ({dead})
        AND holder IN (SELECT holder FROM locks WHERE mode = 'ShareUpdateExclusiveLock' AND relation = ANY ({parents}))
    WINDOW age AS (PARTITION BY holder ORDER BY relation)
)
SELECT id,
    -- An `ATTACH` alters every column, which a grant or a new name does not.
    coalesce(
        (SELECT xmin FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped ORDER BY attnum LIMIT 1),
        (SELECT xmin FROM pg_class WHERE oid = id), '0'
    )::text::int8 AS version,
    EXISTS (SELECT FROM pg_inherits WHERE inhrelid = id) AS is_attached,
    id IN (SELECT relation FROM locks WHERE relation IS NOT NULL) AS is_locked,
    id IN (SELECT relation FROM arrivals WHERE is_table) AS is_being_attached,
    EXISTS (SELECT FROM locks WHERE relation = ANY ({parents})) AS has_locked_parent
FROM unnest({ids}) id
