//! The forward-backward algorithm for sixteen target haplotypes at once, one in each SIMD lane.
//!
//! The instruction set is chosen at run time. There are no fused multiply-adds and no sums across
//! lanes, so every CPU gives the same bits. A site that imputes again on other machines therefore
//! reproduces the store that its freeze names.

use std::array::from_fn;
use std::ops::{Add, Mul};

use super::prepared::{MISMATCH_PROBABILITY, PreparedBlock, Transition, TypedMarkers};

/// The number of target haplotypes that are processed together.
pub(crate) const LANES: usize = 16;

/// The floor on a state's likelihood in a block, relative to the best state's. It keeps `f32` from
/// underflowing.
const MIN_RELATIVE_LIKELIHOOD: f32 = 1e-20;
/// How often likelihoods are rescaled. It is derived: 64 mismatches give 1e-192, which an `f64`
/// still holds.
const MARKERS_PER_RESCALE: usize = 64;

/// One value for each of the target haplotypes that are processed together.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct Lanes(pub [f32; LANES]);

impl Lanes {
    #[inline(always)]
    fn all(value: f32) -> Self {
        Self([value; LANES])
    }

    #[inline(always)]
    fn zip(mut self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        for lane in 0..LANES {
            self.0[lane] = combine(self.0[lane], other.0[lane]);
        }
        self
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        self.zip(other, |a, b| if a > b { a } else { b })
    }

    #[inline(always)]
    fn reciprocal(self) -> Self {
        Self::all(1.0).zip(self, |a, b| a / b)
    }
}

impl Add for Lanes {
    type Output = Self;
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        self.zip(other, |a, b| a + b)
    }
}

impl Mul for Lanes {
    type Output = Self;
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.zip(other, |a, b| a * b)
    }
}

impl Mul<f32> for Lanes {
    type Output = Self;
    #[inline(always)]
    fn mul(self, factor: f32) -> Self {
        self * Self::all(factor)
    }
}

/// The alleles at one typed marker, with a bit for each lane. A lane with neither bit set has a
/// missing call.
#[derive(Clone, Copy, Default)]
pub(crate) struct ObservedAlleles {
    pub reference: u16,
    pub alternate: u16,
}

impl ObservedAlleles {
    /// Selects a value for each lane according to its call.
    #[inline(always)]
    pub(crate) fn choose(self, reference: f32, alternate: f32, uncalled: Lanes) -> Lanes {
        Lanes(from_fn(|lane| match (self.reference >> lane & 1, self.alternate >> lane & 1) {
            (1, _) => reference,
            (_, 1) => alternate,
            _ => uncalled.0[lane],
        }))
    }
}

/// Receives the probability of ALT at each variant to impute, in order. It is inlined into the
/// kernel.
pub(crate) trait DosageSink {
    fn take(&mut self, alt: Lanes);
}

/// One thread's reusable buffers for the forward-backward algorithm.
#[derive(Default)]
pub(crate) struct HmmWorkspace {
    /// For each node of the block being left, the probability mass that arrives from below.
    mass: Vec<Lanes>,
    /// For each node of the block being entered, the probability per haplotype that arrives from
    /// above.
    message: Vec<Lanes>,
    likelihood: Vec<[f64; LANES]>,
    /// A stack of the backward messages of the blocks that have variants to impute.
    backward: Vec<Lanes>,
}

impl HmmWorkspace {
    /// Imputes sixteen haplotypes. `observed` holds the typed markers of all the blocks, in order.
    pub(crate) fn run(
        &mut self,
        blocks: &[PreparedBlock],
        haplotypes: u32,
        observed: &[ObservedAlleles],
        sink: &mut impl DosageSink,
    ) {
        self.run_on(pulp::Arch::new(), blocks, haplotypes, observed, sink);
    }

    pub(crate) fn run_on(
        &mut self,
        arch: pulp::Arch,
        blocks: &[PreparedBlock],
        haplotypes: u32,
        observed: &[ObservedAlleles],
        sink: &mut impl DosageSink,
    ) {
        let nodes = blocks.iter().map(|block| 2 * block.sizes.len()).max().unwrap_or(0);
        self.mass.resize(nodes, Lanes::default());
        self.message.resize(nodes, Lanes::default());
        self.likelihood.resize(nodes, [0.0; LANES]);
        arch.dispatch(ForwardBackward {
            workspace: self,
            blocks,
            uniform: 1.0 / haplotypes as f32,
            observed,
            sink,
        });
    }

    /// Sets each state's mass to its message times its size and its emission probability, and
    /// returns the total mass.
    #[inline(always)]
    fn apply_emissions(&mut self, block: &PreparedBlock, observed: &[ObservedAlleles]) -> Lanes {
        let likelihood = &mut self.likelihood[..block.typed.ends.len()];
        marker_likelihoods(&block.typed, observed, likelihood);
        let (mut total, mut start) = (Lanes::default(), 0);
        for (&end, likelihood) in block.typed.ends.iter().zip(&*likelihood) {
            let likelihood = Lanes(from_fn(|lane| likelihood[lane] as f32))
                .max(Lanes::all(MIN_RELATIVE_LIKELIHOOD));
            let run = start..end as usize;
            let states = self.message[run.clone()].iter().zip(&block.sizes[run.clone()]);
            for (mass, (&message, &size)) in self.mass[run].iter_mut().zip(states) {
                *mass = message * size * likelihood;
                total = total + *mass;
            }
            start = end as usize;
        }
        total
    }

    /// Computes the next block's message, by passing the mass up one tree, across the edges and
    /// down the other tree.
    ///
    /// `FROM` indexes the side that is being left: 0 in the forward pass, and 1 in the backward
    /// pass.
    #[inline(always)]
    fn apply_transition<const FROM: usize>(
        &mut self,
        sides: [&PreparedBlock; 2],
        transition: &Transition,
        total: Lanes,
        uniform: f32,
    ) {
        let (from, to) = (sides[FROM], sides[1 - FROM]);
        let (up, down) = (&transition.passing[FROM], &transition.passing[1 - FROM]);
        let (mass, message) = (&mut self.mass[..up.len()], &mut self.message[..down.len()]);
        for (inner, &[left, right]) in (from.sizes.len()..).zip(&from.joins) {
            let (left, right) = (left as usize, right as usize);
            mass[inner] = mass[left] * up[left] + mass[right] * up[right];
        }
        message.fill(Lanes::default());
        for &(ends, weight) in &transition.edges {
            let target = &mut message[ends[1 - FROM] as usize];
            *target = *target + mass[ends[FROM] as usize] * weight;
        }
        for (inner, &children) in (to.sizes.len()..down.len()).zip(&to.joins).rev() {
            let parent = message[inner];
            for child in children {
                message[child as usize] = message[child as usize] + parent * down[child as usize];
            }
        }
        let (stay, recombination) = (
            total.reciprocal() * (1.0 - transition.recombination),
            Lanes::all(transition.recombination * uniform),
        );
        for state in &mut message[..to.sizes.len()] {
            *state = *state * stay + recombination;
        }
    }

    /// Multiplies the forward mass by the backward message to get the posterior, and gives `sink`
    /// the block's dosages.
    #[inline(always)]
    fn emit_dosages(&mut self, block: &PreparedBlock, sink: &mut impl DosageSink) {
        let below = self.backward.len() - block.sizes.len();
        let mut sum = Lanes::default();
        for ((running, &mass), &backward) in
            self.message.iter_mut().zip(&self.mass).zip(&self.backward[below..])
        {
            sum = sum + mass * backward;
            *running = sum;
        }
        self.backward.truncate(below);
        let scale = sum.reciprocal();
        for weights in &block.dosage_weights {
            let mut alt = Lanes::default();
            for &(state, weight) in weights {
                alt = alt + self.message[state as usize] * weight;
            }
            sink.take(alt * scale);
        }
    }
}

/// Computes the likelihood of the typed markers for each run of states, relative to the best run.
///
/// It works in `f64` with no floor, because a run that mismatches the first markers may still be
/// the best overall.
#[inline(always)]
fn marker_likelihoods(
    typed: &TypedMarkers,
    observed: &[ObservedAlleles],
    likelihoods: &mut [[f64; LANES]],
) {
    likelihoods.fill([1.0; LANES]);
    for (marker, (observed, alt)) in
        observed.iter().zip(typed.alt.chunks(likelihoods.len())).enumerate()
    {
        let if_ref =
            observed.choose(1.0 - MISMATCH_PROBABILITY, MISMATCH_PROBABILITY, Lanes::all(1.0));
        let if_alt =
            observed.choose(MISMATCH_PROBABILITY, 1.0 - MISMATCH_PROBABILITY, Lanes::all(1.0));
        let mut best = [0.0; LANES];
        for (likelihood, &alt) in likelihoods.iter_mut().zip(alt) {
            let chance = if_ref * (1.0 - alt) + if_alt * alt;
            for lane in 0..LANES {
                likelihood[lane] *= f64::from(chance.0[lane]);
                best[lane] =
                    if likelihood[lane] > best[lane] { likelihood[lane] } else { best[lane] };
            }
        }
        if (marker + 1) % MARKERS_PER_RESCALE == 0 || marker + 1 == typed.markers {
            let scale: [f64; LANES] = from_fn(|lane| 1.0 / best[lane]);
            for likelihood in &mut *likelihoods {
                *likelihood = from_fn(|lane| likelihood[lane] * scale[lane]);
            }
        }
    }
}

/// The arguments of one backward and one forward pass, in the form that `pulp` compiles for each
/// instruction set.
struct ForwardBackward<'a, S> {
    workspace: &'a mut HmmWorkspace,
    blocks: &'a [PreparedBlock],
    uniform: f32,
    observed: &'a [ObservedAlleles],
    sink: &'a mut S,
}

impl<S: DosageSink> pulp::WithSimd for ForwardBackward<'_, S> {
    type Output = ();

    #[inline(always)]
    fn with_simd<V: pulp::Simd>(self, _: V) {
        let Self { workspace, blocks, uniform, observed, sink } = self;
        let wanted = |block: &PreparedBlock| !block.dosage_weights.is_empty();
        let (Some(first), Some(last)) =
            (blocks.iter().position(wanted), blocks.iter().rposition(wanted))
        else {
            return;
        };

        let mut rest = observed;
        workspace.message.fill(Lanes::all(uniform));
        for (index, block) in blocks.iter().enumerate().skip(first).rev() {
            if wanted(block) {
                workspace.backward.extend_from_slice(&workspace.message[..block.sizes.len()]);
            }
            let Some(transition) = block.entry.as_ref().filter(|_| index > first) else { break };
            let (before, own) = rest.split_at(rest.len() - block.typed.markers);
            let total = workspace.apply_emissions(block, own);
            workspace.apply_transition::<1>(
                [&blocks[index - 1], block],
                transition,
                total,
                uniform,
            );
            rest = before;
        }

        let (mut rest, mut total) = (observed, Lanes::default());
        workspace.message.fill(Lanes::all(uniform));
        for (index, block) in blocks[..=last].iter().enumerate() {
            if let Some(transition) = &block.entry {
                workspace.apply_transition::<0>(
                    [&blocks[index - 1], block],
                    transition,
                    total,
                    uniform,
                );
            }
            let (own, after) = rest.split_at(block.typed.markers);
            total = workspace.apply_emissions(block, own);
            if wanted(block) {
                workspace.emit_dosages(block, sink);
            }
            rest = after;
        }
    }
}
