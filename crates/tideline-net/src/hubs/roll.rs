//! Learning who else is at a hub, since a dial to someone who is not costs kilobytes and seconds.
//!
//! A peer tells the hub's [desk](crate::desk::Lane::Roll) whom it seeks, and is told which of them are there.
//! A plain relay has no desk. There the peer holds a *roll call*: it sends one byte to each key that it seeks,
//! and those that are present send one back.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use tokio::time::{sleep, timeout};

use super::{Errand, link::Link};
use crate::{
    Cause, Key,
    desk::{self, Hint, Lane},
    limits,
};

/// Keeps the roll for one connection of a link. The first is asked for before that is made, so as to go with its opening.
pub(super) async fn keep(link: &Link) -> Result<Infallible, Cause> {
    let (mut listed, mut told) = (Vec::new(), BTreeSet::new());
    // The first rolls make up for calls that a busy hub dropped, or that came before their colleague.
    let mut pause = limits::ROLL_CALL_PAUSE_SHORTEST;
    let mut is_review = true;
    loop {
        let (sought, errand) = ask(link, &listed).await;
        let is_new = |key: &&Key| is_review || listed.binary_search(key).is_err();
        let mut unlisted = &sought[..];
        if let Ok(bits) = errand.reply(drop).await {
            let named;
            (named, unlisted) = split(&sought);
            let is_set =
                |index: usize| bits.get(index / 8).is_some_and(|it| it >> (index % 8) & 1 == 1);
            let here = named.iter().enumerate().filter(|(index, _)| is_set(*index));
            let here = BTreeSet::from_iter(here.map(|(_, key)| *key));
            link.note_presence(&here, &(&told - &here));
            told = here;
        }
        link.call_absent(unlisted.iter().filter(is_new));
        listed = sought;
        sleep(limits::ROLL_PAUSE).await;
        is_review = loop {
            if timeout(spread(pause), link.has_other_sought.notified()).await.is_ok() {
                break false;
            }
            let is_due = link.is_alone() || pause == limits::ROLL_CALL_PERIOD;
            pause = limits::ROLL_CALL_PERIOD.min(2 * pause);
            if is_due {
                break true;
            }
        };
    }
}

/// Peers that came together must not ask together.
fn spread(pause: Duration) -> Duration {
    pause.mul_f64(rand::random_range(0.75..1.0))
}

/// Those whom one request can name, and the rest.
fn split(sought: &[Key]) -> (&[Key], &[Key]) {
    sought.split_at(sought.len().min(desk::REQUEST_BYTES / size_of::<Hint>()))
}

/// Asks for those who are sought when the link takes the request. The hub has been told of the `listed`.
async fn ask(link: &Link, listed: &[Key]) -> (Vec<Key>, Errand) {
    loop {
        let sought = link.sought();
        let named = split(&sought).0.iter().filter(|_| sought != listed);
        let mut request = Vec::from_iter(named.flat_map(|key| desk::hint(key).to_be_bytes()));
        if sought.is_empty() && !listed.is_empty() {
            request.extend(Hint::MIN.to_be_bytes());
        }
        let errand = link.errands.begin(Lane::Roll, request.into());
        tokio::select! {
            biased;
            () = errand.taken() => {}
            () = link.has_other_sought.notified() => continue,
        }
        return (sought, errand);
    }
}
