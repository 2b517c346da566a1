-- Keeps a second copy of each restore's mark, since the rows of a zeroed page vanish without an error.
-- It changes no stored data, so the version stays 2.
CREATE TABLE cofit.spare_marks (name text NOT NULL);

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
