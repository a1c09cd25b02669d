CREATE SEQUENCE document_id_seq;

-- Returns 3 to 8 kB of text that does not compress enough to stay in the row.
CREATE FUNCTION generate_body(p_seed bigint) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT string_agg(encode(sha512(int8send(p_seed * 64 + line)), 'hex'), E'\n')
            FROM generate_series(1, 24 + p_seed % 40) line);
END $$;

CREATE FUNCTION create_document(p_owner_id integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    v_id   bigint := nextval('document_id_seq');
    v_hash text   := md5(v_id::text);
BEGIN
    INSERT INTO documents (document_id, owner_id, folder_path, title, price, tags, reader_ids, source, checksum,
                           published_on, attributes, body)
    VALUES (v_id, p_owner_id, '/shared/team_' || p_owner_id % 50, 'Report ' || v_hash, v_id % 10000 / 100.0,
            ARRAY['report', left(v_hash, 6), right(v_hash, 4)], ARRAY[p_owner_id, p_owner_id + 1, p_owner_id + 7],
            '10.0.0.0'::inet + v_id % 65536, sha256(int8send(v_id)), current_date,
            jsonb_build_object('status', 'draft', 'hash', v_hash, 'pages', v_id % 300,
                'author', jsonb_build_object('id', p_owner_id, 'name', 'user_' || p_owner_id, 'roles', '["editor", "owner"]'::jsonb),
                'sections', (SELECT jsonb_agg(jsonb_build_object('index', section, 'title', 'Section ' || section, 'words', v_id % 977))
                             FROM generate_series(1, 6) section)),
            generate_body(v_id));
END $$;

SELECT count(create_document(id % 1000)) FROM generate_series(1, 10000) id;
ANALYZE;
