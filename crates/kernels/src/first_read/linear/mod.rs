//! The first read of linear scans, which multiplies their columns by the dosages' own codes.
//!
//! A linear model's likelihood is exactly quadratic, so it needs no point to expand around, and no powers of
//! a residual. The planes here are exact integers. Only the columns are rounded, to several digits, so the
//! sums serve even a row that asks for float64.

mod columns;
mod row;

pub(crate) use self::columns::LinearColumns;
use self::columns::SQUARED_FACTORS;
use self::row::RowSums;
use super::columns::{BLOCK, Precision};
use super::group::{Group, Row};
use super::product::{MAX_SHORT_WORD, PlaneSlot, Planes, Product};
use super::records::{DenseRecord, SPAN};
use super::survey::{CENTRED, Thresholds, UNCALLED, slot};
use super::task::{FirstReadTask, FirstReply};
use super::{Buffers, sweeps};
use crate::simd::register::Register;

/// The largest denominator of a record that is read here. A larger one would cost every digit a bit.
const MAX_DENOMINATOR: u16 = MAX_SHORT_WORD;
/// The upper word of a centred code's square, and the lower word less [`LOW_WORD_OFFSET`].
const SQUARES: [PlaneSlot; 2] = [slot(2, Precision::Word), slot(3, Precision::Word)];
const LOW_WORD_OFFSET: u32 = 1 << 15;
/// The number of registers that hold all planes of one register of variants.
const PLANE_REGISTERS: usize = slot(4, Precision::Word).offset;

/// Returns whether the record's codes are its dosages exactly, and are small enough.
pub(super) fn can_read(record: &DenseRecord) -> bool {
    !record.has_fractions() && record.denominator <= MAX_DENOMINATOR
}

/// Reads a group's records and fills in its rows. Returns `None` if a record does not decode.
pub(super) fn read<V: Register>(
    tasks: &[FirstReadTask<LinearColumns>],
    group: &Group,
    replies: &mut [FirstReply],
    Buffers { span, planes: buffer, spare, .. }: &mut Buffers,
) -> Option<()> {
    let scans = Vec::from_iter(group.readers.iter().map(|rows| tasks[rows[0].0.request].scan));
    let mut records = group.records.clone();
    let registers = Vec::from_iter(records.chunks(V::LANES).map(Thresholds::<V>::new));
    let lanes = registers.len() * V::LANES;
    let [mut called, mut uncalled] = [(); 2].map(|()| Product::new(lanes));
    let all = || scans.iter().map(|scan| (&scan.columns, 0..scan.columns.count()));
    let firsts = called.push(PlaneSlot { has_short_words: true, ..CENTRED }, all());
    uncalled.push(UNCALLED, all());
    let squares = SQUARES.map(|plane| {
        let column = || SQUARED_FACTORS..SQUARED_FACTORS + 1;
        called.push(plane, scans.iter().map(|scan| (&scan.columns, column())))
    });
    let (mut called, mut uncalled) = (called.start(spare), uncalled.start(spare));
    buffer.grow::<V>(registers.len() * PLANE_REGISTERS);

    let samples = tasks[0].chunk.sample_count() as usize;
    for start in (0..samples).step_by(SPAN) {
        let end = samples.min(start + SPAN);
        for (sweep, lanes) in sweeps::<V>(records.len(), scans.len()) {
            let records = &mut records[lanes];
            span.decode::<V>(records, end - start)?;
            for block in start / BLOCK..end.div_ceil(BLOCK) {
                let buffers = buffer.view_mut().chunks_exact_mut(PLANE_REGISTERS);
                for (register, (thresholds, buffer)) in
                    registers[sweep.clone()].iter().zip(buffers).enumerate()
                {
                    thresholds.cut((span, register, block), [false; 2], buffer);
                    cut_squares(buffer);
                }
                let (buffers, registers) = (buffer.view(), sweep.clone());
                let planes = Planes::<V> { buffers, stride: PLANE_REGISTERS, block, registers };
                called.add(&planes);
                uncalled.add(&planes.with_missing(records));
            }
        }
    }

    for (reader, rows) in group.readers.iter().enumerate() {
        for &(Row { request, row }, lane) in rows {
            let [high, low] = squares.each_ref().map(|firsts| called.sums(firsts[reader])[lane]);
            let scan = scans[reader];
            let low = low + f64::from(LOW_WORD_OFFSET) * scan.factor_totals[SQUARED_FACTORS];
            let sums = RowSums {
                called: &called.sums(firsts[reader])[lane..],
                uncalled: &uncalled.sums(firsts[reader])[lane..],
                stride: lanes,
                squares: ((high as i64) << 16) + low as i64,
            };
            let (mean, reply) = (tasks[request].points[row].mean, &mut replies[request].expansions);
            sums.expand(scan, &records[lane], mean, reply.row_mut(row));
            scan.centring.apply(mean, reply.row_mut(row));
            replies[request].calls[row] = sums.calls(scan, &records[lane]);
        }
    }
    uncalled.finish(spare);
    called.finish(spare);
    Some(())
}

/// Writes [`SQUARES`] from [`CENTRED`].
fn cut_squares<V: Register>(buffer: &mut [V]) {
    V::enabled(
        #[inline(always)]
        || {
            let buffer = &mut buffer[..PLANE_REGISTERS];
            let offset = V::splat(LOW_WORD_OFFSET << 16 | LOW_WORD_OFFSET);
            for step in 0..BLOCK / 2 {
                let code = buffer[CENTRED.offset + step];
                buffer[SQUARES[0].offset + step] = code.mul_high_i16(code);
                buffer[SQUARES[1].offset + step] = code.mul_low_i16(code).sub_i16(offset);
            }
        },
    );
}
