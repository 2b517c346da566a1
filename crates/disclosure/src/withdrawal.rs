//! Withdrawal of consent.
//!
//! Leaving out one person would make the next scan differ from the last by exactly that person,
//! and rule 1 would refuse it. So each time a site's list changes, every site also leaves out a
//! *wave* of companions, chosen at random and for good.

use std::collections::BTreeSet;

use cofit_core::{Columns, Digest, SecureSum};
use serde::{Deserialize, Serialize};

use crate::admission::agree;
use crate::{Consortium, History, Refusal};

/// A wave is this many times `min_difference`, so that a stratum still loses enough people.
const WAVE_DIFFERENCES: u64 = 4;
const NOTE: &str = "withdrawals";

/// The same at every site, and all that one needs to leave out the same people again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The part of each site's people that is left out as companions.
    companions: f64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    agreed: Withdrawals,
    /// The withdrawn people who have had their wave.
    covered: BTreeSet<String>,
}

/// Begins a wave if any site's list has changed. The sites learn that much, but not which site.
pub async fn settle_withdrawals(
    consortium: &Consortium<'_>,
    history: &mut History,
    people: &[String],
    withdrawn: &BTreeSet<String>,
    sum: &mut impl SecureSum,
) -> Result<Withdrawals, Refusal> {
    let old: Note = history.read_note(NOTE);
    let changed = people.iter().any(|id| withdrawn.contains(id) != old.covered.contains(id));
    let mut mine = vec![0; sum.site_count() + 2];
    mine[0] = changed.into();
    mine[1] = people.len() as i64;
    mine[2 + sum.site_index()] = old.agreed.companions.to_bits() as i64;
    let totals = sum.sum_i64(mine).await;

    let remembered: Vec<f64> =
        totals[2..].iter().map(|&bits| f64::from_bits(bits as u64)).collect();
    let mut agreed = Withdrawals { companions: remembered.iter().copied().fold(0.0, f64::max) };
    if totals[0] == 0 && remembered.iter().all(|&companions| companions == agreed.companions) {
        return Ok(agreed);
    }
    if totals[0] != 0 {
        let wave = WAVE_DIFFERENCES * u64::from(consortium.rules.min_difference);
        agreed.companions += wave as f64 / totals[1].max(1) as f64;
    }
    // All sites keep the wave before any marks its people as covered, so a crash in between
    // costs one wave too many and never one too few.
    for covered in [old.covered, withdrawn.clone()] {
        let written = history.write_note(NOTE, &Note { agreed, covered });
        agree(consortium, written.err(), sum).await?;
    }
    Ok(agreed)
}

/// Takes the withdrawn people and their companions out of a site's columns.
/// `secret` is the one that the site's [`History`] was opened with.
pub fn leave_out(
    columns: &mut Columns,
    people: &[String],
    withdrawn: &BTreeSet<String>,
    withdrawals: Withdrawals,
    secret: Digest,
) {
    let mut rows: Vec<usize> = (0..people.len()).collect();
    let companions =
        ((withdrawals.companions * people.len() as f64).ceil() as usize).min(rows.len());
    if companions > 0 {
        let key = Digest::of("cofit companions", &secret);
        rows.sort_by_cached_key(|&row| {
            *blake3::keyed_hash(&key.0, people[row].as_bytes()).as_bytes()
        });
    }
    for flags in
        [&mut columns.analysed, &mut columns.eligible].into_iter().filter(|f| !f.is_empty())
    {
        rows[..companions].iter().for_each(|&row| flags[row] = false);
        flags.iter_mut().zip(people).for_each(|(is, person)| *is &= !withdrawn.contains(person));
    }
    columns.restore_invariants();
}
