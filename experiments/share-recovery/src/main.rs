//! Two ways to go on when a site is lost in mid-round, on the same dropouts and the same attacks.
//!
//! `cargo run --release -p share-recovery [SEED]` prints the tables of `journal/mask-recovery.md`.

mod afresh;
mod attacks;
mod cost;
mod schedules;
mod shamir;
mod shares;

use std::collections::BTreeSet;

use attacks::{ATTACKS, against_afresh, against_shares};
use schedules::{Workload, run_afresh, run_shares};
use shares::Design;

type Seats = BTreeSet<usize>;

/// What a site contributes to a round.
fn plain(seat: usize, round: u64, words: usize) -> Vec<i64> {
    let mut plain = vec![0i64; words];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&round.to_le_bytes()).update(&seat.to_le_bytes());
    hasher.finalize_xof().fill(bytemuck::cast_slice_mut(&mut plain));
    plain.into_iter().map(|word| word >> 8).collect()
}

fn plain_sum(sites: &Seats, round: u64, words: usize) -> Vec<i64> {
    let add = |total: Vec<i64>, &seat| {
        total.iter().zip(plain(seat, round, words)).map(|(a, b)| a + b).collect()
    };
    sites.iter().fold(vec![0; words], add)
}

/// Groups are of three or four seats, dealt in turn.
fn without_group_of(lost: usize, sites: &Seats, consortium: usize) -> Seats {
    let groups = consortium / 3;
    sites.iter().copied().filter(|seat| seat % groups != lost % groups).collect()
}

/// For each design, which of `ATTACKS` expose a site.
fn exposures() -> Vec<(&'static str, [bool; 5])> {
    // With the usual threshold of 7, the six sites that one lost group leaves could not go on at all.
    let textbook = Design { threshold: 6, ..Design::textbook(attacks::SITES) };
    let shares = |design, groups| ATTACKS.map(|attack| against_shares(attack, design, groups));
    let trusting = Design { threshold: 4, consistency_round: false, ..textbook };
    vec![
        ("afresh, whole groups (shipped)", ATTACKS.map(|attack| against_afresh(attack, true))),
        ("afresh, any site set", ATTACKS.map(|attack| against_afresh(attack, false))),
        ("shares, whole groups", shares(textbook, true)),
        ("shares, any site set (the paper)", shares(textbook, false)),
        ("shares, groups, no self-masks", shares(Design { self_masks: false, ..textbook }, true)),
        ("shares, groups, threshold 4, no consistency round", shares(trusting, true)),
        (
            "shares, groups, one key for all rounds",
            shares(Design { fresh_keys: false, ..textbook }, true),
        ),
    ]
}

fn main() {
    let seed = std::env::args().nth(1).map_or(1, |seed| seed.parse().expect("a seed below 256"));
    println!("| design | {} |", ATTACKS.map(|attack| format!("{attack:?}")).join(" | "));
    for (design, exposed) in exposures() {
        let verdicts = exposed.map(|exposed| if exposed { "**exposed**" } else { "safe" });
        println!("| {design} | {} |", verdicts.join(" | "));
    }
    println!(
        "\n| sites | words | windows hit | way | repeated | round trips a window | kB up | site, µs | coordinator, µs |"
    );
    for (sites, windows, rounds_per_window) in [(14, 60, 8), (100, 20, 2)] {
        for (words, percent_with_dropout) in [(7168, 0), (7168, 10), (7168, 50), (512, 0)] {
            let load = Workload { sites, words, windows, rounds_per_window, percent_with_dropout };
            for (way, cost) in
                [("afresh", run_afresh(load, seed)), ("shares", run_shares(load, seed))]
            {
                let rounds = (windows * rounds_per_window) as f64;
                println!(
                    "| {sites} | {words} | {} of {windows} | {way} | {} | {:.2} | {:.1} | {:.0} | {:.0} |",
                    cost.reduced,
                    cost.repeats,
                    cost.round_trips as f64 / windows as f64,
                    cost.bytes_up as f64 / 1e3 / rounds / sites as f64,
                    cost.site_time.as_secs_f64() * 1e6 / rounds / sites as f64,
                    cost.coordinator_time.as_secs_f64() * 1e6 / rounds,
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_give_right_totals_through_dropouts() {
        let load = Workload {
            sites: 14,
            words: 600,
            windows: 12,
            rounds_per_window: 1,
            percent_with_dropout: 70,
        };
        let (afresh, shares) = (run_afresh(load, 1), run_shares(load, 1));
        assert!(afresh.repeats > afresh.reduced, "the schedule has a second dropout");
        assert_eq!(afresh.reduced, shares.reduced);
    }

    #[test]
    fn only_the_two_complete_designs_withstand_every_attack() {
        let safe = exposures().into_iter().filter(|(_, exposed)| !exposed.contains(&true));
        let safe: Vec<_> = safe.map(|(design, _)| design).collect();
        assert_eq!(safe, ["afresh, whole groups (shipped)", "shares, whole groups"]);
    }
}
