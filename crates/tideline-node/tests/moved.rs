//! What the dossier from which one was moved can cost the new one.
#![allow(clippy::unwrap_used)]

use std::{path::Path, sync::mpsc, time::Duration};

use tideline_core::{Author, Deed, Edit, Founding, Inheritance, OpId, Role, Setting, Signer};
use tideline_node::{Event, OpenDossier, Peer};
use tideline_store::{Home, record};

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

/// Opens a moved dossier after a restart, and fails if that loads the old one.
async fn reopen(has_crashed: bool) {
    let home = tempfile::tempdir().unwrap();
    let peer = start(home.path());
    let (old, new) = moved(&peer).await;
    peer.with(new, |_| ()).await.unwrap();
    peer.shut_down().await;
    if has_crashed {
        peer.home().dossier_records(&old.0).remove(record::SUMMARY).unwrap();
    }
    drop(peer);
    let peer = start(home.path());
    peer.with(new, |_| ()).await.unwrap();
    assert!(!peer.open_dossiers().contains(&old), "the old dossier was loaded first");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_dossier_opens_without_waiting_for_an_old_one_that_has_not_changed() {
    reopen(false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the old dossier was loaded first")] // Known bug.
async fn nor_does_it_wait_after_a_crash() {
    reopen(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_came_as_the_peer_was_shutting_down_is_heeded_at_the_next_opening() {
    let (home, dee) = (tempfile::tempdir().unwrap(), Signer::from_seed([1; 32]).key());
    let peer = start(home.path());
    let old = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await.unwrap();
    let grant = move |author: &mut Author| author.deed(&Deed::Grant(dee, Role::Reader)).map(drop);
    peer.with(old, move |open| open.sign(grant)).await.unwrap().unwrap();
    let origin = Edit::Set { setting: Setting::MovedFrom(old), replaces: None };
    let fill = |author: &mut Author| grant(author).and_then(|()| author.edit(&origin).map(drop));
    let new = peer.found(Founding::sole(peer.key(), [2; 32]), fill).unwrap();
    peer.establish(&new).unwrap();
    assert!(!peer.with(new.id, move |open| open.bars(dee)).await.unwrap());

    let ((is_busy, busy), stopping) = (tokio::sync::oneshot::channel(), peer.clone());
    let remove = move |open: &mut OpenDossier| {
        is_busy.send(()).unwrap();
        while !stopping.open_dossiers().is_empty() {
            std::thread::yield_now();
        }
        open.sign(|author| author.deed(&Deed::Revoke(dee, Vec::new()))).unwrap();
    };
    let shut_down = async {
        busy.await.unwrap();
        peer.shut_down().await;
    };
    tokio::join!(peer.with(old, remove), shut_down).0.unwrap();
    drop(peer);
    assert!(start(home.path()).with(new.id, move |open| open.bars(dee)).await.unwrap());
}

/// The old dossier holds a removal that the new one has yet to hear of, and is slow to load.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_crash_the_record_of_a_bar_still_goes_ahead_of_the_next_edit() {
    let (home, dee) = (tempfile::tempdir().unwrap(), Signer::from_seed([1; 32]).key());
    let peer = start(home.path());
    let old = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await.unwrap();
    let grant = move |author: &mut Author| author.deed(&Deed::Grant(dee, Role::Reader)).map(drop);
    peer.with(old, move |open| open.sign(grant)).await.unwrap().unwrap();
    let (copy, origin) = (
        peer.with(old, |open| open.dossier().clone()).await.unwrap(),
        Edit::Set { setting: Setting::MovedFrom(old), replaces: None },
    );
    let bequest = Inheritance::bequest(&copy, None, &Default::default());
    let fill = |author: &mut Author| {
        grant(author)?;
        [&origin].into_iter().chain(&bequest).try_for_each(|it| author.edit(it).map(drop))
    };
    let new = peer.found(Founding::sole(peer.key(), [2; 32]), fill).unwrap();
    let flood = move |author: &mut Author| {
        author.deed(&Deed::Revoke(dee, Vec::new()))?;
        let puppet = Deed::Grant(Signer::from_seed([2; 32]).key(), Role::Reader);
        (0..5000).try_for_each(|_| author.deed(&puppet).map(drop))
    };
    peer.with(old, move |open| open.sign(flood)).await.unwrap().unwrap();
    peer.shut_down().await;
    peer.establish(&new).unwrap();
    peer.home().dossier_records(&old.0).remove(record::SUMMARY).unwrap();
    drop(peer);
    let save = |open: &mut OpenDossier| {
        let title = Edit::Set { setting: Setting::Title("secret".into()), replaces: None };
        let op = open.sign(|author| author.edit(&title)).unwrap();
        open.dossier().graph().position(op).1
    };
    let peer = start(home.path());
    let seq = peer.with(new.id, save).await.unwrap();
    assert!(seq as usize > 1 + bequest.len(), "the edit went ahead of the record");
}
