-- Turns version 2 of the schema into version 3, whose lists of variants may have runs.

-- The runs of full words that each scan has published. The first word of each is in `claims` too.
CREATE TABLE IF NOT EXISTS claimed_runs (
    scan       TEXT NOT NULL,
    first_word INTEGER NOT NULL,
    last_word  INTEGER NOT NULL,
    sequence   INTEGER NOT NULL,
    PRIMARY KEY (scan, first_word)
) STRICT, WITHOUT ROWID;

-- A second copy of each restore's mark, on a page of its own.
CREATE TABLE IF NOT EXISTS spare_marks (name TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;

CREATE TRIGGER IF NOT EXISTS new_marks_are_copied AFTER INSERT ON leases WHEN NEW.name GLOB 'restore/*'
BEGIN
    DELETE FROM spare_marks WHERE name = NEW.name;
    INSERT INTO spare_marks SELECT NEW.name WHERE NEW.holder = 'restore';
END;

CREATE TRIGGER IF NOT EXISTS changed_marks_are_copied AFTER UPDATE ON leases WHEN NEW.name GLOB 'restore/*'
BEGIN
    DELETE FROM spare_marks WHERE name = NEW.name;
    INSERT INTO spare_marks SELECT NEW.name WHERE NEW.holder = 'restore';
END;

INSERT OR IGNORE INTO spare_marks SELECT name FROM leases WHERE holder = 'restore';

PRAGMA application_id = 3;
PRAGMA user_version = 3;
