//! The vertical axis of -log10 p, which becomes logarithmic above a break if the values are large.

/// An axis that reaches higher gets a break, or one strong locus would flatten all the others.
const MAX_LINEAR_AXIS_LOG10P: f64 = 40.0;
/// The value up to which a broken axis is linear.
const BREAK_LOG10P: f64 = 20.0;
/// The share of a broken axis's height that is linear.
const BREAK_HEIGHT_SHARE: f64 = 0.6;

/// An axis from 0 to `top`, in -log10 p.
#[derive(Clone, Copy)]
pub(super) struct PValueAxis {
    pub top: f64,
}

impl PValueAxis {
    /// Returns the shortest axis that includes `largest` and ends on a tick.
    pub(super) fn covering(largest: f64) -> Self {
        let largest = largest.max(1.0);
        let top = match step(largest) {
            step if largest <= MAX_LINEAR_AXIS_LOG10P => (largest / step).ceil() * step,
            _ => round_numbers().find(|&round| round >= largest).unwrap_or(1e9),
        };
        Self { top }
    }

    /// Returns the value at which the axis becomes logarithmic, if it does.
    pub(super) fn axis_break(self) -> Option<f64> {
        (self.top > MAX_LINEAR_AXIS_LOG10P).then_some(BREAK_LOG10P)
    }

    /// Maps a value to its share of the axis's height, from 0 to 1.
    pub(super) fn height(self, value: f64) -> f64 {
        let value = value.clamp(0.0, self.top);
        match self.axis_break() {
            None => value / self.top,
            Some(axis_break) if value <= axis_break => BREAK_HEIGHT_SHARE * value / axis_break,
            Some(axis_break) => {
                BREAK_HEIGHT_SHARE
                    + (1.0 - BREAK_HEIGHT_SHARE) * (value / axis_break).log(self.top / axis_break)
            }
        }
    }

    pub(super) fn ticks(self) -> Vec<f64> {
        let linear = self.axis_break().unwrap_or(self.top);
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
