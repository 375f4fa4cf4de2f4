-- Prints the tables that are the same in every database. Run it on a new server of PostgreSQL 15, the version that clients are told:
--
--     psql -XAtq -f export.sql > tables.tsv
--
-- For each table it prints `# name`, its columns' names, their types, and its rows.

SELECT format('SELECT %L', concat_ws(E'\n', '# ' || name, names, types)), format('COPY (SELECT %s FROM %s WHERE %s) TO STDOUT', outputs, name, kept)
FROM (
    SELECT relname AS name,
        string_agg(attname, E'\t' ORDER BY attnum) AS names,
        string_agg(typname, E'\t' ORDER BY attnum) AS types,
        string_agg(CASE
            -- Rights name roles that Deltrie lacks, and only PostgreSQL can read a parsed body.
            WHEN typname = '_aclitem' OR attname = 'prosqlbody' THEN 'NULL'
            -- A function is printed with its schema if several have its name, which does not say which is meant.
            WHEN typname = 'regproc' THEN format('CASE WHEN %1$I::text NOT LIKE ''%%.%%'' THEN %1$I END', attname)
            ELSE quote_ident(attname)
        END, ', ' ORDER BY attnum) AS outputs,
        CASE
            -- The rows of these describe the server that they come from.
            WHEN relname IN ('pg_auth_members', 'pg_collation', 'pg_init_privs', 'pg_shdescription', 'pg_stat_gssapi', 'pg_statistic') THEN 'false'
            ELSE coalesce(min(attname) FILTER (WHERE attname LIKE '%namespace') || ' = ''pg_catalog''::regnamespace', 'true')
        END AS kept
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
    WHERE relnamespace = 'pg_catalog'::regnamespace
        AND (relkind = 'r' OR relname IN ('pg_replication_slots', 'pg_stat_gssapi'))
        -- `views.sql` defines these.
        AND relname NOT IN ('pg_attrdef', 'pg_attribute', 'pg_authid', 'pg_class', 'pg_constraint', 'pg_database', 'pg_depend', 'pg_description',
            'pg_enum', 'pg_extension', 'pg_index', 'pg_namespace', 'pg_rewrite', 'pg_sequence', 'pg_transform')
    GROUP BY relname
) tables
ORDER BY name \gexec

SELECT E'# pg_get_keywords\nword\tcatcode\tbarelabel\tcatdesc\tbaredesc\ntext\tchar\tbool\ttext\ttext';
COPY (SELECT * FROM pg_get_keywords()) TO STDOUT;
