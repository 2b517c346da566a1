//! Finds the samples of a cohort that a site's record of withdrawals names.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SiteWarning};

use super::GenotypedSamples;
use super::entries::{SampleIndex, is_remark};
use super::withdrawal_record::{RememberedWithdrawals, WithdrawalDoubt};
use super::withdrawals::State;

/// The samples of a cohort that have withdrawn.
pub struct Withdrawn {
    /// Whether each sample has withdrawn.
    pub flags: Vec<bool>,
    /// A warning, if entries could mean several people.
    pub warning: Option<SiteWarning>,
    /// The number of the last edit that added an entry.
    pub last_edit: u32,
    /// Why somebody who is not flagged may have withdrawn, or the reverse.
    pub(super) doubt: Option<String>,
}

impl Withdrawn {
    /// Finds whom the record names, and notes that in the record.
    pub(super) fn new(state: &mut State, cohort: GenotypedSamples) -> Self {
        let mut flags = vec![false; cohort.samples.len()];
        let (mut doubts, mut ambiguous) = (Vec::new(), Vec::new());
        let State { record, decisions, last_read, saved, .. } = state;
        let no_lines = BTreeMap::new();
        let lines = last_read.as_ref().map_or(&no_lines, |(_, lines)| lines);
        let has_text = |record: &RememberedWithdrawals| record.entries.len() + lines.len() > 0;
        if let Some(record) = record.as_mut().filter(|record| has_text(record)) {
            let (index, before) = (SampleIndex::new(cohort), record.entries.clone());
            // A remark becomes an entry once it has a sample's id, so that its doubt outlasts the list.
            let edit = decisions.next_edit(record);
            for remark in lines.keys().filter(|line| is_remark(line) && index.has_id_in(line)) {
                record.enter(remark, edit, decisions);
            }
            let (entries, mut readings) = (record.entries.clone(), Vec::new());
            for (text, _) in entries.iter().filter(|(t, entry)| !decisions.has_forgotten(t, entry))
            {
                let mut named = index.named_by(text);
                for sample in named.samples.clone() {
                    named.samples.extend(index.other_spellings_of(sample));
                }
                let ids = named.samples.iter().map(|&sample| &cohort.samples[sample]);
                let other_ids =
                    &mut record.entries.get_mut(text).expect("it was just listed").other_ids;
                other_ids.extend(ids.filter(|id| *id != text && !id.contains('\t')).cloned());
                named.samples.extend(index.with_exact_ids(other_ids));
                for &sample in &named.samples {
                    flags[sample] = true;
                }
                readings.push((text, named));
            }
            for (text, mut named) in readings {
                named.mentioned.retain(|&sample| !flags[sample]);
                let line = lines.get(text).copied();
                match decisions.open(text, record.compare(text, &named, line.is_some())) {
                    Some(WithdrawalDoubt::Ambiguous) => ambiguous.push(line),
                    Some(doubt) => doubts.push((line, doubt)),
                    None => {}
                }
            }
            if record.entries != before {
                *saved = [None; 2];
            }
        }
        let describe = |line: Option<usize>| {
            line.map_or("an entry that is no longer on it".into(), |line| format!("line {line}"))
        };
        let warning = ambiguous.first().map(|&line| {
            let verdict = "its withdrawal list has entries that could mean several people, who are \
                           all left out; its operator should run `cofit withdrawals review`";
            let detail = format!("{} such entries, among them {}", ambiguous.len(), describe(line));
            SiteWarning::new("withdrawals", verdict, detail)
        });
        Self {
            flags,
            warning,
            last_edit: record.as_ref().map_or(0, RememberedWithdrawals::last_edit),
            doubt: doubts.first().map(|(line, doubt)| format!("{} {doubt}", describe(*line))),
        }
    }

    /// Returns `samples` with the ids of those who have withdrawn replaced by ids that match no line,
    /// so that they have no values.
    ///
    /// If anybody has withdrawn, the same goes for `others` more samples, which each withdrawal draws
    /// anew. Totals from before and after a withdrawal then do not differ by that one person.
    pub fn without_values(&self, samples: &[String], others: usize) -> Vec<String> {
        let mut is_hidden = self.flags.clone();
        let ids = |is_wanted| (0..samples.len()).filter(move |&i| self.flags[i] == is_wanted);
        if others > 0 && self.flags.contains(&true) {
            let withdrawn = Vec::from_iter(ids(true).map(|sample| &samples[sample]));
            let key = Digest::of("cofit withdrawn samples", &(withdrawn, samples));
            let draw = |sample: usize| (Digest::of("cofit hidden sample", &(key, sample)), sample);
            let drawn = BTreeSet::from_iter(ids(false).map(draw));
            drawn.into_iter().take(others).for_each(|(_, sample)| is_hidden[sample] = true);
        }
        let id = |sample: usize| match is_hidden[sample] {
            true => format!("\n{sample}"),
            false => samples[sample].clone(),
        };
        (0..samples.len()).map(id).collect()
    }
}
