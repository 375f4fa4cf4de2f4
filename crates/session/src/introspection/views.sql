-- The tables of pg_catalog and information_schema that describe the cluster, over the plain lists in tables.rs.
-- Each holds the columns of PostgreSQL 15 that tools are known to ask for.

CREATE VIEW pg_namespace AS
SELECT oid, name AS nspname, 10::INT AS nspowner, NULL::TEXT[] AS nspacl FROM own.schemas;

CREATE VIEW pg_database AS
SELECT 5::INT AS oid, 'deltrie' AS datname, 10::INT AS datdba, 6::INT AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1::INT AS datconnlimit, 1663::INT AS dattablespace,
    'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale, NULL::TEXT AS datlocale,
    NULL::TEXT AS daticurules, NULL::TEXT[] AS datacl;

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
SELECT name, setting, NULL::TEXT AS unit, 'user' AS context, 'string' AS vartype FROM own.settings;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, schema_oid::INT AS relnamespace, 0::INT AS reltype, 0::INT AS reloftype, 10::INT AS relowner,
    (CASE kind WHEN 'i' THEN 403 ELSE 0 END)::INT AS relam, 0::INT AS reltablespace, 0::INT AS relpages,
    -1::REAL AS reltuples, 0::INT AS reltoastrelid, has_index AS relhasindex, false AS relisshared,
    'p' AS relpersistence, kind AS relkind, column_count AS relnatts, 0::SMALLINT AS relchecks, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    true AS relispopulated, CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END AS relreplident, false AS relispartition, NULL::TEXT[] AS relacl,
    string_to_array(options, ';') AS reloptions, NULL::TEXT AS relpartbound
FROM (
    SELECT oid, name, schema_oid, kind, column_count, has_index, options FROM own.relations
    UNION ALL SELECT oid, name, 15000::INT AS schema_oid, 'r' AS kind, column_count, false AS has_index, NULL AS options
    FROM own.system_relations
);

CREATE VIEW pg_attribute AS
SELECT relation AS attrelid, name AS attname, type_oid AS atttypid, -1::INT AS attstattarget, type_size AS attlen,
    number AS attnum, 0::INT AS attndims, type_modifier AS atttypmod, 'p' AS attstorage, '' AS attcompression,
    NOT nullable AS attnotnull, default_value IS NOT NULL AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
    true AS attislocal, 0::INT AS attinhcount, 0::INT AS attcollation, NULL::TEXT[] AS attacl,
    NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
FROM own.columns;

-- adbin is the expression in SQL, which pg_get_expr passes on.
CREATE VIEW pg_attrdef AS
SELECT default_oid AS oid, relation AS adrelid, number AS adnum, default_value AS adbin
FROM own.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_index AS
SELECT oid AS indexrelid, relation AS indrelid, key_count AS indnatts, key_count AS indnkeyatts,
    is_primary AS indisunique, false AS indnullsnotdistinct, is_primary AS indisprimary, false AS indisexclusion,
    true AS indimmediate, false AS indisclustered, true AS indisvalid, true AS indisready, true AS indislive,
    false AS indisreplident, string_to_array(key, ' ')::SMALLINT[] AS indkey,
    array_repeat(0::INT, key_count::BIGINT) AS indclass, array_repeat(0::SMALLINT, key_count::BIGINT) AS indoption,
    array_repeat(0::INT, key_count::BIGINT) AS indcollation, NULL::TEXT AS indexprs, NULL::TEXT AS indpred
FROM own.indexes;

CREATE VIEW pg_constraint AS
SELECT i.oid, i.name AS conname, r.schema_oid AS connamespace, 'p' AS contype, false AS condeferrable, false AS condeferred,
    true AS convalidated, relation AS conrelid, 0::INT AS contypid, i.oid AS conindid, 0::INT AS conparentid,
    0::INT AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal,
    false AS conperiod, string_to_array(key, ' ')::SMALLINT[] AS conkey, NULL::SMALLINT[] AS confkey,
    NULL::TEXT AS conbin
FROM own.indexes i JOIN own.relations r ON r.oid = i.relation WHERE is_primary;

CREATE VIEW pg_rewrite AS
SELECT (oid + 1)::INT AS oid, '_RETURN' AS rulename, oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead
FROM own.relations WHERE kind IN ('v', 'm');

CREATE VIEW pg_depend AS
SELECT listed_in AS classid, oid AS objid, 0::INT AS objsubid, 1259::INT AS refclassid, relation AS refobjid,
    column_number AS refobjsubid, kind AS deptype
FROM own.dependencies;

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
    CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    CASE kind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM own.relations WHERE kind IN ('r', 'v');

CREATE VIEW information_schema.views AS
SELECT 'deltrie' AS table_catalog, schema_name AS table_schema, name AS table_name,
    pg_get_viewdef(oid) AS view_definition, 'NO' AS is_updatable
FROM own.relations WHERE kind = 'v';

CREATE VIEW information_schema.columns AS
SELECT 'deltrie' AS table_catalog, schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
    c.number::INT AS ordinal_position, c.default_value AS column_default,
    CASE WHEN c.nullable THEN 'YES' ELSE 'NO' END AS is_nullable, format_type(c.type_oid, NULL) AS data_type,
    (CASE WHEN c.type_name <> 'numeric' AND c.type_modifier > 0 THEN c.type_modifier - 4 END)::INT AS character_maximum_length,
    (CASE c.type_name WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        WHEN 'numeric' THEN (nullif(c.type_modifier, -1) - 4) / 65536 END)::INT AS numeric_precision,
    (CASE c.type_name WHEN 'int2' THEN 0 WHEN 'int4' THEN 0 WHEN 'int8' THEN 0
        WHEN 'numeric' THEN (nullif(c.type_modifier, -1) - 4) % 65536 END)::INT AS numeric_scale,
    'pg_catalog' AS udt_schema, c.type_name AS udt_name
FROM own.columns c JOIN own.relations r ON r.oid = c.relation WHERE r.kind IN ('r', 'v');

CREATE VIEW information_schema.table_constraints AS
SELECT 'deltrie' AS constraint_catalog, schema_name AS constraint_schema, i.name AS constraint_name,
    'deltrie' AS table_catalog, schema_name AS table_schema, r.name AS table_name, 'PRIMARY KEY' AS constraint_type
FROM own.indexes i JOIN own.relations r ON r.oid = i.relation WHERE i.is_primary
UNION ALL SELECT 'deltrie', schema_name AS constraint_schema, concat(r.schema_oid, '_', r.oid, '_', c.number, '_not_null'), 'deltrie', schema_name, r.name, 'CHECK'
FROM own.columns c JOIN own.relations r ON r.oid = c.relation WHERE r.kind = 'r' AND NOT c.nullable;

CREATE VIEW information_schema.key_column_usage AS
SELECT 'deltrie' AS constraint_catalog, schema_name AS constraint_schema, i.name AS constraint_name,
    'deltrie' AS table_catalog, schema_name AS table_schema, r.name AS table_name, c.name AS column_name,
    c.number::INT AS ordinal_position
FROM own.indexes i JOIN own.relations r ON r.oid = i.relation JOIN own.columns c ON c.relation = i.oid
WHERE i.is_primary;
