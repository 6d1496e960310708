//! Clearing the line to a hub for a change of permissions.
//!
//! A second connection gets such a change past another dossier's long request, but not past a router's
//! queue which that request keeps full. There it loses packet after packet, and waits twice as long after each.

use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use crate::limits;

/// Until when long requests must keep off the line.
#[derive(Default)]
pub(super) struct Claim(watch::Sender<Option<Instant>>);

impl Claim {
    /// Runs beside a request for the sake of a change that was signed at this time, and claims the line if that is late.
    pub async fn press(&self, signed_at: Instant) {
        if self.end().is_none() {
            sleep(limits::MAIL_CLAIM_DELAY).await;
        }
        while signed_at.elapsed() < limits::MAIL_CLAIM_LONGEST {
            self.0.send_replace(Some(Instant::now() + limits::MAIL_CLAIM_KEPT));
            sleep(limits::MAIL_REVIEW).await;
        }
    }

    /// The outcome of a long request. If the line is claimed first, that is dropped, and this gives `None` once the line is free.
    pub async fn give_way<T>(&self, request: impl Future<Output = T>) -> Option<T> {
        let mut changes = self.0.subscribe();
        tokio::select! {
            biased;
            _ = changes.wait_for(|&end| end > Some(Instant::now())) => {}
            outcome = request => return Some(outcome),
        }
        while let Some(end) = self.end() {
            sleep_until(end).await;
        }
        None
    }

    fn end(&self) -> Option<Instant> {
        self.0.borrow().filter(|&end| end > Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    /// Whether an upload of a minute ends beside a pressing request of this length, and the seconds until it returns.
    async fn upload_beside(request_s: u64) -> (bool, u64) {
        let (claim, began) = (Claim::default(), Instant::now());
        let request = timeout(Duration::from_secs(request_s), claim.press(began));
        let upload = async {
            let outcome = claim.give_way(sleep(Duration::from_secs(60))).await;
            (outcome.is_some(), began.elapsed().as_secs())
        };
        tokio::join!(upload, request).0
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gives_way_only_to_a_late_request_and_not_for_ever() {
        assert_eq!(upload_beside(1).await, (true, 60));
        assert_eq!(upload_beside(3).await, (false, 3));
        assert_eq!(upload_beside(180).await, (false, 10));
    }
}
