//! Groups tasks so that as many as possible share their variants' lanes.
//!
//! Grouping changes only the cost. A variant's sums for a scan are the same in any group.

use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};
use cofit_genotypes::Chunk;
use cofit_regression::linalg::lanes::LANES;

use super::records::DenseRecord;
use crate::simd::register::MAX_REGISTER_LANES;

/// The most variants in a group. Their decoded spans and planes then still fit in an L2 cache.
const MAX_GROUP_VARIANTS: usize = CHUNK_VARIANTS as usize;
/// The most scans in a group. With more, the planes cost less than it does to move the sums to and from
/// memory.
const MAX_GROUP_SCANS: usize = 64;

/// What one task asks about.
pub(super) struct Request<'a> {
    pub chunk: &'a Chunk,
    /// The key of the planes.
    pub key: Digest,
    /// The address of the columns that the task multiplies by, which tells the scans apart.
    pub scan: usize,
    /// The variants, each with its row in the reply.
    pub variants: Vec<(usize, VariantIndex)>,
}

/// A row of a reply.
#[derive(Clone, Copy)]
pub(super) struct Row {
    /// The number of the request.
    pub request: usize,
    pub row: usize,
}

/// Some dense records, and scans with the same planes that read them.
pub(super) struct Group<'a> {
    pub records: Vec<DenseRecord<'a>>,
    /// For each scan, the rows that it wants and their records' numbers. None is empty.
    pub readers: Vec<Vec<(Row, usize)>>,
}

/// Sorts one task's rows into blocks of [`LANES`] consecutive records. It keeps its memory.
#[derive(Default)]
pub(super) struct RowBlocks(Vec<(usize, [Option<usize>; LANES])>);

impl RowBlocks {
    /// Takes a number for each row, with that of its record among so many `records`. Yields the number of each
    /// block's first record, and its rows.
    pub(super) fn of(
        &mut self,
        records: usize,
        rows: impl Iterator<Item = (usize, usize)>,
    ) -> impl Iterator<Item = (usize, [Option<usize>; LANES])> {
        let blocks = &mut self.0;
        blocks.clear();
        blocks.extend((0..records).step_by(LANES).map(|first| (first, [None; LANES])));
        for (row, lane) in rows {
            // A task that names a record twice has a block of its own for the second row.
            let is_taken = blocks[lane / LANES].1[lane % LANES].is_some();
            let block = if is_taken { blocks.len() } else { lane / LANES };
            blocks.extend(is_taken.then_some((lane / LANES * LANES, [None; LANES])));
            blocks[block].1[lane % LANES] = Some(row);
        }
        blocks.iter().copied().filter(|it| it.1 != [None; LANES])
    }
}

/// A record that is not dense, and the rows that ask about it.
pub(super) struct SparseRecord<'a> {
    pub chunk: &'a Chunk,
    pub variant: VariantIndex,
    pub rows: Vec<Row>,
}

/// Groups the requests' dense records that the caller `can_read`, and lists the others.
pub(super) fn group<'a>(
    requests: &[Request<'a>],
    can_read: fn(&DenseRecord) -> bool,
) -> (Vec<Group<'a>>, Vec<SparseRecord<'a>>) {
    let mut alike: Vec<Vec<usize>> = Vec::new();
    for (number, request) in requests.iter().enumerate() {
        let shares = |others: &&mut Vec<usize>| {
            let other = &requests[others[0]];
            std::ptr::eq(other.chunk, request.chunk) && other.key == request.key
        };
        match alike.iter_mut().find(shares) {
            Some(others) => others.push(number),
            None => alike.push(vec![number]),
        }
    }
    let (mut groups, mut sparse) = (Vec::<Group>::new(), Vec::new());
    for numbers in &alike {
        for numbers in
            numbers.chunks(numbers.len().div_ceil(numbers.len().div_ceil(MAX_GROUP_SCANS)))
        {
            let new = Group::of_one_chunk(requests, numbers, can_read, &mut sparse);
            let scans = |group: &Group| {
                Vec::from_iter(group.readers.iter().map(|rows| requests[rows[0].0.request].scan))
            };
            match groups.iter_mut().find(|old| scans(old) == scans(&new)) {
                Some(old) => old.append(new),
                None if new.records.is_empty() => {}
                None => groups.push(new),
            }
        }
    }
    (groups.iter().flat_map(Group::split).collect(), sparse)
}

impl<'a> Group<'a> {
    fn of_one_chunk(
        requests: &[Request<'a>],
        numbers: &[usize],
        can_read: fn(&DenseRecord) -> bool,
        sparse: &mut Vec<SparseRecord<'a>>,
    ) -> Self {
        #[derive(Clone, Copy)]
        enum Place {
            Dense(usize),
            Sparse(usize),
        }
        let (chunk, mut places) = (requests[numbers[0]].chunk, [None; CHUNK_VARIANTS as usize]);
        let mut group = Self { records: Vec::new(), readers: Vec::new() };
        for &request in numbers {
            let mut rows = Vec::with_capacity(requests[request].variants.len());
            for &(row, variant) in &requests[request].variants {
                let mut place_it = || {
                    if let Some(record) = DenseRecord::of(chunk, variant).filter(can_read) {
                        group.records.push(record);
                        return Place::Dense(group.records.len() - 1);
                    }
                    let rows = Vec::with_capacity(numbers.len());
                    sparse.push(SparseRecord { chunk, variant, rows });
                    Place::Sparse(sparse.len() - 1)
                };
                // A variant that the chunk lacks is listed as sparse, and then fails to decode.
                let place = match chunk.holds(variant) {
                    true => {
                        *places[(variant % CHUNK_VARIANTS) as usize].get_or_insert_with(place_it)
                    }
                    false => place_it(),
                };
                match place {
                    Place::Dense(lane) => rows.push((Row { request, row }, lane)),
                    Place::Sparse(number) => sparse[number].rows.push(Row { request, row }),
                }
            }
            group.readers.extend(Some(rows).filter(|rows| !rows.is_empty()));
        }
        group
    }

    /// Adds the records of a group with the same scans.
    fn append(&mut self, other: Self) {
        for (rows, more) in self.readers.iter_mut().zip(other.readers) {
            rows.extend(more.into_iter().map(|(row, lane)| (row, self.records.len() + lane)));
        }
        self.records.extend(other.records);
    }

    /// Splits the group into parts of nearly equal size, of which all but the last fill whole registers.
    ///
    /// The records that lack calls come first, and the rarest are next to each other. Few registers then need any
    /// work for missing calls, or a long search for carriers.
    fn split(&self) -> Vec<Self> {
        let mut order = Vec::from_iter(0..self.records.len());
        order.sort_by_key(|&lane| (!self.records[lane].has_missing, self.records[lane].carriers));
        let (mut rest, mut parts) = (&order[..], Vec::new());
        for left in (1..=order.len().div_ceil(MAX_GROUP_VARIANTS)).rev() {
            let size = rest.len().div_ceil(left).next_multiple_of(MAX_REGISTER_LANES);
            let part;
            (part, rest) = rest.split_at(size.min(rest.len()));
            parts.push(self.among(part));
        }
        parts
    }

    /// Returns the group of only those records that are `chosen` by their numbers.
    pub(super) fn among(&self, chosen: &[usize]) -> Self {
        let mut places = vec![None; self.records.len()];
        chosen.iter().enumerate().for_each(|(place, &lane)| places[lane] = Some(place));
        let place = |&(row, lane): &(Row, usize)| Some((row, places[lane]?));
        let readers = self.readers.iter().map(|rows| {
            let mut kept = Vec::with_capacity(rows.len());
            kept.extend(rows.iter().filter_map(place));
            kept
        });
        Self {
            records: chosen.iter().map(|&lane| self.records[lane].clone()).collect(),
            readers: readers.filter(|rows| !rows.is_empty()).collect(),
        }
    }
}
