-- Turns version 2 of the schema into version 3, whose lists of variants may have runs.
UPDATE cofit.watermark SET version = 3;
COMMENT ON TABLE cofit.watermark IS '3';

-- The runs of full words that each scan has published. The first word of each is in `claims` too.
CREATE TABLE IF NOT EXISTS cofit.claimed_runs (
    scan       text NOT NULL,
    first_word integer NOT NULL,
    last_word  integer NOT NULL,
    sequence   bigint NOT NULL,
    PRIMARY KEY (scan, first_word)
);

-- Refuses a batch that has a word of a claimed run, or a run over a claimed word.
CREATE OR REPLACE FUNCTION cofit.claim_runs() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    stretch record;
BEGIN
    FOR stretch IN
        SELECT (it ->> 0)::integer AS low, (it ->> 0)::integer + coalesce((it ->> 2)::integer - 1, 0) AS high
        FROM json_array_elements(NEW.variants::json) AS it
    LOOP
        IF NOT cofit.is_importing() AND (
            stretch.low <= (
                SELECT last_word FROM cofit.claimed_runs WHERE scan = NEW.name AND first_word <= stretch.high
                ORDER BY first_word DESC LIMIT 1)
            OR stretch.low < stretch.high AND EXISTS (
                SELECT FROM cofit.claims
                WHERE scan = NEW.name AND word BETWEEN stretch.low AND stretch.high AND sequence < NEW.sequence)
        ) THEN
            RAISE exclusion_violation USING MESSAGE = 'already published';
        ELSIF stretch.low < stretch.high THEN
            INSERT INTO cofit.claimed_runs VALUES (NEW.name, stretch.low, stretch.high, NEW.sequence)
            ON CONFLICT DO NOTHING;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS claim_runs ON cofit.entries;
CREATE TRIGGER claim_runs AFTER INSERT ON cofit.entries FOR EACH ROW
    WHEN (NEW.kind = 'batch' AND (NEW.variants LIKE '%,-1,%' OR NOT cofit.is_importing()))
    EXECUTE FUNCTION cofit.claim_runs();

-- A second copy of each restore's mark, since the rows of a zeroed page vanish without an error.
CREATE TABLE IF NOT EXISTS cofit.spare_marks (name text NOT NULL);

CREATE OR REPLACE FUNCTION cofit.copy_mark() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM cofit.spare_marks WHERE name = NEW.name;
    INSERT INTO cofit.spare_marks SELECT NEW.name WHERE NEW.holder = 'restore';
    RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS copy_mark ON cofit.leases;
CREATE TRIGGER copy_mark AFTER INSERT OR UPDATE ON cofit.leases
    FOR EACH ROW WHEN (NEW.name LIKE 'restore/%') EXECUTE FUNCTION cofit.copy_mark();

INSERT INTO cofit.spare_marks SELECT name FROM cofit.leases WHERE holder = 'restore';

-- The entries that were never published, and in whose place the sites have others.
CREATE TABLE IF NOT EXISTS cofit.dropped_entries (LIKE cofit.entries);

CREATE OR REPLACE FUNCTION cofit.drop_tail(known bigint, known_hash bytea, last_hash bytea, keep bigint)
RETURNS cofit.answer LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    IF (cofit.head()).hash <> last_hash OR (SELECT witnessed FROM cofit.watermark) > keep THEN
        RETURN cofit.reply('fenced');
    END IF;
    ALTER TABLE cofit.entries DISABLE TRIGGER insert_only;
    ALTER TABLE cofit.claims DISABLE TRIGGER insert_only;
    INSERT INTO cofit.dropped_entries SELECT * FROM cofit.entries WHERE sequence > keep;
    DELETE FROM cofit.claims WHERE (scan, word, sequence) IN (
        SELECT name, (claim ->> 0)::integer, sequence
        FROM cofit.entries, json_array_elements(variants::json) AS claim WHERE sequence > keep);
    DELETE FROM cofit.claimed_runs WHERE sequence > keep;
    DELETE FROM cofit.body_digests WHERE sequence > keep;
    DELETE FROM cofit.entries WHERE sequence > keep;
    ALTER TABLE cofit.entries ENABLE TRIGGER insert_only;
    ALTER TABLE cofit.claims ENABLE TRIGGER insert_only;
    RETURN cofit.reply('done');
END $$;

-- Imports entries, and raises the watermark over those that are published in the same commit.
CREATE OR REPLACE FUNCTION cofit.import_published(
    known bigint, known_hash bytea, published bigint, after bigint, after_hash bytea,
    kinds text[], names text[], variants text[], counts bigint[],
    digests bytea[], notes bytea[], bodies bytea[], body_digests bytea[], missing boolean[]
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    imported cofit.answer = cofit.import(
        known, known_hash, after, after_hash, kinds, names, variants, counts, digests, notes, bodies,
        body_digests, missing);
BEGIN
    IF imported.outcome = 'done' THEN
        UPDATE cofit.watermark SET witnessed = greatest(witnessed, least(published, imported.sequence));
    END IF;
    RETURN imported;
END $$;

-- Deletes some bodies of a retired scan and returns their number, or marks the deleted ones of a recalled
-- scan as missing. An earlier release's body stays until a check has stored its digest.
CREATE OR REPLACE FUNCTION cofit.settle_bodies(
    known bigint, known_hash bytea, wanted text, step_key text, next_key text, is_retired boolean, most bigint
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    held bigint[];
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    IF EXISTS (SELECT FROM cofit.entries WHERE kind = 'event' AND name = next_key) OR NOT EXISTS (
        SELECT FROM cofit.entries, cofit.watermark WHERE kind = 'event' AND name = step_key AND sequence <= witnessed
    ) THEN
        RETURN cofit.reply('fenced');
    END IF;
    IF NOT is_retired THEN
        UPDATE cofit.body_digests SET is_missing = true WHERE NOT is_missing AND sequence IN (
            SELECT sequence FROM cofit.entries WHERE kind = 'batch' AND name = wanted AND length(body) = 0);
        RETURN cofit.reply('done', 0);
    END IF;
    held = ARRAY(
        SELECT sequence FROM cofit.entries JOIN cofit.body_digests USING (sequence)
        WHERE kind = 'batch' AND name = wanted AND length(body) > 0 LIMIT most);
    UPDATE cofit.body_digests SET is_missing = true WHERE sequence = ANY (held);
    UPDATE cofit.entries SET body = '' WHERE sequence = ANY (held);
    UPDATE cofit.body_digests SET is_missing = false WHERE is_missing AND sequence IN (
        SELECT sequence FROM cofit.entries WHERE kind = 'batch' AND name = wanted);
    RETURN cofit.reply('done', cardinality(held));
END $$;
