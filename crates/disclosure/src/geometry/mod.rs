//! The linear algebra of admission: what can a combination of columns single out?
//!
//! Anything computed from totals alone uses [`Matrix`], which adds in a fixed order, so
//! that every site gets the same bits. The vector code in `kernels` sees only a site's own people.

mod blur;
mod cell;
mod elimination;
mod kernels;
mod matrix;
mod sketch;
mod span;

pub(crate) use blur::{blur, noise};
pub(crate) use cell::{Cell, Moments, Source};
pub(crate) use elimination::{Order, eliminate, is_positive};
pub(crate) use matrix::Matrix;
pub(crate) use sketch::{Sketch, Sketches};
pub(crate) use span::{Outline, Span};
