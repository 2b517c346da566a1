//! The axis of -log10 p.

/// Beyond this, one strong locus would flatten all the others.
const LINEAR_LIMIT: f64 = 40.0;
/// A compressed axis is linear up to this value, at this share of its height.
const KNEE: f64 = 20.0;
const KNEE_HEIGHT: f64 = 0.6;

#[derive(Clone, Copy)]
pub struct Scale {
    pub top: f64,
}

impl Scale {
    /// The shortest axis that holds `largest` and ends on a tick.
    pub fn reaching(largest: f64) -> Self {
        let largest = largest.max(1.0);
        let top = match step(largest) {
            step if largest <= LINEAR_LIMIT => (largest / step).ceil() * step,
            _ => round_numbers().find(|&round| round >= largest).unwrap_or(1e9),
        };
        Self { top }
    }

    /// Where a compressed axis turns logarithmic.
    pub fn knee(self) -> Option<f64> {
        (self.top > LINEAR_LIMIT).then_some(KNEE)
    }

    /// From 0 at the foot to 1 at the top.
    pub fn height(self, value: f64) -> f64 {
        let value = value.clamp(0.0, self.top);
        match self.knee() {
            None => value / self.top,
            Some(knee) if value <= knee => KNEE_HEIGHT * value / knee,
            Some(knee) => KNEE_HEIGHT + (1.0 - KNEE_HEIGHT) * (value / knee).log(self.top / knee),
        }
    }

    pub fn ticks(self) -> Vec<f64> {
        let linear = self.knee().unwrap_or(self.top);
        let step = step(linear);
        let mut ticks: Vec<f64> =
            (0..=(linear / step) as u32).map(|n| f64::from(n) * step).collect();
        for tick in round_numbers().filter(|&tick| tick > linear && tick <= self.top) {
            let is_apart = |other: f64| (self.height(tick) - self.height(other)).abs() > 0.08;
            if tick == self.top || (is_apart(ticks[ticks.len() - 1]) && is_apart(self.top)) {
                ticks.push(tick);
            }
        }
        ticks
    }
}

fn step(linear: f64) -> f64 {
    [1.0, 2.0].into_iter().find(|step| linear / step <= 8.0).unwrap_or(5.0)
}

fn round_numbers() -> impl Iterator<Item = f64> {
    (1..9).flat_map(|power| [1.0, 2.0, 3.0, 5.0].map(|lead| lead * 10f64.powi(power)))
}
