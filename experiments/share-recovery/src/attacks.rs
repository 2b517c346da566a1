//! A lying coordinator against nine sites in three groups. Each attack says whether it got one
//! site's whole vector. Against masking afresh it may also read every total that any site opens,
//! as if there were no pad, so that the pad does not decide the comparison.

use std::collections::BTreeMap;

use crate::cost::Cost;
use crate::schedules::Sharing;
use crate::shares::{Design, Seed, View};
use crate::{Seats, afresh, plain, plain_sum, without_group_of};

pub const SITES: usize = 9;
const WORDS: usize = 4;
const VICTIM: usize = 0;
const SECOND: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Attack {
    /// The victim is declared lost, though its upload is in the coordinator's hands.
    LateUpload,
    /// So is a second site, once recovery from the first has begun.
    SecondDropout,
    /// Half the sites are told that the victim is lost, and half that it is not.
    SplitSurvivors,
    /// The victim is lost for good; what of the rounds that it had finished before?
    EarlierRounds,
    /// The same vectors are summed with the victim and without, as by a rerun or the next scan.
    Difference,
}

pub const ATTACKS: [Attack; 5] = [
    Attack::LateUpload,
    Attack::SecondDropout,
    Attack::SplitSurvivors,
    Attack::EarlierRounds,
    Attack::Difference,
];

fn all() -> Seats {
    (0..SITES).collect()
}

/// The site set that sites accept once `lost` has gone, with or without the rule of whole groups.
fn less(lost: usize, sites: &Seats, groups: bool) -> Seats {
    if groups { without_group_of(lost, sites, SITES) } else { sites - &[lost].into() }
}

/// Whether one opened sum, or the difference of two, is some site's vector.
fn exposes(sums: &[Vec<i64>]) -> bool {
    let nothing = vec![0; WORDS];
    let mut pairs = sums.iter().flat_map(|a| sums.iter().chain([&nothing]).map(move |b| (a, b)));
    pairs.any(|(a, b)| {
        let difference: Vec<_> = a.iter().zip(b).map(|(a, b)| a.wrapping_sub(*b)).collect();
        (0..SITES).any(|seat| difference == plain(seat, 0, WORDS))
    })
}

fn subsets(of: usize) -> impl Iterator<Item = Seats> {
    (1..1usize << of).map(move |bits| (0..of).filter(|at| bits >> at & 1 == 1).collect())
}

pub fn against_shares(attack: Attack, design: Design, groups: bool) -> bool {
    let reduced = less(VICTIM, &all(), groups);
    let tell =
        |survivors: &Seats| all().into_iter().map(|seat| (seat, survivors.clone())).collect();
    let split = |low: &Seats, high: &Seats| {
        let list = |seat| if seat < SITES / 2 { low.clone() } else { high.clone() };
        all().into_iter().map(|seat| (seat, list(seat))).collect()
    };
    let run = |told: &BTreeMap<_, _>| Sharing::new(design, WORDS).round(0, &all(), told);
    let views: Vec<View> = match attack {
        Attack::LateUpload => vec![run(&tell(&reduced))],
        Attack::SecondDropout => vec![run(&split(&reduced, &less(SECOND, &reduced, groups)))],
        Attack::SplitSurvivors => vec![run(&split(&all(), &reduced))],
        Attack::EarlierRounds => {
            let mut sharing = Sharing::new(design, WORDS);
            let mut earlier = sharing.round(0, &all(), &tell(&all()));
            let later = sharing.round(1, &reduced, &tell(&reduced));
            earlier
                .seeds
                .extend(later.seeds.iter().filter(|(seed, _)| matches!(seed, Seed::Pair(_))));
            vec![earlier]
        }
        Attack::Difference => vec![run(&tell(&all())), run(&tell(&reduced))],
    };
    let open_all = |view| subsets(SITES).filter_map(move |sites| View::open(view, design, &sites));
    exposes(&views.iter().flat_map(open_all).collect::<Vec<_>>())
}

pub fn against_afresh(attack: Attack, groups: bool) -> bool {
    let reduced = less(VICTIM, &all(), groups);
    // With no survivor list to lie about, the coordinator does best to run each site set that it
    // names as an epoch of its own, and to keep every upload.
    let epochs = match attack {
        Attack::SecondDropout => {
            vec![(0, all()), (0, reduced.clone()), (0, less(SECOND, &reduced, groups))]
        }
        Attack::EarlierRounds => vec![(0, all()), (1, reduced)],
        Attack::LateUpload | Attack::SplitSurvivors | Attack::Difference => {
            vec![(0, all()), (0, reduced)]
        }
    };
    let (mut uploads, mut sums) = (Vec::new(), Vec::new());
    for (round, sites) in &epochs {
        let upload =
            |(seat, mut epoch)| afresh::upload(&mut epoch, *round, plain(seat, *round, WORDS));
        let (mut jobs, sent): (Vec<_>, Vec<_>) =
            afresh::epochs(sites, &mut Cost::default()).into_iter().map(upload).unzip();
        sums.extend(afresh::open(&mut jobs[0], &afresh::add(sent.iter())));
        assert_eq!(sums.last(), Some(&plain_sum(sites, *round, WORDS)));
        uploads.extend(sent);
    }
    // Nothing else opens: of all mixtures of two epochs' uploads, only whole epochs cancel.
    uploads.truncate(epochs[0].1.len() + epochs[1].1.len());
    let cancels =
        |chosen: &Seats| afresh::add(chosen.iter().map(|&at| &uploads[at])).masks_cancel();
    assert_eq!(subsets(uploads.len()).filter(cancels).count(), 3);
    exposes(&sums)
}
