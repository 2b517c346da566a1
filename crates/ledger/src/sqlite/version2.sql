-- Turns version 1 of the schema into version 2.

-- The digest of a batch's body, with which the log is read without the rows. A batch that an
-- earlier release wrote has none. A missing body is empty in `entries`.
CREATE TABLE body_digests (
    sequence   INTEGER PRIMARY KEY,
    digest     BLOB NOT NULL,
    is_missing INTEGER NOT NULL
) STRICT;
CREATE INDEX missing_bodies ON body_digests (sequence) WHERE is_missing;

DROP TRIGGER IF EXISTS entries_never_change;
CREATE TRIGGER entries_never_change BEFORE UPDATE ON entries
WHEN (NEW.sequence, NEW.hash, NEW.previous, NEW.kind, NEW.name, NEW.published, NEW.variants, NEW.note)
    IS NOT (OLD.sequence, OLD.hash, OLD.previous, OLD.kind, OLD.name, OLD.published, OLD.variants, OLD.note)
  OR NOT EXISTS (SELECT 1 FROM body_digests WHERE sequence = OLD.sequence AND is_missing)
BEGIN SELECT RAISE(ABORT, 'the ledger is insert-only'); END;

-- An imported batch is already published, even if an earlier release let it repeat a variant.
DROP TRIGGER IF EXISTS claims_never_overlap;
DROP TRIGGER IF EXISTS batches_claim_their_variants;
CREATE TRIGGER batches_claim_their_variants AFTER INSERT ON entries WHEN NEW.kind = 'batch'
BEGIN
    SELECT RAISE(ABORT, 'already published') FROM json_each(NEW.variants) CROSS JOIN claims
    WHERE NOT EXISTS (SELECT 1 FROM body_digests WHERE sequence = NEW.sequence AND is_missing)
      AND scan = NEW.name AND word = json_extract(value, '$[0]') AND bits & json_extract(value, '$[1]') <> 0;
    INSERT OR IGNORE INTO claims
    SELECT NEW.name, json_extract(value, '$[0]'), json_extract(value, '$[1]') FROM json_each(NEW.variants);
END;

ALTER TABLE watermark ADD COLUMN term INTEGER NOT NULL DEFAULT 0;

-- Every later version must repeat its number here, or this release takes it for damage.
PRAGMA application_id = 2;
PRAGMA user_version = 2;
