//! The choice of vector instructions, which the decoders and the kernels share.

/// A family of vector instructions, ordered from the narrowest to the widest.
///
/// A level is an upper limit, not a promise about the CPU. The decoders and the kernels need
/// different extensions of each family, so each checks the CPU itself before it uses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SimdLevel {
    /// Plain Rust, which runs on any CPU.
    Portable,
    /// The 256-bit vectors of x86-64.
    Avx2,
    /// The 512-bit vectors of x86-64.
    Avx512,
}

impl SimdLevel {
    /// Returns the widest level that the environment allows.
    ///
    /// `COFIT_SIMD=portable` and `COFIT_SIMD=avx2` lower the limit, so that the narrower code can be
    /// tested and measured on any machine.
    pub fn from_env() -> Self {
        match std::env::var("COFIT_SIMD").as_deref() {
            Ok("portable") => Self::Portable,
            Ok("avx2") => Self::Avx2,
            _ => Self::Avx512,
        }
    }
}
