//! The two notes from which a dossier's news is read. Each is a list of [`NewsItem`].

use tideline_node::{Loan, Peer};
use tideline_store::record;
use tokio::runtime::Handle;

use super::{NewsItem, NewsKind, steps};
use crate::{
    Problem, Service, count,
    editor::unread_news,
    excerpt,
    notes::{Note, encode},
    timeline::{Order, Timeline},
};

/// What is unread, and the steps that wait. Its cost does not grow with the dossier's text.
pub(crate) static OVERVIEW: Note =
    Note { record: record::OVERVIEW, inputs: &[record::BOOKMARKS], make: overview };

/// The sentences to settle, which can take seconds to find.
pub(crate) static SENTENCES: Note =
    Note { record: record::SENTENCES, inputs: &[], make: sentences };

/// Notes the overview of a dossier that has just closed. If that fails, it is made when it is asked for.
pub(crate) fn note_closed(peer: &Peer, loan: &Loan) {
    _ = OVERVIEW.make_from(peer, loan, || overview_of_loan(peer, loan));
}

fn overview(service: &Service, loan: &Loan) -> Result<Vec<u8>, Problem> {
    // A bookmark may be of a version in which work counted that is now set aside.
    overview_of_loan(&service.peer, loan).or_else(|_| {
        let (peer, id) = (service.peer.clone(), loan.dossier.id().to_string());
        let whole = service.view_past(&id, move |timeline| overview_in(&peer, timeline));
        Ok(Handle::current().block_on(whole)?.value)
    })
}

fn overview_of_loan(peer: &Peer, loan: &Loan) -> Result<Vec<u8>, Problem> {
    overview_in(peer, &Timeline::new(&loan.dossier, &Order::of_loan(loan)))
}

fn overview_in(peer: &Peer, timeline: &Timeline) -> Result<Vec<u8>, Problem> {
    let (dossier, me) = (timeline.dossier, peer.key());
    let mut items = Vec::new();
    if dossier.graph().end().0 > 0 {
        items = unread_news(timeline, me, &peer.home().dossier_records(&dossier.id().0))?;
        items.extend(steps::in_dossier(dossier, me));
    }
    encode(&items)
}

fn sentences(service: &Service, Loan { dossier, .. }: &Loan) -> Result<Vec<u8>, Problem> {
    let places = service.surveys.places(dossier);
    let total = service.surveys.count_at_hand(dossier).unwrap_or(places.len());
    let label = format!("{} to settle", count(total, "sentence"));
    let item = match places.first() {
        Some(first) => {
            let name = excerpt(first.document.name.chars());
            let words = format!("A sentence in {name} reads as nobody wrote it.");
            let (document, at) = (first.document.id.to_string(), dossier.position_of(first.first));
            let item = NewsItem::new(NewsKind::Sentences, label, words);
            NewsItem { document: Some(document), at: Some(at), ..item }
        }
        None => NewsItem::new(NewsKind::Sentences, label, "Some words stand as nobody put them."),
    };
    encode(&Vec::from_iter((total > 0).then_some(item)))
}
