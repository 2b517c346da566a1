use std::sync::Arc;

use cofit_simulation::{Plant, Promise, World, simulate};

fn keeps_every_promise(world: &Arc<World>, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let violations = simulate(world, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn the_first_schedules_keep_every_promise() {
    let world = &World::new();
    std::thread::scope(|scope| {
        for first in (0..200).step_by(25) {
            scope.spawn(move || keeps_every_promise(world, first..first + 25));
        }
    });
}

#[cfg(tokio_unstable)]
#[test]
fn a_seed_replays_exactly() {
    let world = &World::new();
    for seed in 0..4 {
        assert_eq!(
            simulate(world, seed, None).fingerprint,
            simulate(world, seed, None).fingerprint
        );
    }
}

/// Some plants show only under the right fault, so each gets a few schedules.
#[test]
fn each_checker_catches_a_planted_defect() {
    let world = &World::new();
    let plants = [
        (Plant::ForgetfulWitnesses, Promise::Durable),
        (Plant::WrongDosages, Promise::Exact),
        (Plant::SplitGroups, Promise::Private),
        (Plant::ReusedMask, Promise::Private),
        (Plant::ResumeFromScratch, Promise::Unmixed),
        (Plant::DoubledUpload, Promise::Unmixed),
        (Plant::SilentReduction, Promise::Declared),
        (Plant::StaysDown, Promise::Live),
    ];
    std::thread::scope(|scope| {
        for (plant, promise) in plants {
            scope.spawn(move || {
                let mut violations =
                    (0..200).flat_map(|seed| simulate(world, seed, Some(plant)).violations);
                assert!(
                    violations.any(|found| found.promise == promise),
                    "{plant:?} went unnoticed"
                );
            });
        }
    });
}
