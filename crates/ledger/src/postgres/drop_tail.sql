-- Lets a database give up entries that were never published. It changes no stored data, so the version
-- stays 2.
CREATE TABLE IF NOT EXISTS cofit.dropped_entries (LIKE cofit.entries);

CREATE FUNCTION cofit.drop_tail(known bigint, known_hash bytea, last_hash bytea, keep bigint)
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
    DELETE FROM cofit.body_digests WHERE sequence > keep;
    DELETE FROM cofit.entries WHERE sequence > keep;
    ALTER TABLE cofit.entries ENABLE TRIGGER insert_only;
    ALTER TABLE cofit.claims ENABLE TRIGGER insert_only;
    RETURN cofit.reply('done');
END $$;
