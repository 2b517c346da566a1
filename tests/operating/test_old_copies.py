"""`cofit charter amend --from` undoes no amendment that was made after the copy."""

import re
import shutil

import pytest
from e2e.cluster import cofit
from e2e.settings import settings_of

from .test_charter import charter


@pytest.fixture
def new_key(tmp_path):
    return lambda name: cofit("key", "new", tmp_path / f"{name}.key").stdout.strip()


@pytest.fixture
def ben(new_key):
    return new_key("ben")


@pytest.fixture
def file(tmp_path, new_key, ben):
    words = ["--out", tmp_path / "charter.toml", "--name", "trial", "--policy", "standard"]
    for site in ("north", "south", "west"):
        words += ["--site", f"{site},{new_key(site)},5000"]
    words += ["--analyst", f"ada,{new_key('ada')}", "--approver", "ada"]
    cofit("charter", "init", *words, "--coordinator", f"hub,{new_key('hub')},127.0.0.1:7400")
    charter("add", tmp_path / "charter.toml", "--approver", f"ben,{ben}")
    return tmp_path / "charter.toml"


def edited_copy(file, old="min_carriers = 20", new="min_carriers = 25"):
    assert old in file.read_text()
    (copy := file.with_name("copy.toml")).write_text(file.read_text().replace(old, new))
    return copy


def refusal(file, copy):
    before = file.read_text()
    done = cofit("charter", "amend", file, "--from", copy, check=False)
    assert done.returncode and file.read_text() == before
    return done.stderr


def test_a_copy_from_before_a_revocation_is_refused(file, ben):
    copy = edited_copy(file)
    charter("revoke", file, ben)
    assert "a copy of edition 2" in refusal(file, copy)
    charter("amend", file, "--from", copy, "--allow-old-copy")
    charter("revoke", file, ben)


@pytest.mark.parametrize("change", ["revoke", "rotate", "remove"])
def test_an_old_copy_is_refused_although_it_has_as_many_editions(file, ben, new_key, change):
    copy = shutil.copy(file, file.with_name("copy.toml"))
    charter("add", copy, "--register", "age")
    words = {
        "revoke": [ben],
        "rotate": ["--analyst", f"ben,{new_key('next')}"],
        "remove": ["--approver", "ben"],
    }
    charter(change, file, *words[change])
    assert " ben; make the edit in a new copy" in refusal(file, copy)


def test_a_new_copy_is_taken_even_if_the_edit_changes_its_history(file, ben, new_key):
    charter("rotate", file, "--site", f"south,{new_key('next')}")
    charter("revoke", file, ben)
    charter("amend", file, "--from", copy := edited_copy(file, '"north"', '"east"'))
    # To repeat the command changes nothing.
    before = file.read_text()
    charter("amend", file, "--from", copy)
    assert file.read_text() == before and '"east"' in before


@pytest.mark.parametrize("role", ["--approver", "--analyst"])
def test_a_new_key_in_an_old_copy_does_not_hide_a_removal(file, ben, new_key, role):
    copy = shutil.copy(file, file.with_name("copy.toml"))
    charter("rotate", copy, "--analyst", f"ben,{new_key('next')}")
    charter("revoke", copy, ben)
    charter("remove", file, role, "ben")
    assert " ben; make the edit in a new copy" in refusal(file, copy)


def test_a_new_copy_may_rotate_add_and_promote_analysts(file, new_key):
    charter("add", file, "--analyst", f"cy,{new_key('cy')}")
    charter("remove", file, "--approver", "ben")
    copy = shutil.copy(file, file.with_name("copy.toml"))
    for name in ("ada", "ben", "cy"):
        charter("rotate", copy, "--analyst", f"{name},{new_key(f'{name}-next')}")
    charter("add", copy, "--approver", "cy", "--approver", f"dee,{new_key('dee')}")
    charter("amend", file, "--from", copy)


def test_an_old_copy_with_as_many_editions_does_not_undo_a_rule(file, new_key):
    old = shutil.copy(file, file.with_name("old.toml"))
    charter("amend", file, "--from", edited_copy(file))
    charter("add", old, "--analyst", f"cy,{new_key('cy')}")
    assert "would undo (rule min_carriers" in refusal(file, old)

    # A new copy may go back to the former rule.
    charter("amend", file, "--from", edited_copy(file, "min_carriers = 25", "min_carriers = 20"))
    assert settings_of(file)["rules"]["min_carriers"] == 20


@pytest.mark.parametrize("pattern, replacement", [("(?m)^#.*", ""), ('"north"', '"east"')])
def test_an_edit_throughout_an_old_copy_does_not_hide_its_age(file, new_key, pattern, replacement):
    charter("amend", file, "--from", edited_copy(file))
    old = shutil.copy(file, file.with_name("old.toml"))
    charter("amend", file, "--from", edited_copy(file, "min_carriers = 25", "min_carriers = 20"))
    charter("add", old, "--analyst", f"cy,{new_key('cy')}")
    old.write_text(re.sub(pattern, replacement, old.read_text()))
    assert "would undo (rule min_carriers" in refusal(file, old)


def remove_comments(*files):
    for file in files:
        file.write_text(re.sub("(?m)^#.*", "", file.read_text()))


@pytest.mark.parametrize(
    "values",
    [
        ["min_carriers = 20", "min_carriers = 30", "min_carriers = 40"],
        [':7400"', ':7401"', ':7402"'],
        ['"trial"', '"study"', '"project"'],
        ['"north"', '"east"', '"centre"'],
    ],
)
def test_a_new_copy_without_comments_may_change_what_the_last_amendment_did(file, values):
    charter("amend", file, "--from", edited_copy(file, *values[:2]))
    remove_comments(copy := edited_copy(file, *values[1:]))
    charter("amend", file, "--from", copy)
    assert values[2] in file.read_text()


def test_an_old_copy_undoes_no_rule_if_an_earlier_release_wrote_both_files(file, new_key):
    old = shutil.copy(file, file.with_name("old.toml"))
    charter("amend", file, "--from", edited_copy(file))
    charter("add", old, "--analyst", f"cy,{new_key('cy')}")
    remove_comments(file, old)
    assert "would undo (rule min_carriers" in refusal(file, old)


@pytest.mark.parametrize("name", ["north", "ben"])
def test_a_member_of_an_earlier_releases_file_may_be_renamed_throughout(file, new_key, name):
    charter("rotate", file, "--site", f"north,{new_key('next')}")
    remove_comments(file)
    charter("amend", file, "--from", edited_copy(file, f'"{name}"', '"other"'))


@pytest.mark.parametrize(
    "edit, member",
    [((':7400"', ':7500"'), "--coordinator=hub"), (('"north"', '"east"'), "--site=north")],
)
def test_a_rotation_in_an_old_copy_without_comments_hides_no_change(file, new_key, edit, member):
    old = shutil.copy(file, file.with_name("old.toml"))
    charter("amend", file, "--from", edited_copy(file, *edit))
    charter("rotate", old, f"{member},{new_key('next')}")
    remove_comments(old)
    assert "a change that it would undo" in refusal(file, old)
