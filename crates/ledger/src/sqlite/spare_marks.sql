-- Keeps a second copy of each restore's mark, on a page of its own. It changes no stored data, so the
-- version stays 2.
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
