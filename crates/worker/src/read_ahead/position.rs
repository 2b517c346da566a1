//! Follows a scan through the variant list, to tell which chunks it will count next.

use std::cmp::max_by_key;
use std::ops::Range;

/// Counts arrive at most this many chunks out of order. Derived: the coordinator's window has at most
/// 1,024 batches. A longer step back means that the scan has wrapped around, or has started again.
const MAX_DISORDER_CHUNKS: u32 = 4096;

/// How far a scan has come, in chunk numbers.
pub(super) struct Position {
    /// The chunks that it has passed since it last jumped back.
    passed: Range<u32>,
    /// The most that it had passed before any such jump.
    passed_earlier: Range<u32>,
    /// The first chunk that has not been considered for reading ahead.
    next: u32,
}

impl Position {
    /// Returns the position of a scan whose first count is of `chunk`.
    pub(super) fn at(chunk: u32) -> Self {
        Self { passed: chunk..chunk + 1, passed_earlier: 0..0, next: chunk + 1 }
    }

    /// Notes that the scan has asked for the counts of `chunk`.
    pub(super) fn note_count(&mut self, chunk: u32) {
        if self.passed.end <= self.passed_earlier.start && self.passed_earlier.contains(&chunk) {
            // The count is from before the scan wrapped around.
            return;
        }
        // In a short list, a scan that wraps around steps back no further than a late count.
        if chunk < self.oldest_in_use().max(self.passed.start) {
            let longer =
                max_by_key(self.passed_earlier.clone(), self.passed.clone(), |it| it.len());
            *self = Self { passed_earlier: longer, ..Self::at(chunk) };
        }
        self.passed.end = self.passed.end.max(chunk + 1);
        self.next = self.next.max(self.passed.end);
    }

    /// Returns the first chunk whose batch may still be running.
    pub(super) fn oldest_in_use(&self) -> u32 {
        self.passed.end.saturating_sub(MAX_DISORDER_CHUNKS)
    }

    /// Returns how far ahead of the scan the next chunk to read is, and that chunk. `first_from` gives
    /// the first suitable chunk at or after a number.
    pub(super) fn next(&mut self, first_from: impl Fn(u32) -> Option<u32>) -> Option<(u32, u32)> {
        let mut found = first_from(self.next);
        if found.is_some_and(|chunk| self.passed_earlier.contains(&chunk)) {
            found = first_from(self.passed_earlier.end);
        }
        self.next = found.unwrap_or(u32::MAX);
        found.map(|chunk| (chunk - self.passed.end, chunk))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn every_tenth(from: u32) -> Option<u32> {
        from.checked_next_multiple_of(10).filter(|&chunk| chunk < 10_000)
    }

    #[test]
    fn counts_that_arrive_late_do_not_turn_it_back() {
        let mut position = Position::at(100);
        [130, 110].into_iter().for_each(|chunk| position.note_count(chunk));
        assert_eq!(position.next(every_tenth), Some((9, 140)));
    }

    #[test]
    fn a_scan_that_wraps_around_is_followed_up_to_its_start() {
        let mut position = Position::at(30);
        position.note_count(9990);
        assert_eq!(position.next(every_tenth), None);
        position.note_count(10);
        assert_eq!(position.next(every_tenth), Some((9, 20)));
        position.note_count(20);
        assert_eq!(position.next(every_tenth), None);
    }

    #[test]
    fn a_scan_of_a_short_list_is_followed_after_it_wraps_around() {
        let mut position = Position::at(500);
        [620, 10].into_iter().for_each(|chunk| position.note_count(chunk));
        assert_eq!(position.next(every_tenth), Some((9, 20)));
    }

    #[test]
    fn counts_may_overtake_each_other_where_the_scan_wraps_around() {
        let mut position = Position::at(5000);
        [9990, 10, 9980, 0, 9970, 20].into_iter().for_each(|chunk| position.note_count(chunk));
        assert_eq!(position.next(every_tenth), Some((9, 30)));
        position.note_count(4990);
        assert_eq!(position.next(every_tenth), None);
    }
}
