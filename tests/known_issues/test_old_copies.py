"""An edited copy of the charter undoes no amendment that was made after the copy."""

import shutil

from e2e.cluster import cofit
from operating.test_charter import charter
from operating.test_old_copies import edited_copy

from .marker import known_issue, require
from .support import new_key


@known_issue("a copy counts as old only if it has fewer editions, or restores a key's right")
def test_an_old_copy_with_as_many_editions_does_not_undo_a_rule(tmp_path):
    file, keys = tmp_path / "charter.toml", {it: new_key(tmp_path / it) for it in "abcdef"}
    words = [f"--site={site},{keys[site]},5000" for site in "abc"]
    words += [f"--analyst=ada,{keys['d']}", f"--coordinator=hub,{keys['e']},127.0.0.1:7400"]
    cofit("charter", "init", "--out", file, "--name", "trial", "--policy", "standard", *words)
    old = shutil.copy(file, tmp_path / "old.toml")
    charter("amend", file, "--from", edited_copy(file, new="min_carriers = 25"))

    def has_new_rule():
        return "min_carriers = 25" in file.read_text().partition("# The charter's history")[0]

    assert has_new_rule()
    charter("add", old, "--analyst", f"ben,{keys['f']}")
    cofit("charter", "amend", file, "--from", old, check=False)
    require(has_new_rule(), "min_carriers is 20 again")
