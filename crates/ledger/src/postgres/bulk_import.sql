-- Makes an import insert whole sets of rows. It changes no stored data, so the version stays 2.

CREATE FUNCTION cofit.is_importing() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT current_setting('cofit.importing', true) IS NOT DISTINCT FROM 'on'
$$;

-- An import extends the chain and adds the claims itself. Its batches are already published, even if
-- an earlier release let one repeat a variant.
DROP TRIGGER IF EXISTS extend_the_chain ON cofit.entries;
CREATE TRIGGER extend_the_chain BEFORE INSERT ON cofit.entries
    FOR EACH ROW WHEN (NOT cofit.is_importing()) EXECUTE FUNCTION cofit.extend_the_chain();
DROP TRIGGER IF EXISTS never_overlap ON cofit.claims;
CREATE TRIGGER never_overlap BEFORE INSERT ON cofit.claims
    FOR EACH ROW WHEN (NOT cofit.is_importing()) EXECUTE FUNCTION cofit.never_overlap();
DROP FUNCTION IF EXISTS cofit.is_imported;

-- An entry with a key that exists is kept under a marked key.
CREATE OR REPLACE FUNCTION cofit.import(
    known bigint, known_hash bytea, after bigint, after_hash bytea,
    kinds text[], names text[], variants text[], counts bigint[],
    digests bytea[], notes bytea[], bodies bytea[], body_digests bytea[], missing boolean[]
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    chain bytea[] = ARRAY[after_hash];
    entry_digest bytea;
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    IF NOT EXISTS (SELECT FROM cofit.head() WHERE sequence = after AND hash = after_hash) THEN
        RETURN cofit.reply('fenced');
    END IF;
    FOREACH entry_digest IN ARRAY digests LOOP
        chain[cardinality(chain) + 1] = sha256(chain[cardinality(chain)] || entry_digest);
    END LOOP;
    PERFORM set_config('cofit.importing', 'on', true);

    INSERT INTO cofit.body_digests
    SELECT after + place, digest, is_missing
    FROM unnest(kinds, body_digests, missing) WITH ORDINALITY AS given (kind, digest, is_missing, place)
    WHERE kind = 'batch'
    ON CONFLICT (sequence) DO UPDATE SET digest = excluded.digest, is_missing = excluded.is_missing;

    INSERT INTO cofit.claims
    SELECT name, (claim ->> 0)::integer, (claim ->> 1)::bigint, after + place
    FROM unnest(names, variants) WITH ORDINALITY AS given (name, words, place),
        jsonb_array_elements(words::jsonb) AS claim;

    INSERT INTO cofit.entries
    SELECT after + place, hash, previous, kind,
        name || CASE WHEN kind <> 'batch' AND (rank > 1 OR stored IS NOT NULL) THEN '?' || after + place ELSE '' END,
        coalesce(max(stored) OVER same_name, 0) + sum(count) OVER same_name, words, note, body
    FROM (
        -- Only the first entry of each name looks for earlier ones in the table.
        SELECT *, CASE WHEN rank = 1 THEN (
            SELECT published FROM cofit.entries
            WHERE entries.kind = ranked.kind AND entries.name = ranked.name ORDER BY sequence DESC LIMIT 1
        ) END AS stored
        FROM (
            SELECT *, row_number() OVER (PARTITION BY kind, name ORDER BY place) AS rank
            FROM unnest(chain[2:], chain[:cardinality(chain) - 1], kinds, names, variants, counts, notes, bodies)
                WITH ORDINALITY AS given (hash, previous, kind, name, words, count, note, body, place)
        ) AS ranked
    ) AS joined
    WINDOW same_name AS (PARTITION BY kind, name ORDER BY place) ORDER BY place;

    PERFORM set_config('cofit.importing', 'off', true);
    RETURN cofit.reply('done');
END $$;
