//! Which editions of a charter are trusted, and which signatures count under them.

use std::time::{Duration, SystemTime};

use cofit_core::format::Stored;
use cofit_core::{DisclosureThresholds, SiteSet};
use cofit_masking::Identity;
use cofit_protocol::{
    Certified, Charter, CharterChain, Coordinator, Custodian, JobRecord, Member, Signable, Signed,
};
use serde::{Deserialize, Serialize};

/// Returns the key of a member, whose name is one letter.
fn key(name: char) -> Identity {
    Identity::from_seed([name as u8; 32])
}

fn members(names: &str) -> Vec<Member> {
    names.chars().map(|name| Member::new(&name.to_string(), key(name).public())).collect()
}

fn set(names: &str) -> SiteSet {
    names.chars().map(|name| name.to_string().as_str().into()).collect()
}

fn first() -> CharterChain {
    CharterChain::from(Charter {
        name: "test".into(),
        groups: vec![set("abc"), set("def")],
        registered: Vec::new(),
        scores: Vec::new(),
        approvers: vec!["y".into()],
        rules: DisclosureThresholds { min_group_size: 3, ..Default::default() },
        sites: members("abcdef"),
        analysts: members("xy"),
        coordinators: vec![Coordinator::new("h", "hub:1", key('h').public())],
        custodian: None,
    })
}

fn amended(chain: &CharterChain, signers: &str, change: impl FnOnce(&mut Charter)) -> CharterChain {
    let mut charter = Charter::clone(chain);
    change(&mut charter);
    let mut chain = chain.amended(charter).unwrap();
    signers.chars().for_each(|signer| chain.endorse(&key(signer)));
    CharterChain::from_toml(&chain.to_toml()).unwrap()
}

fn only_sites(names: &'static str) -> impl FnOnce(&mut Charter) {
    move |charter| (charter.sites, charter.groups) = (members(names), vec![set(names)])
}

#[derive(Serialize, Deserialize)]
struct Record(SiteSet);

impl Stored for Record {
    const NAME: &'static str = "a record";
    const FORMAT: u8 = 2;
}

impl Signable for Record {
    const DOMAIN: &'static str = "test record";
}

impl JobRecord for Record {
    fn sites(&self) -> &SiteSet {
        &self.0
    }
}

fn signed_by(names: &str) -> Certified<Record> {
    let record = Record(set(names));
    let signatures = names.chars().map(|name| key(name).sign(&record.digest())).collect();
    Certified::new(postcard::to_stdvec(&record).unwrap(), signatures)
}

#[test]
fn one_signature_of_each_site_covers_a_jobs_records_and_no_others() {
    let (charter, all) = (first(), "abcdef");
    let job = |records: [&str; 3]| {
        let digests = records.map(|names| Record(set(names)).digest());
        let root = cofit_protocol::MerklePath::tree(&digests).0;
        let signatures = Vec::from_iter(all.chars().map(|name| key(name).sign(&root)));
        let records = records.map(|names| postcard::to_stdvec(&Record(set(names))).unwrap());
        (records.to_vec(), signatures)
    };
    let verify =
        |records, signatures| Certified::<Record>::verify_job(records, signatures, &charter);
    let ((records, signatures), (mixed, of_mixed)) = (job([all; 3]), job([all, all, "abc"]));
    for (certified, _) in verify(records.clone(), &signatures).unwrap() {
        let stored = Certified::<Record>::from_bytes(&certified.to_bytes()).unwrap();
        assert!(stored.verify(&charter).is_ok());
        let other = Certified::<Record>::in_tree(
            mixed[2].clone(),
            signatures.clone(),
            stored.path().clone(),
        );
        assert!(!other.is_signed_under(&charter));
    }
    assert!(verify(records[..2].to_vec(), &signatures).is_err());
    assert!(verify(mixed, &of_mixed).is_err());
}

#[test]
fn a_reader_follows_half_of_the_sites_and_nobody_else() {
    let follows = |signers| {
        let shown = amended(&first(), signers, only_sites("pqr"));
        first().following_sites(&shown).extends(&first())
    };
    assert!(follows("adf"));
    assert!(!follows("ab") && !follows("hxy") && !follows("abpqr"));
}

#[test]
fn sites_that_have_left_cannot_endorse_a_later_edition() {
    let second = amended(&first(), "abc", only_sites("abc"));
    let third = amended(&second, "def", only_sites("pqr"));
    assert_eq!(first().following_sites(&third).fingerprint(), second.fingerprint());
}

#[test]
fn a_delegating_site_follows_only_those_who_were_approvers_before() {
    let follows = |signers| {
        let shown = amended(&first(), signers, |charter| charter.approvers.push("x".into()));
        first().following_approvers(&shown).extends(&first())
    };
    assert!(follows("y") && !follows("xhabcdef"));
}

#[test]
fn changing_an_earlier_edition_voids_the_later_endorsements() {
    let second = amended(&first(), "", |charter| charter.name = "second".into());
    let third = amended(&second, "abcdef", |charter| charter.name = "third".into());
    assert_eq!(first().following_sites(&third), third);
    let altered = CharterChain::from_toml(&third.to_toml().replace("second", "other")).unwrap();
    assert_eq!(first().following_sites(&altered), first());
}

#[test]
fn comments_do_not_change_a_fingerprint() {
    let commented = format!("# Agreed in May.\n{}", first().to_toml());
    assert_eq!(CharterChain::from_toml(&commented).unwrap(), first());
}

#[test]
fn a_published_record_must_fit_one_edition() {
    let chain = amended(&first(), "", only_sites("abcp"));
    for (names, is_valid) in [("def", true), ("abcp", true), ("ab", false), ("abcdefp", false)] {
        assert_eq!(signed_by(names).verify_published(&chain).is_ok(), is_valid, "{names}");
    }
    assert!(signed_by("def").verify(&chain).is_err());
}

#[test]
fn a_sites_old_key_works_until_its_new_key_has_signed() {
    let rotate = |charter: &mut Charter| {
        charter.sites[0].former_keys.push(key('a').public());
        charter.sites[0].key = key('A').public();
    };
    assert!(amended(&first(), "abcdef", rotate).site_using(&key('a').public()).is_some());
    assert!(amended(&first(), "A", rotate).site_using(&key('a').public()).is_none());
}

#[test]
fn a_deadline_is_signed_but_is_no_part_of_the_digest() {
    let at = |deadline| Signed::expiring(Record(set("a")), &key('x'), deadline);
    let (past, future) =
        (at(SystemTime::UNIX_EPOCH), at(SystemTime::now() + Duration::from_secs(999)));
    assert!(past.check_expiry().is_err() && future.check_expiry().is_ok());
    assert_eq!(past.digest(), future.digest());
    let mut extended = future;
    assert!(extended.analyst(&first()).is_ok());
    extended.signature = past.signature;
    assert!(extended.analyst(&first()).is_err());
}

#[test]
fn a_record_of_a_newer_format_is_reported_as_that() {
    let bytes = cofit_core::format::encode(Record::FORMAT + 1, &([0_u8; 0], "another layout"));
    let error = Certified::<Record>::from_bytes(&bytes).err().unwrap().to_string();
    assert!(error.contains("newer"), "{error}");
}

fn rotate_first_site(to: &Identity) -> impl FnOnce(&mut Charter) {
    move |charter| {
        let site = &mut charter.sites[0];
        site.former_keys.push(std::mem::replace(&mut site.key, to.public()));
    }
}

fn renamed(name: &'static str) -> impl FnOnce(&mut Charter) {
    move |charter| charter.name = name.into()
}

#[test]
fn a_key_retires_for_good_but_outlasts_a_successor_that_was_never_used() {
    let usable = |signers, is_revoked: bool| {
        let second = amended(&first(), signers, rotate_first_site(&key('A')));
        let third = amended(&second, "", rotate_first_site(&key('B')));
        let last =
            amended(&third, "", |c| c.sites[0].former_keys.truncate(2 - usize::from(is_revoked)));
        String::from_iter("aAB".chars().filter(|&k| last.site_using(&key(k).public()).is_some()))
    };
    assert_eq!([usable("A", false), usable("", false)], ["AB", "aB"]);
    assert_eq!([usable("A", true), usable("", true)], ["B", "B"]);
}

#[test]
fn an_abandoned_key_cannot_put_itself_in_use() {
    let second = amended(&first(), "", rotate_first_site(&key('A')));
    let [own, shown] = ["", "A"].map(|by| amended(&second, by, rotate_first_site(&key('B'))));
    assert!(own.following_sites(&shown).site_using(&key('A').public()).is_some());
    assert_eq!(own.following_sites(&own.screen(&shown)), own);
}

/// Returns a chain with no endorsements, in which the first site has had each of `keys` in turn.
fn rotated_through(keys: &[&Identity]) -> CharterChain {
    keys.iter().fold(first(), |chain, key| amended(&chain, "", rotate_first_site(key)))
}

fn revoke_first_key(charter: &mut Charter) {
    charter.sites[0].former_keys.remove(0);
}

fn admits(chain: &CharterChain, key: &Identity) -> bool {
    chain.with_proof_by(key).site_using(&key.public()).is_some()
}

#[test]
fn a_revocation_brings_no_abandoned_key_back() {
    for mistaken in [key('A'), key('a').rotated()] {
        let revoked = amended(&rotated_through(&[&mistaken, &key('B')]), "", revoke_first_key);
        assert_eq!(
            [&key('a'), &mistaken, &key('B')].map(|k| admits(&revoked, k)),
            [false, false, true]
        );
        let later = amended(&revoked, "", rotate_first_site(&key('C')));
        assert!(!admits(&later, &mistaken) && admits(&later, &key('B')));
    }
}

#[test]
fn a_key_in_use_outlasts_the_revocation_of_the_one_before() {
    let mut chain = rotated_through(&[&key('A'), &key('B')]);
    chain.endorse(&key('A'));
    assert!(admits(&amended(&chain, "", revoke_first_key), &key('A')));
}

#[test]
fn a_key_proves_that_it_is_in_use_unless_the_one_before_endorsed_its_replacement() {
    let second = key('a').rotated();
    let mut chain = rotated_through(&[&second, &key('B')]);
    assert!(admits(&chain, &second) && !admits(&chain.with_proof_by(&second), &key('a')));
    chain.endorse(&key('a'));
    assert!(!admits(&chain, &second));
}

#[test]
fn a_chain_without_endorsements_follows_several_handovers() {
    let second = key('a').rotated();
    let third = second.rotated();
    let own = rotated_through(&[&second, &third, &key('B')]);
    let shown = own.up_to(1).with_proof_by(&second).merged_with(&own).with_proof_by(&third);
    let trusted = own.following_sites(&own.screen(&shown));
    assert_eq!(trusted.site_keys(&own.sites[0]), [key('B').public(), third.public()]);
}

#[test]
fn signatures_on_different_editions_add_up() {
    let second = amended(&first(), "a", renamed("second"));
    let third = amended(&second, "b", renamed("third"));
    assert_eq!(first().following_sites(&third), first());
    let fourth = amended(&third, "c", renamed("fourth"));
    assert_eq!(first().following_sites(&fourth).fingerprint(), second.fingerprint());
}

#[test]
fn an_edition_that_was_undone_neither_blocks_a_reader_nor_leads_it() {
    let second = amended(&first(), "", only_sites("pqr"));
    let third = amended(&second, "abc", only_sites("abcdef"));
    let fourth = amended(&third, "pqr", renamed("fourth"));
    assert_eq!(first().following_sites(&fourth).fingerprint(), third.fingerprint());
}

#[test]
fn a_new_key_endorses_in_place_of_the_old_only_if_that_named_it() {
    for (new, follows) in
        [(key('a').rotated(), true), (key('z').rotated(), false), (key('A'), false)]
    {
        let mut second = amended(&first(), "bc", rotate_first_site(&new));
        second.endorse_as_node(&new);
        let second = CharterChain::from_toml(&second.to_toml()).unwrap();
        assert_eq!(first().following_sites(&second).extends(&first()), follows);
    }
}

#[test]
fn a_site_recovers_an_edition_only_if_it_and_half_of_the_sites_besides_have_signed() {
    let recovers = |signers| {
        let shown = amended(&first(), signers, renamed("second"));
        first().following_own_endorsement(&shown, key('a').public()).extends(&first())
    };
    assert!(recovers("abcd") && !recovers("abc") && !recovers("bcdef"));
}

#[test]
fn a_site_that_leaves_is_heard_only_while_readers_need_it() {
    let is_heard = |signers| {
        amended(&first(), signers, only_sites("pqr")).leaving_site(&key('a').public()).is_some()
    };
    assert!(is_heard("bc") && !is_heard("ab") && !is_heard("bcd"));
}

/// Returns the name and the edition of departure of the former site that had the key of `holder`.
fn former_site(chain: &CharterChain, holder: char) -> Option<(String, usize)> {
    chain.former_site(&key(holder).public()).map(|(name, removal)| (name.to_string(), removal))
}

#[test]
fn only_the_key_with_which_a_site_last_left_is_that_of_a_former_site() {
    let left = amended(&first(), "", only_sites("bcdef"));
    assert_eq!(former_site(&amended(&left, "", renamed("later")), 'a'), Some(("a".into(), 1)));
    let back = amended(&left, "", only_sites("abcdef"));
    let retired = amended(&back, "A", rotate_first_site(&key('A')));
    let revoked = amended(&retired, "", |charter| charter.sites[0].former_keys.clear());
    let back_with_new_key = amended(&left, "", |charter| {
        only_sites("abcdef")(charter);
        charter.sites[0].key = key('A').public();
    });
    for (chain, last_key) in [(back, 'a'), (retired, 'A'), (revoked, 'A'), (back_with_new_key, 'A')]
    {
        assert_eq!(former_site(&chain, 'a'), None);
        let left_again = amended(&chain, "", only_sites("bcdef"));
        for holder in ['a', 'A'] {
            let departure = (holder == last_key).then(|| ("a".into(), chain.editions().len()));
            assert_eq!(former_site(&left_again, holder), departure);
        }
    }
}

#[test]
fn a_renamed_sites_retired_or_revoked_key_is_not_that_of_a_former_site() {
    let rename = |charter: &mut Charter| {
        (charter.sites[0].name, charter.groups) = ("z".into(), vec![set("zbcdef")]);
    };
    let revoke = |charter: &mut Charter| charter.sites[0].former_keys.clear();
    let retired = amended(&amended(&first(), "", rename), "A", rotate_first_site(&key('A')));
    assert_eq!(former_site(&retired, 'a'), None);
    assert_eq!(former_site(&amended(&retired, "", revoke), 'a'), None);

    let both_at_once = amended(&first(), "", |charter| {
        rename(charter);
        rotate_first_site(&key('A'))(charter);
    });
    assert_eq!(former_site(&both_at_once, 'a'), Some(("a".into(), 1)));
    assert_eq!(former_site(&amended(&both_at_once, "", revoke), 'a'), None);
}

#[test]
fn another_branchs_revocations_are_made_once_and_its_additions_are_not() {
    let kept = amended(&first(), "", renamed("kept"));
    let branch = |signers| {
        let rotated = amended(&first(), "", rotate_first_site(&key('A')));
        amended(&rotated, signers, |charter| {
            charter.sites[0].former_keys.clear();
            (charter.analysts, charter.approvers) = (members("xz"), Vec::new());
        })
    };
    let merged = kept.with_revocations_of(&branch(""));
    assert!(merged.extends(&kept) && merged.name == "kept" && merged.approvers.is_empty());
    assert_eq!(merged.analysts, members("x"));
    assert_eq!(merged.sites[0], Member::new("a", key('A').public()));
    assert_eq!(merged.with_revocations_of(&branch("")), merged);
    assert_eq!(kept.with_endorsed_revocations_of(&branch("bc")), kept);
    assert_eq!(kept.with_endorsed_revocations_of(&branch("bcd")), merged);
}

fn rotate_first_analyst(to: char) -> impl FnOnce(&mut Charter) {
    move |charter| {
        let analyst = &mut charter.analysts[0];
        analyst.former_keys.push(std::mem::replace(&mut analyst.key, key(to).public()));
    }
}

#[test]
fn another_branchs_rotation_replaces_a_later_key_but_only_once() {
    let kept = amended(&first(), "", rotate_first_analyst('2'));
    let branch = amended(&first(), "", rotate_first_analyst('3'));
    let merged = kept.with_revocations_of(&branch);
    assert_eq!(merged.analysts[0].key, key('3').public());
    let later = amended(&merged, "", rotate_first_analyst('4'));
    let later = amended(&later, "", |charter| charter.analysts[0].former_keys.clear());
    assert_eq!(later.with_revocations_of(&branch), later);
}

#[test]
fn another_branchs_removal_follows_a_rotation_but_spares_whoever_returns_with_another_key() {
    let kept = amended(&first(), "", rotate_first_analyst('2'));
    let branch = amended(&first(), "", |c| (c.analysts, c.approvers) = (members("y"), Vec::new()));
    let merged = kept.with_revocations_of(&branch);
    assert!(merged.analysts == members("y") && merged.approvers.is_empty());
    let later = amended(&merged, "", |charter| {
        charter.analysts.push(Member::new("x", key('3').public()));
        charter.approvers.push("x".into());
    });
    assert_eq!(later.with_revocations_of(&branch), later);
}

#[test]
fn another_branch_removes_an_approver_who_was_appointed_again() {
    let kept = amended(&first(), "", |c| (c.name, c.approvers) = ("kept".into(), Vec::new()));
    let kept = amended(&kept, "", |charter| charter.approvers.push("y".into()));
    let branch = amended(&first(), "", |charter| charter.approvers.clear());
    assert!(kept.with_revocations_of(&branch).approvers.is_empty());
}

fn rename_first_site(charter: &mut Charter) {
    (charter.sites[0].name, charter.groups[0]) = ("p".into(), set("pbc"));
}

#[test]
fn another_branch_removes_a_site_under_any_name_or_key_and_none_that_it_renamed() {
    let removal = amended(&first(), "", |charter| charter.change_sites(Vec::new(), &set("a")));
    let changed = amended(&first(), "", rename_first_site);
    let changed = amended(&changed, "", rotate_first_site(&key('A')));
    let changed = amended(&changed, "", |charter| charter.sites[0].former_keys.clear());
    let kept = amended(&first(), "", renamed("kept"));
    for ours in [&kept, &changed] {
        let merged = ours.with_revocations_of(&removal);
        assert_eq!(merged.groups, [set("bcdef")]);
        assert_eq!(merged.with_revocations_of(&removal), merged);
    }
    for index in 1..=3 {
        assert_eq!(kept.with_revocations_of(&changed.up_to(index)).site_set(), set("abcdef"));
    }
}

#[test]
fn another_branch_replaces_or_removes_the_custodian() {
    let custodian = |name: &str, holder| {
        let (address, model) = ("panel:1".into(), "0".repeat(64));
        Some(Custodian { name: name.into(), address, key: key(holder).public(), model })
    };
    let fork = amended(&first(), "", |charter| charter.custodian = custodian("k", 'k'));
    let kept = amended(&fork, "", renamed("kept"));
    let merged = |new| kept.with_revocations_of(&amended(&fork, "", |c| c.custodian = new));
    for new in [custodian("k", 'K'), custodian("l", 'l'), None] {
        assert_eq!(merged(new.clone()).custodian, new);
    }
    assert_eq!(merged(custodian("l", 'k')), kept);
}

#[test]
fn another_branch_replaces_the_only_coordinator() {
    let new = vec![Coordinator::new("i", "hub:2", key('i').public())];
    let branch = amended(&first(), "", |charter| charter.coordinators.clone_from(&new));
    let kept = amended(&first(), "", renamed("kept"));
    assert_eq!(kept.with_revocations_of(&branch).coordinators, new);
}

#[test]
fn a_revocation_that_cannot_be_repeated_is_named_and_stops_no_other() {
    let kept = amended(&first(), "", |c| (c.analysts, c.approvers) = (members("x"), Vec::new()));
    let branch = amended(&first(), "", |charter| charter.analysts = members("y"));
    let branch = amended(&branch, "", rotate_first_site(&key('A')));
    let merged = kept.with_revocations_of(&branch);
    assert!(merged.analysts == members("x") && merged.sites[0].key == key('A').public());
    assert_eq!(merged.keys_revoked_by(&branch), ["analyst x"]);
}
