//! A budget that refills.

use crate::Millis;

/// The size of a budget.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rate {
    pub burst: u64,
    pub per_second: u64,
}

/// What has been spent of a budget. It may be overdrawn once, so that nothing is too large ever to
/// be accepted.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bucket {
    /// When it will be full again, in microseconds.
    full_at: u64,
}

impl Bucket {
    pub fn spend(&mut self, rate: Rate, amount: u64, now: Millis) {
        let lasts = amount.saturating_mul(1_000_000) / rate.per_second;
        self.full_at = self.full_at.max(now * 1000).saturating_add(lasts);
    }

    /// Takes `amount`, or all that is there if that is less.
    pub fn drain(&mut self, rate: Rate, amount: u64, now: Millis) {
        self.spend(rate, amount.min(rate.burst.saturating_sub(self.spent(rate, now))), now);
    }

    /// How much it lacks of being full.
    pub fn spent(&self, rate: Rate, now: Millis) -> u64 {
        self.full_at.saturating_sub(now * 1000).saturating_mul(rate.per_second).div_ceil(1_000_000)
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.full_at.to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self { full_at: u64::from_le_bytes(bytes) }
    }

    /// Forgives as much of an overdraft as would take more than `longest` to pay off.
    pub fn cap_debt(&mut self, rate: Rate, longest: Millis, now: Millis) {
        let time_to_fill = rate.burst * 1_000_000 / rate.per_second;
        self.full_at = self.full_at.min((now + longest) * 1000 + time_to_fill);
    }

    /// When there will be something in it, if there is nothing now.
    pub fn empty_until(&self, rate: Rate, now: Millis) -> Option<Millis> {
        let until =
            self.full_at.saturating_sub(rate.burst * 1_000_000 / rate.per_second).div_ceil(1000);
        (until > now).then_some(until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overdraft_is_paid_off_at_the_rate() {
        let rate = Rate { burst: 100, per_second: 10 };
        let mut bucket = Bucket::default();
        bucket.spend(rate, 100, 50_000);
        assert_eq!(bucket.empty_until(rate, 50_000), None);
        bucket.spend(rate, 30, 50_000);
        assert_eq!(bucket.empty_until(rate, 50_000), Some(53_000));
        assert_eq!(bucket.empty_until(rate, 53_000), None);
    }
}
