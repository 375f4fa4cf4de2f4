-- Describes the tables $2 as the publication $1 has them: one `Shape` each, as JSON.
-- It reads only the catalog's own tables, so it waits for no lock that a statement holds on any of them.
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
        FROM (
            SELECT * FROM pg_index
            WHERE indrelid = c.oid AND indimmediate AND (indisprimary OR indisreplident AND c.relreplident = 'i')
            ORDER BY indisreplident AND c.relreplident = 'i' DESC LIMIT 1
        ) i, unnest(i.indkey::int2[]) WITH ORDINALITY k (number, position)
        WHERE k.position <= i.indnkeyatts
    ), '[]'),
    'columns', coalesce((
        SELECT json_agg(json_build_object(
            'number', a.attnum,
            'name', a.attname,
            'type_oid', a.atttypid::int8,
            'modifier', a.atttypmod,
            'base_oid', base.oid::int8,
            'declared', CASE
                WHEN base.modifier >= 0 THEN format_type(base.oid, base.modifier)
                WHEN t.typname = 'citext' THEN 'citext'
            END,
            'enum_type', (
                SELECT json_build_object(
                    'name', CASE WHEN nspname = 'public' THEN e.typname ELSE nspname || '_' || e.typname END,
                    'is_array', e.oid <> base.oid,
                    'labels', coalesce((
                        SELECT json_agg(json_build_array(oid::int8, enumlabel) ORDER BY enumsortorder)
                        FROM pg_enum WHERE enumtypid = e.oid
                    ), '[]')
                )
                FROM pg_type e JOIN pg_namespace ON pg_namespace.oid = e.typnamespace
                WHERE e.oid IN (base.oid, t.typelem) AND e.typtype = 'e'
            ),
            'version', a.xmin::text,
            -- A partitioned table leaves this to its partitions. A CHAR loses its padding, as it does in a row.
            'missing', (
                SELECT rtrim(array_to_string(attmissingval, ''), CASE base.oid WHEN 'bpchar'::regtype THEN ' ' ELSE '' END)
                FROM pg_attribute WHERE attrelid = leaves.oldest AND attname = a.attname
            )
        ) ORDER BY a.attnum)
        FROM pg_attribute a
        JOIN pg_type t ON t.oid = a.atttypid
        CROSS JOIN LATERAL (
            SELECT coalesce(nullif(t.typbasetype, 0), t.oid) AS oid, greatest(a.atttypmod, t.typtypmod) AS modifier
        ) base
        WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND coalesce(
            a.attnum = ANY (own.prattrs::int2[]),
            a.attgenerated = '' OR a.attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's'
        )
    ), '[]')
)::text
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_publication p ON p.pubname = $1
LEFT JOIN pg_publication_rel own ON own.prpubid = p.oid AND own.prrelid = c.oid
CROSS JOIN LATERAL (
    WITH RECURSIVE below (oid, kind, links) AS (
        SELECT c.oid, c.relkind, ''
        UNION ALL
        SELECT child.oid, child.relkind, links || '/' || pg_inherits.xmin::text
        FROM below JOIN pg_inherits ON inhparent = below.oid JOIN pg_class child ON child.oid = inhrelid
        WHERE below.kind = 'p'
    )
    SELECT coalesce(bool_and(relreplident = 'f'), false) AS are_full, min(oid) AS oldest,
        string_agg(links, ',' ORDER BY oid) AS links,
        coalesce(json_agg(json_build_array(oid::int8, relfilenode::int8) ORDER BY oid), '[]') AS files
    FROM below JOIN pg_class USING (oid) WHERE kind = 'r'
) leaves
CROSS JOIN LATERAL (
    WITH RECURSIVE above (oid, link) AS (
        SELECT c.oid, ''
        UNION ALL
        SELECT inhparent, pg_inherits.xmin::text FROM above JOIN pg_inherits ON inhrelid = above.oid WHERE c.relispartition
    )
    SELECT string_agg(concat_ws('/', r.oid, s.oid), ',' ORDER BY above.oid) AS entries,
        string_agg(link, ',' ORDER BY above.oid) AS links
    FROM above JOIN pg_class ancestor USING (oid)
    LEFT JOIN LATERAL (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = above.oid) r ON true
    LEFT JOIN LATERAL (
        SELECT oid FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = ancestor.relnamespace
    ) s ON true
) family
WHERE c.oid = ANY ($2)
ORDER BY n.nspname <> 'public', n.nspname, c.relname
