-- The tables under whose names the publication $1 gives changes, and whether we may read all that is published of each.
-- Unlike `pg_publication_tables`, it waits for no lock, and goes by its transaction's snapshot.
WITH RECURSIVE p AS (
    SELECT * FROM pg_publication WHERE pubname = $1
), named AS (
    SELECT c.oid, relkind FROM pg_class c, p
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence = 'p' AND (
        puballtables
        OR c.oid IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = p.oid)
        OR relnamespace IN (SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid)
    )
), below (oid) AS (
    SELECT inhrelid FROM pg_inherits JOIN named ON named.oid = inhparent WHERE relkind = 'p'
    UNION
    SELECT inhrelid FROM pg_inherits JOIN below ON below.oid = inhparent
)
SELECT c.oid, (
    has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(c.oid) AND (
        has_table_privilege(c.oid, 'SELECT') OR has_any_column_privilege(c.oid, 'SELECT') AND NOT EXISTS (
            SELECT FROM pg_attribute LEFT JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = attrelid
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND NOT has_column_privilege(attrelid, attnum, 'SELECT')
                AND coalesce(
                    attnum = ANY (prattrs::int2[]),
                    attgenerated = '' OR attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's'
                )
        )
    )
) IS TRUE
FROM pg_class c, p
WHERE c.oid IN (SELECT oid FROM named UNION SELECT oid FROM below) AND relname <> 'deltrie_sinks'
    AND CASE WHEN pubviaroot THEN c.oid NOT IN (SELECT oid FROM below) ELSE relkind = 'r' END
