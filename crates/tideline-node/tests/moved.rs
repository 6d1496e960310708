//! What the dossier from which one was moved can cost the new one.
#![allow(clippy::unwrap_used)]

use std::{path::Path, sync::mpsc, time::Duration};

use tideline_core::{Deed, Edit, Founding, OpId, Role, Setting, Signer};
use tideline_node::{Event, OpenDossier, Peer};
use tideline_store::Home;

fn start(home: &Path) -> Peer {
    Peer::open(Home::open(home).unwrap().lock(Duration::from_secs(60)).unwrap()).unwrap()
}

/// Makes an old dossier, and a new one that comes from it.
async fn moved(peer: &Peer) -> (OpId, OpId) {
    let old = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await.unwrap();
    let origin = Edit::Set { setting: Setting::MovedFrom(old), replaces: None };
    let founding = Founding::sole(peer.key(), [2; 32]);
    let new = peer.found(founding, |author| author.edit(&origin).map(drop)).unwrap();
    peer.establish(&new).unwrap();
    (old, new.id)
}

#[tokio::test(flavor = "multi_thread")]
async fn many_changes_in_the_old_dossier_queue_one_job_ahead_of_a_save_in_the_new() {
    let home = tempfile::tempdir().unwrap();
    let peer = start(home.path());
    let (old, new) = moved(&peer).await;
    let mut events = peer.with(new, |open| open.watch()).await.unwrap();
    let ((is_busy, busy), (release, released)) = (tokio::sync::oneshot::channel(), mpsc::channel());
    let occupy = move |_: &mut OpenDossier| {
        is_busy.send(()).unwrap();
        released.recv().unwrap()
    };
    let flood = async {
        busy.await.unwrap();
        for seed in 1..=20 {
            let grant = Deed::Grant(Signer::from_seed([seed; 32]).key(), Role::Reader);
            peer.with(old, move |open| open.sign(|it| it.deed(&grant))).await.unwrap().unwrap();
        }
        release.send(()).unwrap();
    };
    tokio::join!(peer.with(new, occupy), flood).0.unwrap();
    peer.with(new, |_| ()).await.unwrap();
    let events = std::iter::from_fn(|| events.try_recv().ok());
    let reviews = events.filter(|it| matches!(it, Event::Sync)).count();
    assert!((1..5).contains(&reviews), "the old dossier was heeded {reviews} times");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the old dossier was loaded first")] // Known bug.
async fn a_moved_dossier_opens_without_waiting_for_an_old_one_that_has_not_changed() {
    let home = tempfile::tempdir().unwrap();
    let peer = start(home.path());
    let (old, new) = moved(&peer).await;
    peer.with(new, |_| ()).await.unwrap();
    peer.shut_down().await;
    drop(peer);
    let peer = start(home.path());
    peer.with(new, |_| ()).await.unwrap();
    assert!(!peer.open_dossiers().contains(&old), "the old dossier was loaded first");
}
