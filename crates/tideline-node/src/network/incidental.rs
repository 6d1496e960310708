//! Streams between members who are connected for the sake of another dossier, or of an exhibit.
//!
//! A dossier chooses only a few partners, and nothing else may join one group of partners to another.
//! But two members who are connected must agree. So a connection that lasts carries a stream for every
//! dossier that the two share. Such a stream is *incidental*: it makes nobody a partner, and does not
//! keep its connection open. Otherwise no connection would ever be given up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use tideline_core::{Key, OpId};
use tokio::{task::JoinSet, time::sleep};

use super::{
    connections::Link,
    stream::{self, Ending},
};
use crate::{Peer, limits, peer::State};

/// The frame that comes before the hello of an incidental stream. No hello begins with its byte.
pub(super) const MARK: &[u8] = &[0x86];

/// The incidental streams that were opened from here.
#[derive(Default)]
pub(super) struct IncidentalStreams {
    /// Each one's task, by its dossier and its connection. A task rests after its stream has ended.
    tasks: BTreeMap<(OpId, Instant), JoinSet<()>>,
}

impl IncidentalStreams {
    /// Opens those that are missing.
    pub fn review(&mut self, peer: &Peer) {
        self.tasks.retain(|_, task| task.try_join_next().is_none());
        let missing = missing_streams(&peer.state());
        for (id, link) in missing {
            self.tasks.entry((id, link.since)).or_insert_with(|| {
                let mut task = JoinSet::new();
                task.spawn(run(peer.clone(), link, id));
                task
            });
        }
    }
}

/// The connections that carry a stream which is not incidental, by their identities.
pub(super) fn needed_links(state: &State) -> BTreeSet<Instant> {
    let streams = state.dossiers.values().flat_map(|slot| slot.streams.values());
    streams.filter(|stream| !stream.is_incidental).map(|stream| stream.link).collect()
}

fn missing_streams(state: &State) -> Vec<(OpId, Link)> {
    let needed = needed_links(state);
    let links = state.contacts.values().filter(|_| !state.is_manual).filter_map(|contact| {
        contact.connections.iter().rfind(|link| {
            (needed.contains(&link.since) || contact.has_exhibit_streams())
                && link.since.elapsed() >= limits::LASTING_CONNECTION + state.strain.slack
        })
    });
    let mut missing = Vec::new();
    for link in links {
        let key = Key(link.connection.remote_key());
        for (&id, slot) in &state.dossiers {
            // Half a copy may list people whose removal is in the other half.
            let is_shared =
                slot.summary.as_ref().is_some_and(|it| it.complete && it.is_member(key));
            if is_shared && !slot.streams.contains_key(&key) {
                missing.push((id, link.clone()));
            }
        }
    }
    missing
}

async fn run(peer: Peer, link: Link, id: OpId) {
    let rest = match stream::open_marked(peer.clone(), link, id, MARK).await {
        // They open one themselves once they have the dossier, or have heard of us.
        Ending::Refused => limits::RETRY_ABSENT,
        Ending::Other => limits::LASTING_CONNECTION,
    };
    sleep(rest).await;
    peer.reconsider_partners();
}
