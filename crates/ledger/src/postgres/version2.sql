-- Turns version 1 of the schema, as any earlier release created it, into version 2.
ALTER TABLE cofit.watermark ADD COLUMN term bigint NOT NULL DEFAULT 0;
UPDATE cofit.watermark SET version = 2;
-- Every later version must repeat its number here, or this release takes it for damage.
COMMENT ON TABLE cofit.watermark IS '2';

-- The digest of a batch's body, with which the log is read without the rows. A batch that an
-- earlier release wrote has none. A missing body is empty in `entries`.
CREATE TABLE cofit.body_digests (
    sequence   bigint PRIMARY KEY,
    digest     bytea NOT NULL,
    is_missing boolean NOT NULL
);
CREATE INDEX ON cofit.body_digests (sequence) WHERE is_missing;

CREATE VIEW cofit.records AS
SELECT *, (SELECT digest FROM cofit.body_digests WHERE sequence = entries.sequence AND kind = 'batch')
FROM cofit.entries;

DROP TRIGGER IF EXISTS insert_only ON cofit.entries;
CREATE TRIGGER insert_only
    BEFORE UPDATE OF sequence, hash, previous, kind, name, published, variants, note OR DELETE OR TRUNCATE
    ON cofit.entries EXECUTE FUNCTION cofit.insert_only();

CREATE FUNCTION cofit.fill_only() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cofit.body_digests WHERE sequence = OLD.sequence AND is_missing) THEN
        RAISE 'the ledger is insert-only';
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER fill_only BEFORE UPDATE OF body ON cofit.entries
    FOR EACH ROW EXECUTE FUNCTION cofit.fill_only();

-- An imported batch is already published, even if an earlier release let it repeat a variant.
CREATE FUNCTION cofit.is_imported(bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN RETURN EXISTS (SELECT FROM cofit.body_digests WHERE sequence = $1 AND is_missing); END $$;
DROP TRIGGER IF EXISTS never_overlap ON cofit.claims;
CREATE TRIGGER never_overlap BEFORE INSERT ON cofit.claims
    FOR EACH ROW WHEN (NOT cofit.is_imported(NEW.sequence)) EXECUTE FUNCTION cofit.never_overlap();

-- Takes the writers' lock, makes the real write, and says whether the caller's past is still here.
-- The settings are made for each transaction, because a connection pooler drops a session's.
CREATE OR REPLACE FUNCTION cofit.enter(bigint, bytea) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    SET LOCAL lock_timeout = '4s';
    SET LOCAL synchronous_commit = on;
    SET LOCAL enable_seqscan = off;
    SET LOCAL jit = off;
    UPDATE cofit.watermark SET writes = writes + 1;
    RETURN cofit.contains($1, $2);
END $$;

-- Extends the chain. An entry with a key that exists is left out, or kept under a marked key.
CREATE FUNCTION cofit.add_entries(
    keeps_repeats boolean, kinds text[], names text[], variants text[], counts bigint[],
    digests bytea[], notes bytea[], bodies bytea[], body_digests bytea[], missing boolean[]
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    entry record;
    earlier bigint;
    is_repeat boolean;
BEGIN
    FOR entry IN SELECT * FROM unnest(kinds, names, variants, counts, digests, notes, bodies, body_digests, missing)
        AS given (kind, name, words, count, digest, note, body, body_digest, is_missing)
    LOOP
        SELECT published INTO earlier FROM cofit.entries
        WHERE kind = entry.kind AND name = entry.name ORDER BY sequence DESC LIMIT 1;
        is_repeat = FOUND AND entry.kind <> 'batch';
        CONTINUE WHEN is_repeat AND NOT keeps_repeats;
        INSERT INTO cofit.body_digests SELECT sequence + 1, entry.body_digest, entry.is_missing
        FROM cofit.head() WHERE entry.kind = 'batch'
        ON CONFLICT (sequence) DO UPDATE SET digest = excluded.digest, is_missing = excluded.is_missing;
        INSERT INTO cofit.entries
        SELECT sequence + 1, sha256(hash || entry.digest), hash, entry.kind,
            entry.name || CASE WHEN is_repeat THEN '?' || sequence + 1 ELSE '' END,
            coalesce(earlier, 0) + entry.count, entry.words, entry.note, entry.body
        FROM cofit.head();
    END LOOP;
    RETURN cofit.reply('done');
EXCEPTION WHEN exclusion_violation THEN
    RETURN cofit.reply('already published');
END $$;

DROP FUNCTION IF EXISTS cofit.append;
CREATE FUNCTION cofit.append(
    known bigint, known_hash bytea, fences text[], tokens bigint[], terms bigint[],
    kinds text[], names text[], variants text[], counts bigint[],
    digests bytea[], notes bytea[], bodies bytea[], body_digests bytea[], missing boolean[]
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    IF EXISTS (
        SELECT FROM unnest(fences, tokens, terms) AS fence (name, token, term)
        WHERE fence.term <> (SELECT term FROM cofit.watermark) OR NOT EXISTS (
            SELECT FROM cofit.leases WHERE name = fence.name AND token = fence.token AND holder IS NOT NULL)
    ) THEN RETURN cofit.reply('fenced'); END IF;
    RETURN cofit.add_entries(false, kinds, names, variants, counts, digests, notes, bodies, body_digests, missing);
END $$;

CREATE FUNCTION cofit.import(
    known bigint, known_hash bytea, after bigint, after_hash bytea,
    kinds text[], names text[], variants text[], counts bigint[],
    digests bytea[], notes bytea[], bodies bytea[], body_digests bytea[], missing boolean[]
) RETURNS cofit.answer LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    IF NOT EXISTS (SELECT FROM cofit.head() WHERE sequence = after AND hash = after_hash) THEN
        RETURN cofit.reply('fenced');
    END IF;
    RETURN cofit.add_entries(true, kinds, names, variants, counts, digests, notes, bodies, body_digests, missing);
END $$;

CREATE FUNCTION cofit.fill(known bigint, known_hash bytea, sequences bigint[], digests bytea[], bodies bytea[])
RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    given record;
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    FOR given IN SELECT * FROM unnest(sequences, digests, bodies) AS offer (sequence, digest, body) LOOP
        -- Only a missing body may change, and a damaged one is not marked yet.
        UPDATE cofit.body_digests SET is_missing = true WHERE sequence = given.sequence AND digest = given.digest;
        CONTINUE WHEN NOT FOUND;
        UPDATE cofit.entries SET body = given.body WHERE sequence = given.sequence;
        UPDATE cofit.body_digests SET is_missing = false WHERE sequence = given.sequence;
    END LOOP;
    RETURN cofit.reply('done');
END $$;

CREATE FUNCTION cofit.begin_term(known bigint, known_hash bytea, wanted bigint)
RETURNS cofit.answer LANGUAGE plpgsql AS $$
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    UPDATE cofit.watermark SET term = wanted WHERE term <= wanted;
    RETURN cofit.reply(CASE WHEN FOUND THEN 'done' ELSE 'fenced' END);
END $$;

-- A lease renewed in the future counts as expired: a new primary's clock may be behind the old's.
CREATE OR REPLACE FUNCTION cofit.lease(known bigint, known_hash bytea, wanted text, taker text, seconds float8)
RETURNS cofit.answer LANGUAGE plpgsql AS $$
DECLARE
    taken bigint;
    moment timestamptz;
    fresh bigint;
BEGIN
    IF NOT cofit.enter(known, known_hash) THEN RETURN cofit.reply('gone back'); END IF;
    moment = clock_timestamp();
    -- A token starts from the time, so that a restored ledger repeats none that is still held.
    fresh = extract(epoch FROM moment) * 1000;
    INSERT INTO cofit.leases AS held VALUES (wanted, fresh, taker, moment, moment + make_interval(secs => seconds))
    ON CONFLICT (name) DO UPDATE
    SET token = CASE WHEN held.holder = taker THEN held.token ELSE greatest(held.token + 1, fresh) END,
        holder = taker, renewed = moment, expires = excluded.expires
    WHERE held.holder IS NULL OR held.holder = taker OR held.expires <= moment OR held.renewed > moment
    RETURNING token INTO taken;
    RETURN cofit.reply('done', taken);
END $$;
