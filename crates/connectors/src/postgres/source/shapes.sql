-- Describes the tables $2 as the publication $1 has them: one `Shape` each, as JSON.
-- It reads only the catalog's own tables, so it waits for no lock that a statement holds on any of them.
-- Facts are whole rows of the catalog, less the fields that are known to have no bearing on the rows or the log.
WITH RECURSIVE within (type, oid, modifier, path) AS (
    -- Each type that a column has, and all the types in it. The path has a letter for each domain, array or other step.
    SELECT DISTINCT atttypid, atttypid, -1, '' FROM pg_attribute WHERE attrelid = ANY ($2) AND attnum > 0
    UNION
    SELECT type, part.oid, greatest(modifier, t.typtypmod), path || part.step
    FROM within, LATERAL (SELECT * FROM pg_type WHERE oid = within.oid OFFSET 0) t, LATERAL (
        SELECT t.typbasetype, 'd'
        UNION ALL SELECT t.typelem, 'a'
        UNION ALL SELECT atttypid, 'o' FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype, 'o' FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    ) part (oid, step)
    WHERE part.oid <> 0
), enum_names AS MATERIALIZED (
    -- Ours for each. Of several that would get one name, the oldest does.
    SELECT t.oid, CASE WHEN t.oid = min(t.oid) OVER (PARTITION BY joined) THEN joined ELSE joined || '_' || t.oid END AS name
    FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace,
        LATERAL (SELECT CASE WHEN nspname = 'public' THEN typname::text ELSE nspname || '_' || typname END::name) _ (joined)
    WHERE typtype = 'e'
), types AS MATERIALIZED (
    SELECT type,
        max(t.oid) FILTER (WHERE is_base) AS oid,
        max(modifier) FILTER (WHERE is_base) AS modifier,
        max(t.typname::text) FILTER (WHERE is_base) AS name,
        bool_or(t.typtype = 'b') FILTER (WHERE is_base) AS is_primitive,
        json_agg(json_build_object(
            'name', (SELECT name FROM enum_names WHERE oid = t.oid),
            'is_array', NOT is_base,
            'labels', coalesce(enum.labels, '[]'),
            'versions', coalesce(enum.versions, '[]')
        )) FILTER (WHERE is_our_enum) -> 0 AS enum_type,
        bool_or(t.oid = ANY ('{
            aclitem, regclass, regcollation, regnamespace, regoper, regoperator, regproc, regprocedure, regrole, regtype
        }'::regtype[])) AS names_objects,
        bool_or(t.typtype IN ('c', 'e') AND NOT is_our_enum OR t.oid = ANY ('{regconfig, regdictionary}'::regtype[])) AS is_alterable,
        string_agg(concat(
            t.oid,
            CASE t.oid
                WHEN 'regconfig'::regtype THEN ARRAY(SELECT oid::regconfig FROM pg_ts_config ORDER BY 1)::text
                WHEN 'regdictionary'::regtype THEN ARRAY(SELECT oid::regdictionary FROM pg_ts_dict ORDER BY 1)::text
            END,
            CASE WHEN NOT is_our_enum THEN concat(enum.labels, enum.versions) END,
            CASE WHEN t.oid = 'money'::regtype THEN current_setting('lc_monetary') END,
            (SELECT array_agg((atttypid, atttypmod) ORDER BY attnum) FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0)
        ), ' ' ORDER BY t.oid, path) AS facts
    FROM within
    CROSS JOIN LATERAL (SELECT * FROM pg_type WHERE oid = within.oid OFFSET 0) t
    CROSS JOIN LATERAL (
        SELECT t.typtype <> 'd' AND path ~ '^d*$' AS is_base, t.typtype = 'e' AND path ~ '^d*a?$' AS is_our_enum
    ) role
    CROSS JOIN LATERAL (
        SELECT json_agg(json_build_array(oid::int8, enumlabel) ORDER BY enumsortorder) AS labels,
            json_agg(xmin::text::int8 ORDER BY enumsortorder) AS versions
        FROM pg_enum WHERE enumtypid = t.oid
    ) enum
    GROUP BY type
)
SELECT json_build_object(
    'oid', c.oid::int8,
    'schema', n.nspname,
    'name', c.relname,
    'is_partitioned', c.relkind = 'p',
    'sends_whole_rows', leaves.are_full,
    'files', leaves.files,
    'storage', CASE WHEN own.oid IS NULL THEN coalesce(nullif(c.reltoastrelid, 0), c.relfilenode)::int8 END,
    'version', concat_ws(' ', p.xmin, family.links, leaves.links,
        (SELECT oid FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')),
    'membership', concat_ws(' ', p.oid, p.pubviaroot, c.relpersistence, family.entries),
    'key', coalesce((
        SELECT json_agg(k.number ORDER BY k.position)
        FROM unnest(key.indkey::int2[]) WITH ORDINALITY k (number, position) WHERE k.position <= key.indnkeyatts
    ), '[]'),
    'traces', json_build_object(
        'facts', json_build_object(
            'its kind or its bounds', hashtextextended(class.facts::text, 0),
            'its schema', hashtextextended(concat(family.moves), 0),
            -- A constraint outlasts REINDEX CONCURRENTLY.
            'the index of its key', coalesce((
                SELECT min(oid) FROM pg_constraint WHERE conrelid = c.oid AND conindid = key.indexrelid AND contype <> 'f'
            ), key.indexrelid, 0)::int8
        ),
        'nameless_kind', hashtextextended((class.facts - 'relname' - 'relnamespace')::text, 0),
        'column_count', c.relnatts,
        'column_versions', (
            SELECT hashtextextended(concat(array_agg(xmin ORDER BY attnum)), 0)
            FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
        ),
        'toast', c.reltoastrelid::int8,
        'has_column_list', own.prattrs IS NOT NULL,
        'is_via_root', p.pubviaroot,
        'unlogged_partition', leaves.unlogged,
        'partitions', leaves.partitions,
        -- A crash resets the statistics, though the postmaster may outlive it. A prepared transaction outlives it too.
        'unbroken_since', (
            SELECT extract(epoch FROM since)::text
            FROM pg_stat_archiver, LATERAL (SELECT greatest(stats_reset, pg_postmaster_start_time())) _ (since)
            WHERE c.relkind = 'p' AND NOT pg_is_in_recovery()
                AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE prepared <= since)
        ),
        'links', json_build_object(
            'parents', leaves.parents,
            'publication', p.oid::int8,
            -- A partition's own entry may filter it, and a root's takes its changes. A schema's also lifts a filter.
            'tables', CASE WHEN NOT c.relispartition THEN '{}' WHEN p.pubviaroot THEN family.tables ELSE ARRAY[c.oid::int8] END,
            'schemas', CASE
                WHEN c.relispartition AND p.pubviaroot THEN family.schemas
                WHEN own.prqual IS NOT NULL THEN ARRAY[n.oid::int8]
                ELSE '{}'
            END
        )
    ),
    'columns', coalesce((
        SELECT json_agg(json_build_object(
            'number', a.attnum,
            'name', a.attname,
            'type_oid', a.atttypid::int8,
            'modifier', a.atttypmod,
            'base_oid', outer_base.oid::int8,
            'declared', CASE
                WHEN outer_base.modifier >= 0 THEN format_type(outer_base.oid, outer_base.modifier)
                WHEN outer_base.own_name = 'citext' THEN 'citext'
            END,
            'base', json_build_object('base_oid', base.oid::int8, 'declared', CASE
                WHEN greatest(a.atttypmod, base.modifier) >= 0 THEN format_type(base.oid, greatest(a.atttypmod, base.modifier))
                WHEN base.name = 'citext' THEN 'citext'
            END),
            'type_name', CASE WHEN base.is_primitive THEN base.name END,
            'enum_type', base.enum_type,
            'names_objects', base.names_objects,
            'has_alterable_type', base.is_alterable,
            'has_loose_collation', EXISTS (SELECT FROM pg_collation WHERE oid = a.attcollation AND NOT collisdeterministic),
            'facts', hashtextextended(base.facts || attribute.facts::text, 0),
            'core_facts', hashtextextended(concat(
                CASE WHEN a.atttypid <> ALL ('{text, varchar}'::regtype[]) THEN base.facts END,
                attribute.facts - '{attname, atttypid, atttypmod}'::text[]
            ), 0),
            'version', a.xmin::text,
            -- A partitioned table leaves this to its partitions. A CHAR loses its padding, as it does in a row.
            'missing', (
                SELECT rtrim(array_to_string(attmissingval, ''), CASE base.oid WHEN 'bpchar'::regtype THEN ' ' ELSE '' END)
                FROM pg_attribute WHERE attrelid = leaves.oldest AND attname = a.attname
            )
        ) ORDER BY a.attnum)
        FROM pg_attribute a
        JOIN types base ON base.type = a.atttypid
        CROSS JOIN LATERAL (
            SELECT coalesce(nullif(typbasetype, 0), oid), greatest(a.atttypmod, typtypmod), typname
            FROM pg_type WHERE oid = a.atttypid OFFSET 0
        ) outer_base (oid, modifier, own_name)
        CROSS JOIN LATERAL (
            -- Not every default can be converted to JSONB.
            SELECT to_jsonb(json_populate_record(a, '{"attmissingval": null}')) - '{
                attnotnull, atthasdef, attidentity, attstattarget, attstorage, attcompression, attacl, attoptions,
                attislocal, attinhcount, atthasmissing, attmissingval
            }'::text[] OFFSET 0
        ) attribute (facts)
        WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND coalesce(
            a.attnum = ANY (own.prattrs::int2[]),
            a.attgenerated = '' OR a.attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's'
        )
    ), '[]')
)::text
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_publication p ON p.pubname = $1
CROSS JOIN LATERAL (
    SELECT to_jsonb(c) - '{
        relpages, reltuples, relallvisible, relallfrozen, relfrozenxid, relminmxid, relhasindex, relchecks,
        relhasrules, relhastriggers, relhassubclass, relrowsecurity, relforcerowsecurity, relacl, relowner,
        reloptions, reltablespace, relreplident, relfilenode, reltoastrelid, relnatts
    }'::text[] OFFSET 0
) class (facts)
LEFT JOIN pg_publication_rel own ON own.prpubid = p.oid AND own.prrelid = c.oid
LEFT JOIN LATERAL (
    SELECT * FROM pg_index
    WHERE indrelid = c.oid AND indimmediate AND indisvalid AND (indisprimary OR indisreplident AND c.relreplident = 'i')
    ORDER BY indisreplident AND c.relreplident = 'i' DESC LIMIT 1
) key ON true
CROSS JOIN LATERAL (
    WITH RECURSIVE below (oid, kind, links) AS (
        SELECT c.oid, c.relkind, ''
        UNION ALL
        SELECT child.oid, child.relkind, links || '/' || pg_inherits.xmin::text
        FROM below JOIN pg_inherits ON inhparent = below.oid JOIN pg_class child ON child.oid = inhrelid
        WHERE below.kind = 'p'
    )
    SELECT coalesce(bool_and(relreplident = 'f'), false) AS are_full, min(oid) AS oldest,
        min(relname::text) FILTER (WHERE kind <> 'r' OR relpersistence <> 'p') AS unlogged,
        string_agg(links, ',' ORDER BY oid) AS links,
        coalesce(json_agg(json_build_object('oid', oid::int8, 'links', links, 'is_born', links <> '' AND relfilenode = oid AND (
            -- One command makes the rows of all columns. An `ATTACH` or a `DETACH` replaces all but those of the system's.
            SELECT count(DISTINCT concat(xmin, ' ', cmin)) = 1 AND bool_and(xmax = '0') AND bool_or(attinhcount > 0)
            FROM pg_attribute WHERE attrelid = below.oid AND attnum IN (-1, 1)
        )) ORDER BY oid) FILTER (WHERE links <> ''), '[]') AS partitions,
        ARRAY(SELECT oid::int8 FROM below WHERE kind = 'p' ORDER BY 1) AS parents,
        coalesce(json_agg(json_build_array(oid::int8, relfilenode::int8) ORDER BY oid), '[]') AS files
    FROM below JOIN pg_class USING (oid) WHERE kind <> 'p'
) leaves
CROSS JOIN LATERAL (
    WITH RECURSIVE above (oid, link) AS (
        SELECT c.oid, ''
        UNION ALL
        SELECT inhparent, pg_inherits.xmin::text FROM above JOIN pg_inherits ON inhrelid = above.oid WHERE c.relispartition
    )
    SELECT string_agg(concat_ws('/', r.oid, s.oid), ',' ORDER BY above.oid) AS entries,
        string_agg(link, ',' ORDER BY above.oid) AS links,
        array_agg(DISTINCT above.oid::int8) AS tables, array_agg(DISTINCT ancestor.relnamespace::int8) AS schemas,
        array_agg((
            SELECT xmin FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = above.oid AND refclassid::int8 = 'pg_namespace'::regclass::int8
        ) ORDER BY above.oid) AS moves
    FROM above JOIN pg_class ancestor USING (oid)
    LEFT JOIN LATERAL (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = above.oid) r ON true
    LEFT JOIN LATERAL (
        SELECT oid FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = ancestor.relnamespace
    ) s ON true
) family
WHERE c.oid = ANY ($2)
ORDER BY n.nspname <> 'public', n.nspname, c.relname
