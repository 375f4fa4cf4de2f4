-- The tables of pg_catalog and information_schema that describe the cluster, over the plain lists in tables.rs.
-- Each holds the columns of PostgreSQL 15 that tools are known to ask for.

CREATE VIEW pg_namespace AS
SELECT oid, name AS nspname, 10::INT AS nspowner,
    CASE name WHEN 'public' THEN ARRAY['deltrie=UC/deltrie', '=U/deltrie'] END AS nspacl
FROM own.schemas;

-- Comments are not kept. pg_dump takes this one for granted.
CREATE VIEW pg_description AS
SELECT 2200 AS objoid, 2615 AS classoid, 0 AS objsubid, 'standard public schema' AS description;

-- The schema system belongs to it, so that pg_dump leaves that out.
CREATE VIEW pg_extension AS
SELECT 13999 AS oid, 'deltrie' AS extname, 10 AS extowner, 11 AS extnamespace, false AS extrelocatable, '1.0' AS extversion,
    NULL::INT[] AS extconfig, NULL::TEXT[] AS extcondition;

CREATE VIEW pg_transform AS
SELECT 0 AS oid, 0 AS trftype, 0 AS trflang, 0::REGPROC AS trffromsql, 0::REGPROC AS trftosql WHERE false;

CREATE VIEW pg_seclabels AS
SELECT objoid, classoid, objsubid, '' AS objtype, 0 AS objnamespace, '' AS objname, provider, label FROM pg_seclabel;

CREATE VIEW pg_database AS
SELECT 5::INT AS oid, 'deltrie' AS datname, 10::INT AS datdba, 6::INT AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1::INT AS datconnlimit, 1663::INT AS dattablespace,
    'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale, NULL::TEXT AS datlocale,
    NULL::TEXT AS daticurules, NULL::TEXT[] AS datacl, 0::INT AS datfrozenxid, 0::INT AS datminmxid,
    NULL::TEXT AS datcollversion;

CREATE VIEW pg_roles AS
SELECT oid, name AS rolname, administers AS rolsuper, true AS rolinherit, administers AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1::INT AS rolconnlimit,
    NULL::TIMESTAMP AS rolvaliduntil, false AS rolbypassrls, rights
FROM own.users;

CREATE VIEW pg_authid AS
SELECT oid, name AS rolname, administers AS rolsuper, true AS rolinherit, administers AS rolcreaterole,
    false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, false AS rolbypassrls, -1::INT AS rolconnlimit,
    NULL::TEXT AS rolpassword, NULL::TIMESTAMP AS rolvaliduntil
FROM own.users;

CREATE VIEW pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, administers AS usesuper, rights FROM own.users;

CREATE VIEW pg_stat_activity AS
SELECT 5::INT AS datid, 'deltrie' AS datname, pid, NULL::INT AS leader_pid, usesysid, usename, application_name,
    client_addr, NULL::TEXT AS client_hostname, client_port, backend_start, xact_start, query_start, state_change,
    NULL::TEXT AS wait_event_type, NULL::TEXT AS wait_event, state, NULL::BIGINT AS backend_xid,
    NULL::BIGINT AS backend_xmin, NULL::BIGINT AS query_id, query, 'client backend' AS backend_type, node
FROM own.backends;

CREATE VIEW pg_settings AS
SELECT name, setting, NULL::TEXT AS unit, 'user' AS context, 'string' AS vartype, 'session' AS source,
    NULL::TEXT AS boot_val
FROM own.settings;

CREATE VIEW pg_user_mappings AS
SELECT oid AS umid, umserver AS srvid, '' AS srvname, umuser, '' AS usename, umoptions FROM pg_user_mapping;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, schema_oid::INT AS relnamespace, 0::INT AS reltype, 0::INT AS reloftype, 10::INT AS relowner,
    (CASE kind WHEN 'i' THEN 403 ELSE 0 END)::INT AS relam, 0::INT AS reltablespace, 0::INT AS relpages,
    -1::REAL AS reltuples, 0::INT AS reltoastrelid, has_index AS relhasindex, false AS relisshared,
    0::INT AS relallvisible, 0::INT AS relfrozenxid, 0::INT AS relminmxid, 0::INT AS relfilenode, 0::INT AS relrewrite,
    CASE schema_oid WHEN pg_my_temp_schema() THEN 't' ELSE 'p' END AS relpersistence,
    kind AS relkind, column_count AS relnatts, coalesce(checks, 0)::SMALLINT AS relchecks, false AS relhasrules,
    -- psql looks for foreign keys only where there are triggers, which is how PostgreSQL has them.
    linked IS NOT NULL AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    true AS relispopulated, CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END AS relreplident, false AS relispartition, NULL::TEXT[] AS relacl,
    options::TEXT[] AS reloptions, NULL::TEXT AS relpartbound
FROM (
    SELECT oid, name, schema_oid, kind, column_count, has_index, options FROM own.relations
    UNION ALL SELECT oid, name, 15000::INT AS schema_oid, 'r' AS kind, column_count, false AS has_index, NULL AS options
    FROM own.system_relations
    UNION ALL SELECT oid, name, schema_oid, 'S', 0::SMALLINT, false, NULL FROM own.sequences
)
LEFT JOIN (SELECT relation, count(*) AS checks FROM own.constraints WHERE kind = 'c' GROUP BY 1) ON relation = oid
LEFT JOIN (SELECT DISTINCT unnest(ARRAY[relation, target]) AS linked FROM own.constraints WHERE kind = 'f') ON linked = oid;

CREATE VIEW pg_attribute AS
SELECT relation AS attrelid, name AS attname, coalesce(domain_oid, type_oid) AS atttypid, -1::INT AS attstattarget,
    type_size AS attlen, number AS attnum, 0::INT AS attndims,
    CASE WHEN domain_oid IS NULL THEN type_modifier ELSE -1 END AS atttypmod, type_size IN (1, 2, 4, 8) AS attbyval,
    alignment AS attalign, storage AS attstorage, '' AS attcompression,
    false AS atthasmissing, NULL::TEXT[] AS attmissingval,
    NOT nullable AS attnotnull, default_value IS NOT NULL AS atthasdef,
    CASE is_always WHEN true THEN 'a' WHEN false THEN 'd' ELSE '' END AS attidentity,
    CASE WHEN is_generated THEN 's' ELSE '' END AS attgenerated, false AS attisdropped,
    true AS attislocal, 0::INT AS attinhcount, 0::INT AS attcollation, NULL::TEXT[] AS attacl,
    NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
FROM own.columns;

-- adbin is the expression in SQL, which pg_get_expr passes on.
CREATE VIEW pg_attrdef AS
SELECT default_oid AS oid, relation AS adrelid, number AS adnum, default_value AS adbin
FROM own.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_index AS
SELECT oid AS indexrelid, relation AS indrelid, key_count AS indnatts, key_count AS indnkeyatts,
    is_unique AS indisunique, false AS indnullsnotdistinct, is_primary AS indisprimary, is_exclusion AS indisexclusion,
    true AS indimmediate, false AS indisclustered, true AS indisvalid, true AS indisready, true AS indislive,
    false AS indisreplident, key::INT2VECTOR AS indkey,
    zeros AS indclass, zeros AS indoption, zeros AS indcollation, expressions AS indexprs, predicate AS indpred
FROM (SELECT *, rtrim(repeat('0 ', key_count))::INT2VECTOR AS zeros FROM own.indexes);

-- Those that are not enforced are not validated.
CREATE VIEW pg_constraint AS
SELECT oid, name AS conname, schema_oid AS connamespace, kind AS contype, false AS condeferrable, false AS condeferred,
    is_enforced AS convalidated, relation AS conrelid, type_oid AS contypid, CASE WHEN kind IN ('p', 'u', 'x') THEN oid ELSE 0 END AS conindid,
    0::INT AS conparentid, target AS confrelid, on_update AS confupdtype, on_delete AS confdeltype,
    CASE kind WHEN 'f' THEN 's' ELSE ' ' END AS confmatchtype, true AS conislocal, kind <> 'c' AS connoinherit,
    false AS conperiod, key::SMALLINT[] AS conkey, target_key::SMALLINT[] AS confkey, NULL::TEXT AS conbin
FROM own.constraints;

CREATE VIEW pg_sequence AS
SELECT oid AS seqrelid, type_name::REGTYPE::INT AS seqtypid, start AS seqstart, step AS seqincrement, highest AS seqmax,
    lowest AS seqmin, 1::BIGINT AS seqcache, cycles AS seqcycle
FROM own.sequences;

-- Each node takes values ahead, so none is the last.
CREATE VIEW pg_sequences AS
SELECT schema_name AS schemaname, name AS sequencename, 'deltrie' AS sequenceowner, type_name::REGTYPE AS data_type,
    start AS start_value, lowest AS min_value, highest AS max_value, step AS increment_by, cycles AS cycle,
    1::BIGINT AS cache_size, NULL::BIGINT AS last_value
FROM own.sequences;

-- PostgreSQL's functions, then the users'.
CREATE VIEW pg_proc AS
SELECT * FROM library.pg_proc
UNION ALL SELECT oid, name, schema_oid, 10, 14, 100::REAL, 0::REAL, 0, '-', 'f', false, false, is_strict, false, volatility, 'u',
    parameters, defaults, result, types::OIDVECTOR, NULL, NULL, names::TEXT[], NULL, NULL, '', NULL, body, NULL, NULL
FROM own.functions;

-- PostgreSQL's types, then the enums and domains, then the arrays of those.
CREATE VIEW pg_type AS
SELECT * FROM library.pg_type
UNION ALL SELECT t.oid + is_array, repeat('_', is_array) || name, schema_oid, 10, coalesce(typlen, -1::SMALLINT), false,
    CASE WHEN is_array = 1 THEN 'b' WHEN base_oid IS NULL THEN 'e' ELSE 'd' END,
    CASE is_array WHEN 1 THEN 'A' ELSE coalesce(typcategory, 'E') END, false, true, ',', 0, '-',
    t.oid * is_array, (t.oid + 1) * (1 - is_array), (kind || '_in')::REGPROC, '-', (kind || '_recv')::REGPROC, '-', '-', '-', '-',
    'i', 'x', not_null AND is_array = 0, coalesce(base_oid, 0) * (1 - is_array), CASE is_array WHEN 1 THEN -1 ELSE modifier END,
    0, 0, CASE is_array WHEN 0 THEN default_value END, CASE is_array WHEN 0 THEN default_value END, NULL
FROM (
    SELECT *, CASE WHEN is_array = 1 THEN 'array' WHEN base_oid IS NULL THEN 'enum' ELSE 'domain' END AS kind
    FROM own.types, (VALUES (0), (1)) AS forms (is_array)
) t LEFT JOIN library.pg_type base ON base.oid = base_oid AND is_array = 0;

CREATE VIEW pg_enum AS
SELECT oid, type_oid AS enumtypid, "position"::REAL AS enumsortorder, label AS enumlabel FROM own.labels;

CREATE VIEW pg_rewrite AS
SELECT (oid + 1)::INT AS oid, '_RETURN' AS rulename, oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead
FROM own.relations WHERE kind IN ('v', 'm');

CREATE VIEW pg_depend AS
SELECT listed_in AS classid, oid AS objid, 0::INT AS objsubid, input_listed_in AS refclassid, input_oid AS refobjid,
    column_number AS refobjsubid, kind AS deptype
FROM own.dependencies
UNION ALL SELECT 1259, oid, 0, 1259, owner, column_number,
    CASE WHEN is_always IS NOT NULL AND oid = ANY (default_sequences::INT[]) THEN 'i' ELSE 'a' END
FROM own.sequences JOIN own.columns ON relation = owner AND number = column_number
UNION ALL SELECT listed_in, oid, 0, 'pg_extension'::REGCLASS::INT, 13999, 0, 'e'
FROM (SELECT 1259 AS listed_in, oid FROM own.system_relations UNION ALL SELECT 2615, 15000)
UNION ALL SELECT 'pg_attrdef'::REGCLASS::INT, default_oid, 0, 1259, drawn_from::INT, 0, 'n'
FROM (SELECT default_oid, unnest(default_sequences::INT[]) AS drawn_from FROM own.columns WHERE default_oid IS NOT NULL);

CREATE VIEW pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, 'deltrie' AS tableowner, NULL::TEXT AS tablespace,
    has_index AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM own.relations WHERE kind = 'r';

-- No statistics are kept, so all are unknown.
CREATE VIEW pg_stat_user_tables AS
SELECT oid AS relid, schema_name AS schemaname, name AS relname, NULL::BIGINT AS seq_scan, NULL::BIGINT AS seq_tup_read,
    NULL::BIGINT AS idx_scan, NULL::BIGINT AS idx_tup_fetch, NULL::BIGINT AS n_tup_ins, NULL::BIGINT AS n_tup_upd,
    NULL::BIGINT AS n_tup_del, NULL::BIGINT AS n_tup_hot_upd, NULL::BIGINT AS n_live_tup, NULL::BIGINT AS n_dead_tup,
    NULL::BIGINT AS n_mod_since_analyze, NULL::BIGINT AS n_ins_since_vacuum, NULL::TIMESTAMPTZ AS last_vacuum,
    NULL::TIMESTAMPTZ AS last_autovacuum, NULL::TIMESTAMPTZ AS last_analyze, NULL::TIMESTAMPTZ AS last_autoanalyze,
    NULL::BIGINT AS vacuum_count, NULL::BIGINT AS autovacuum_count, NULL::BIGINT AS analyze_count,
    NULL::BIGINT AS autoanalyze_count
FROM own.relations WHERE kind IN ('r', 'm');

CREATE VIEW pg_views AS
SELECT schema_name AS schemaname, name AS viewname, 'deltrie' AS viewowner, pg_get_viewdef(oid) AS definition
FROM own.relations WHERE kind = 'v';

CREATE VIEW pg_matviews AS
SELECT schema_name AS schemaname, name AS matviewname, 'deltrie' AS matviewowner, NULL::TEXT AS tablespace,
    has_index AS hasindexes, true AS ispopulated, pg_get_viewdef(oid) AS definition
FROM own.relations WHERE kind = 'm';

CREATE VIEW pg_indexes AS
SELECT r.schema_name AS schemaname, r.name AS tablename, i.name AS indexname, NULL::TEXT AS tablespace,
    pg_get_indexdef(i.oid) AS indexdef
FROM own.indexes i JOIN own.relations r ON r.oid = i.relation;

-- Not PostgreSQL's: the statement that would create each relation and other object. In the order of position, and each
-- in its edition, they make the same again.
CREATE VIEW pg_definitions AS SELECT oid, name, kind, sql AS definition, edition, "position" FROM own.definitions;

CREATE VIEW information_schema.schemata AS
SELECT 'deltrie' AS catalog_name, name AS schema_name, 'deltrie' AS schema_owner
FROM own.schemas WHERE name <> 'system';

-- As in PostgreSQL, these leave out materialized views, which the standard lacks.
CREATE VIEW information_schema.tables AS
SELECT 'deltrie' AS table_catalog, schema_name AS table_schema, name AS table_name,
    CASE WHEN kind = 'v' THEN 'VIEW' WHEN schema_oid = pg_my_temp_schema() THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
    CASE kind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM own.relations WHERE kind IN ('r', 'v');

CREATE VIEW information_schema.views AS
SELECT 'deltrie' AS table_catalog, schema_name AS table_schema, name AS table_name,
    pg_get_viewdef(oid) AS view_definition, 'NO' AS is_updatable
FROM own.relations WHERE kind = 'v';

CREATE VIEW information_schema.columns AS
SELECT 'deltrie' AS table_catalog, schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
    c.number::INT AS ordinal_position, CASE WHEN NOT is_generated THEN c.default_value END AS column_default,
    CASE WHEN c.nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
    CASE WHEN starts_with(c.type_name, '_') THEN 'ARRAY' WHEN c.type_oid >= 16384 THEN 'USER-DEFINED'
        ELSE format_type(c.type_oid, NULL) END AS data_type,
    (CASE WHEN c.type_name <> 'numeric' AND c.type_modifier > 0 THEN c.type_modifier - 4 END)::INT AS character_maximum_length,
    (CASE c.type_name WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(c.type_modifier, -1) - 4) / 65536 END)::INT AS numeric_precision,
    (CASE c.type_name WHEN 'int2' THEN 0 WHEN 'int4' THEN 0 WHEN 'int8' THEN 0
        WHEN 'numeric' THEN (nullif(c.type_modifier, -1) - 4) % 65536 END)::INT AS numeric_scale,
    c.type_schema AS udt_schema, c.type_name AS udt_name, CASE WHEN is_always IS NULL THEN 'NO' ELSE 'YES' END AS is_identity,
    CASE is_always WHEN true THEN 'ALWAYS' WHEN false THEN 'BY DEFAULT' END AS identity_generation,
    CASE WHEN c.is_generated THEN 'ALWAYS' ELSE 'NEVER' END AS is_generated,
    CASE WHEN c.is_generated THEN c.default_value END AS generation_expression
FROM own.columns c JOIN own.relations r ON r.oid = c.relation WHERE r.kind IN ('r', 'v');

CREATE VIEW information_schema.sequences AS
SELECT 'deltrie' AS sequence_catalog, schema_name AS sequence_schema, name AS sequence_name, type_name::REGTYPE::TEXT AS data_type,
    start::TEXT AS start_value, lowest::TEXT AS minimum_value, highest::TEXT AS maximum_value, step::TEXT AS increment,
    CASE WHEN cycles THEN 'YES' ELSE 'NO' END AS cycle_option
FROM own.sequences WHERE NOT EXISTS (SELECT 1 FROM own.columns WHERE relation = owner AND number = column_number AND is_always IS NOT NULL);

CREATE VIEW information_schema.table_constraints AS
SELECT 'deltrie' AS constraint_catalog, r.schema_name AS constraint_schema, c.name AS constraint_name,
    'deltrie' AS table_catalog, r.schema_name AS table_schema, r.name AS table_name,
    CASE c.kind WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END AS constraint_type
FROM own.constraints c JOIN own.relations r ON r.oid = c.relation WHERE c.kind <> 'x'
UNION ALL SELECT 'deltrie', schema_name AS constraint_schema, concat(r.schema_oid, '_', r.oid, '_', c.number, '_not_null'), 'deltrie', schema_name, r.name, 'CHECK'
FROM own.columns c JOIN own.relations r ON r.oid = c.relation WHERE r.kind = 'r' AND NOT c.nullable;

CREATE VIEW information_schema.key_column_usage AS
SELECT 'deltrie' AS constraint_catalog, r.schema_name AS constraint_schema, k.name AS constraint_name,
    'deltrie' AS table_catalog, r.schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
    array_position(k.key::SMALLINT[], c.number) AS ordinal_position
FROM own.constraints k JOIN own.relations r ON r.oid = k.relation JOIN own.columns c ON c.relation = r.oid
WHERE k.kind IN ('p', 'u', 'f') AND c.number = ANY (k.key::SMALLINT[]);

CREATE VIEW information_schema.constraint_column_usage AS
SELECT 'deltrie' AS table_catalog, r.schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
    'deltrie' AS constraint_catalog, k.schema_name AS constraint_schema, k.name AS constraint_name
FROM own.constraints k JOIN own.relations r ON r.oid = CASE k.kind WHEN 'f' THEN k.target ELSE k.relation END
JOIN own.columns c ON c.relation = r.oid
WHERE k.kind <> 'x' AND c.number = ANY (coalesce(k.target_key, k.key)::SMALLINT[]);
