//! The fast forward-backward: sixteen target haplotypes at once, one in each SIMD lane.
//!
//! The instruction set is chosen at run time. Nothing is fused or summed across lanes, so every CPU gives the
//! same bits, and a site that imputes again on other machines gets the store that its freeze names.

use std::array::from_fn;
use std::ops::{Add, Mul};

use super::stage::{MISMATCH, Passage, Stage, Typed};

pub const LANES: usize = 16;

/// A state's likelihood in a block is held above this share of the best one's, or the `f32` would underflow.
const LEAST_LIKELIHOOD: f32 = 1e-20;
/// This many mismatches still fit an `f64`.
const MARKERS_PER_RESCALE: usize = 64;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Lanes(pub [f32; LANES]);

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

/// One typed marker, with a bit for each lane. A lane in neither set has no call.
#[derive(Clone, Copy, Default)]
pub struct Observed {
    pub reference: u16,
    pub alternate: u16,
}

impl Observed {
    #[inline(always)]
    pub fn choose(self, reference: f32, alternate: f32, uncalled: Lanes) -> Lanes {
        Lanes(from_fn(|lane| match (self.reference >> lane & 1, self.alternate >> lane & 1) {
            (1, _) => reference,
            (_, 1) => alternate,
            _ => uncalled.0[lane],
        }))
    }
}

/// Takes each wanted variant's chance of ALT, in order. It is inlined into the kernel.
pub trait Sink {
    fn take(&mut self, alt: Lanes);
}

/// One thread's buffers.
#[derive(Default)]
pub struct Workspace {
    /// By node, the probability mass going up the tree being left.
    mass: Vec<Lanes>,
    /// By node, the probability per haplotype coming down the tree being entered.
    message: Vec<Lanes>,
    likelihood: Vec<[f64; LANES]>,
    /// The backward messages of the stages with wanted variants, as a stack.
    backward: Vec<Lanes>,
}

impl Workspace {
    /// `observed` has the typed markers of all the stages, in order.
    pub fn run(
        &mut self,
        stages: &[Stage],
        haplotypes: u32,
        observed: &[Observed],
        sink: &mut impl Sink,
    ) {
        self.run_on(pulp::Arch::new(), stages, haplotypes, observed, sink);
    }

    pub(crate) fn run_on(
        &mut self,
        arch: pulp::Arch,
        stages: &[Stage],
        haplotypes: u32,
        observed: &[Observed],
        sink: &mut impl Sink,
    ) {
        let nodes = stages.iter().map(|stage| 2 * stage.sizes.len()).max().unwrap_or(0);
        self.mass.resize(nodes, Lanes::default());
        self.message.resize(nodes, Lanes::default());
        self.likelihood.resize(nodes, [0.0; LANES]);
        arch.dispatch(Sweeps {
            workspace: self,
            stages,
            uniform: 1.0 / haplotypes as f32,
            observed,
            sink,
        });
    }

    /// Multiplies the message by the likelihood of the typed markers, leaving each state's mass. Returns the total.
    #[inline(always)]
    fn absorb(&mut self, stage: &Stage, observed: &[Observed]) -> Lanes {
        let likelihood = &mut self.likelihood[..stage.typed.ends.len()];
        weigh_markers(&stage.typed, observed, likelihood);
        let (mut total, mut start) = (Lanes::default(), 0);
        for (&end, likelihood) in stage.typed.ends.iter().zip(&*likelihood) {
            let likelihood =
                Lanes(from_fn(|lane| likelihood[lane] as f32)).max(Lanes::all(LEAST_LIKELIHOOD));
            let run = start..end as usize;
            let states = self.message[run.clone()].iter().zip(&stage.sizes[run.clone()]);
            for (mass, (&message, &size)) in self.mass[run].iter_mut().zip(states) {
                *mass = message * size * likelihood;
                total = total + *mass;
            }
            start = end as usize;
        }
        total
    }

    /// Carries the mass up one tree, over the edges, and down the other as its message. `FROM` is the side left.
    #[inline(always)]
    fn cross<const FROM: usize>(
        &mut self,
        sides: [&Stage; 2],
        passage: &Passage,
        total: Lanes,
        uniform: f32,
    ) {
        let (from, to) = (sides[FROM], sides[1 - FROM]);
        let (up, down) = (&passage.passing[FROM], &passage.passing[1 - FROM]);
        let (mass, message) = (&mut self.mass[..up.len()], &mut self.message[..down.len()]);
        for (inner, &[left, right]) in (from.sizes.len()..).zip(&from.joins) {
            let (left, right) = (left as usize, right as usize);
            mass[inner] = mass[left] * up[left] + mass[right] * up[right];
        }
        message.fill(Lanes::default());
        for &(ends, weight) in &passage.edges {
            let target = &mut message[ends[1 - FROM] as usize];
            *target = *target + mass[ends[FROM] as usize] * weight;
        }
        for (inner, &children) in (to.sizes.len()..down.len()).zip(&to.joins).rev() {
            let parent = message[inner];
            for child in children {
                message[child as usize] = message[child as usize] + parent * down[child as usize];
            }
        }
        let (stay, jump) =
            (total.reciprocal() * (1.0 - passage.jump), Lanes::all(passage.jump * uniform));
        for state in &mut message[..to.sizes.len()] {
            *state = *state * stay + jump;
        }
    }

    /// Joins the forward mass with the stage's backward message, and reads off its variants.
    #[inline(always)]
    fn read_out(&mut self, stage: &Stage, sink: &mut impl Sink) {
        let below = self.backward.len() - stage.sizes.len();
        let mut sum = Lanes::default();
        for ((running, &mass), &backward) in
            self.message.iter_mut().zip(&self.mass).zip(&self.backward[below..])
        {
            sum = sum + mass * backward;
            *running = sum;
        }
        self.backward.truncate(below);
        let scale = sum.reciprocal();
        for readout in &stage.readouts {
            let mut alt = Lanes::default();
            for &(state, weight) in readout {
                alt = alt + self.message[state as usize] * weight;
            }
            sink.take(alt * scale);
        }
    }
}

/// Each run's likelihood, as a share of the best. In `f64`, since a run that is far behind may yet catch up.
#[inline(always)]
fn weigh_markers(typed: &Typed, observed: &[Observed], likelihoods: &mut [[f64; LANES]]) {
    likelihoods.fill([1.0; LANES]);
    for (marker, (observed, alt)) in
        observed.iter().zip(typed.alt.chunks(likelihoods.len())).enumerate()
    {
        let if_ref = observed.choose(1.0 - MISMATCH, MISMATCH, Lanes::all(1.0));
        let if_alt = observed.choose(MISMATCH, 1.0 - MISMATCH, Lanes::all(1.0));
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

struct Sweeps<'a, S> {
    workspace: &'a mut Workspace,
    stages: &'a [Stage],
    uniform: f32,
    observed: &'a [Observed],
    sink: &'a mut S,
}

impl<S: Sink> pulp::WithSimd for Sweeps<'_, S> {
    type Output = ();

    #[inline(always)]
    fn with_simd<V: pulp::Simd>(self, _: V) {
        let Self { workspace, stages, uniform, observed, sink } = self;
        let wanted = |stage: &Stage| !stage.readouts.is_empty();
        let (Some(first), Some(last)) =
            (stages.iter().position(wanted), stages.iter().rposition(wanted))
        else {
            return;
        };

        let mut rest = observed;
        workspace.message.fill(Lanes::all(uniform));
        for (index, stage) in stages.iter().enumerate().skip(first).rev() {
            if wanted(stage) {
                workspace.backward.extend_from_slice(&workspace.message[..stage.sizes.len()]);
            }
            let Some(passage) = stage.entry.as_ref().filter(|_| index > first) else { break };
            let (before, own) = rest.split_at(rest.len() - stage.typed.markers);
            let total = workspace.absorb(stage, own);
            workspace.cross::<1>([&stages[index - 1], stage], passage, total, uniform);
            rest = before;
        }

        let (mut rest, mut total) = (observed, Lanes::default());
        workspace.message.fill(Lanes::all(uniform));
        for (index, stage) in stages[..=last].iter().enumerate() {
            if let Some(passage) = &stage.entry {
                workspace.cross::<0>([&stages[index - 1], stage], passage, total, uniform);
            }
            let (own, after) = rest.split_at(stage.typed.markers);
            total = workspace.absorb(stage, own);
            if wanted(stage) {
                workspace.read_out(stage, sink);
            }
            rest = after;
        }
    }
}
