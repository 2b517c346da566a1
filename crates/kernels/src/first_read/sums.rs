//! Keeps a group's running sums: the product of the planes with all its scans' columns, and the planes'
//! sums of squares, from which the rounding errors' variances follow.

use super::columns::{BLOCK, RUN};
use super::compact::CompactProduct;
use super::cutter::PlaneCutter;
use super::planes::{Plane, ROUNDED_PLANES, SAMPLED_REGISTERS};
use super::product::{Planes, Product};
use super::recipe::TERMS;
use super::scan::{Layout, ScanColumns};
use super::sweeps;
use crate::simd::register::{Aligned, Register};

/// The number of powers of h whose squares are summed. The last stands in for the higher ones.
pub(super) const ENERGIES: usize = 3;

/// The running sums of a group's scans and records.
pub(super) struct GroupSums<'a> {
    scans: &'a [&'a ScanColumns],
    lanes: usize,
    blocks: usize,
    product: Product<'a>,
    /// The sampled planes of each register of variants, and their product.
    sampled_planes: Aligned,
    sampled: Product<'a>,
    compact: CompactProduct<'a>,
    /// One scan's sums from that, by column and variant.
    of_compact: Aligned,
    /// The first column of each scan's terms that are not compact, in their product.
    first_columns: Vec<[usize; TERMS]>,
    /// The product of the fractions with each scan's residuals. Those come first in `product` too.
    fractions: Product<'a>,
    /// The sums of h², h⁴ and h⁶ in float32, by register of variants, power and block.
    energies: Aligned,
    /// The memory of [`ScanSums::noises`].
    noises: Aligned,
}

/// What the read found for one scan, in units of the records' codes.
pub(super) struct ScanSums<'a> {
    /// The number of entries for each column or term below, one for each record and some padding.
    pub lanes: usize,
    /// For each term, the plane's product with each of its columns.
    pub products: [&'a [f64]; TERMS],
    /// What the fractions add to each digit of the score.
    pub fractions: &'a [f64],
    /// For each term, the sum over the blocks of the columns' squared step times the plane's energy.
    pub noises: &'a [f64],
}

impl<'a> GroupSums<'a> {
    /// Returns zeros for this many records.
    pub(super) fn new<V: Register>(
        scans: &'a [&'a ScanColumns],
        records: usize,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let lanes = records.next_multiple_of(V::LANES);
        let [mut product, mut sampled, mut fractions] = [lanes; 3].map(Product::new);
        let mut first_columns = vec![[0; TERMS]; scans.len()];
        for plane in Plane::ALL {
            let all = (0..scans.len())
                .flat_map(|scan| (0..scans[scan].terms.len()).map(move |term| (scan, term)));
            let terms = Vec::from_iter(all.filter(|&(scan, term)| {
                let term = &scans[scan].terms[term];
                term.term.plane == plane && term.layout != Layout::Compact
            }));
            let columns = || {
                terms.iter().map(|&(scan, term)| {
                    (
                        &scans[scan].columns[usize::from(plane.is_sampled())],
                        scans[scan].terms[term].columns.clone(),
                    )
                })
            };
            let product = if plane.is_sampled() { &mut sampled } else { &mut product };
            for (&(scan, term), first) in terms.iter().zip(product.push(plane.slot(), columns())) {
                first_columns[scan][term] = first;
            }
            if plane == Plane::Codes {
                fractions.push(Plane::Fractions.slot(), columns());
            }
        }
        let [product, sampled, fractions] = [product, sampled, fractions].map(|it| it.start(spare));
        let mut sampled_planes = spare.pop().unwrap_or_default();
        sampled_planes.grow::<u32>(lanes * SAMPLED_REGISTERS);
        let (blocks, mut energies) =
            (scans[0].ancestry.samples.div_ceil(BLOCK), spare.pop().unwrap_or_default());
        energies.grow::<f32>(lanes * ENERGIES * blocks);
        let sweeps = sweeps::<V>(records, scans.len()).map(|sweep| sweep.0);
        let compact = CompactProduct::new::<V>(
            scans.iter().map(|it| &it.compact),
            lanes / V::LANES,
            sweeps,
            spare,
        );
        let noises = Aligned::zeros::<f64>(TERMS * lanes);
        Self {
            scans,
            lanes,
            blocks,
            product,
            sampled_planes,
            sampled,
            compact,
            of_compact: Aligned::default(),
            first_columns,
            fractions,
            energies,
            noises,
        }
    }

    /// Gives the memory back.
    pub(super) fn finish(self, spare: &mut Vec<Aligned>) {
        self.compact.finish(spare);
        spare.push(self.energies);
        spare.push(self.sampled_planes);
        self.fractions.finish(spare);
        self.sampled.finish(spare);
        self.product.finish(spare);
    }

    /// Returns the buffer for one register's sampled planes.
    pub(super) fn sampled_planes<V: Register>(&mut self, register: usize) -> &mut [V] {
        &mut self.sampled_planes.view_mut()[register * SAMPLED_REGISTERS..][..SAMPLED_REGISTERS]
    }

    /// Adds one block, whose planes `cutters` have just cut.
    pub(super) fn add<V: Register>(
        &mut self,
        planes: &Planes<V>,
        cutters: &[PlaneCutter<V>],
        has_fractions: bool,
    ) {
        self.product.add(planes);
        self.compact.add(planes);
        if (planes.block + 1).is_multiple_of(RUN) || planes.block + 1 == self.blocks {
            // What lies beyond the last sample is arbitrary, and meets columns of zeros.
            let (stride, registers) = (SAMPLED_REGISTERS, planes.registers.clone());
            let buffers = &self.sampled_planes.view::<V>()[registers.start * stride..];
            self.sampled.add(&Planes { buffers, stride, block: planes.block / RUN, registers });
        }
        if has_fractions {
            self.fractions.add(planes);
        }
        for (register, cutter) in planes.registers.clone().zip(cutters) {
            for (power, &energy) in cutter.energies.iter().enumerate() {
                self.energies.view_mut()
                    [(register * ENERGIES + power) * self.blocks + planes.block] = energy;
            }
        }
    }

    /// Returns one scan's sums, after the last block.
    pub(super) fn of<V: Register>(&mut self, scan: usize) -> ScanSums<'_> {
        let registers = self.lanes / V::LANES;
        let noises = self.noises.view_mut::<V>().as_chunks_mut::<2>().0.chunks_exact_mut(registers);
        for (term, noises) in self.scans[scan].terms.iter().zip(noises) {
            let Plane::Rounded(plane) = term.term.plane else { continue };
            let power = ROUNDED_PLANES[plane].power.min(ENERGIES) - 1;
            for (register, noise) in noises.iter_mut().enumerate() {
                let energies = &self.energies.view()[(register * ENERGIES + power) * self.blocks..];
                *noise = weighted_sum::<V>(energies, &term.squared_steps);
            }
        }
        self.compact.write::<V>(scan, &mut self.of_compact);
        let products = std::array::from_fn(|number| {
            let Some(term) = self.scans[scan].terms.get(number) else { return &[][..] };
            match term.layout {
                Layout::Plain => self.product.sums(self.first_columns[scan][number]),
                Layout::Sampled => self.sampled.sums(self.first_columns[scan][number]),
                Layout::Compact => &self.of_compact.view()[term.columns.start * self.lanes..],
            }
        });
        ScanSums {
            lanes: self.lanes,
            products,
            fractions: self.fractions.sums(self.first_columns[scan][0]),
            noises: self.noises.view(),
        }
    }
}

/// Returns Σ energy × weight for each lane, in float64.
fn weighted_sum<V: Register>(energies: &[V], weights: &[f64]) -> [V; 2] {
    V::enabled(
        #[inline(always)]
        || {
            // Alternate blocks have sums of their own, which hides half of their latency.
            let mut sums = [[V::zeroed(); 2]; 2];
            for (energy, &weight) in energies.iter().zip(weights) {
                let ([low, high], weight) = (energy.f32_to_f64(), V::splat_f64(weight));
                sums =
                    [sums[1], [low.fma_f64(weight, sums[0][0]), high.fma_f64(weight, sums[0][1])]];
            }
            let one = V::splat_f64(1.0);
            [sums[0][0].fma_f64(one, sums[1][0]), sums[0][1].fma_f64(one, sums[1][1])]
        },
    )
}
