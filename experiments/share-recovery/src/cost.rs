use std::time::{Duration, Instant};

use serde::Serialize;

/// Over all sites together.
#[derive(Default)]
pub struct Cost {
    pub round_trips: usize,
    pub bytes_up: usize,
    pub site_time: Duration,
    pub coordinator_time: Duration,
    /// Windows whose uploads were thrown away.
    pub repeats: usize,
    /// Windows that ended on fewer sites than they began with.
    pub reduced: usize,
}

impl Cost {
    pub fn at_sites<T>(&mut self, work: impl FnOnce() -> T) -> T {
        timed(&mut self.site_time, work)
    }

    pub fn at_coordinator<T>(&mut self, work: impl FnOnce() -> T) -> T {
        timed(&mut self.coordinator_time, work)
    }
}

fn timed<T>(account: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *account += start.elapsed();
    result
}

pub fn wire_bytes(message: &impl Serialize) -> usize {
    postcard::to_stdvec(message).expect("it serialises").len()
}
