//! The facade, as a program that embeds Tideline uses it.

use std::{sync::mpsc, time::Duration};

use anyhow::Result;
use tideline::{
    Peer, Role, Service, Ticket,
    content::{self, Edit},
    errors::{EditError, GrantError, JoinError, OpenError, ReadError, RevokeError},
};
use tideline_core::{Deed, Founding};
use tideline_node as node;
use tideline_store::record;
use tokio::sync::oneshot;

#[tokio::test]
async fn a_home_has_one_peer_at_a_time_and_keeps_what_was_saved() -> Result<()> {
    let home = tempfile::tempdir()?;
    let ann = Peer::open(home.path(), None).await?;
    let (key, dossier) = (ann.key(), ann.create("harbour").await?);
    dossier.edit("story", 0..0, "The tide is in").await?;
    dossier.edit("story", 12..14, "out").await?;
    assert!(matches!(Peer::open(home.path(), None).await, Err(OpenError::InUse(_))));
    let id = dossier.id();
    drop(dossier);
    ann.close().await;

    let ann = Peer::open(home.path(), None).await?;
    assert_eq!((ann.key(), ann.dossiers().await?), (key, vec![id]));
    assert_eq!(ann.dossier(id).await?.text("story").await?, "The tide is out");
    ann.close().await;
    Ok(())
}

#[tokio::test]
async fn each_operation_fails_with_its_own_error() -> Result<()> {
    let homes = tempfile::tempdir()?;
    let ann = Peer::open(homes.path().join("ann"), None).await?;
    let bea = Peer::open(homes.path().join("bea"), None).await?;
    ann.listen("127.0.0.1:0".parse()?).await?;
    let hers = ann.create("harbour").await?;
    hers.edit("story", 0..0, "Tide").await?;

    assert!(matches!(hers.text("other").await, Err(ReadError::NotFound(_))));
    assert!(matches!(hers.edit("story", 9..9, "x").await, Err(EditError::Invalid(_))));
    assert!(matches!(hers.revoke(bea.key()).await, Err(RevokeError::Stranger(_))));
    assert!(matches!(bea.dossier(hers.id()).await, Err(ReadError::NotFound(_))));
    assert!(matches!(bea.join(&Ticket("junk".into())).await, Err(JoinError::BadTicket(_))));

    let beas = bea.join(&hers.grant(bea.key(), Role::Reader, None).await?).await?;
    assert_eq!(beas.members().await?, [(ann.key(), Role::Admin), (bea.key(), Role::Reader)].into());
    assert!(matches!(beas.edit("story", 0..0, "x").await, Err(EditError::NotAllowed(_))));
    let promotion = beas.grant(bea.key(), Role::Admin, None).await;
    assert!(matches!(promotion, Err(GrantError::NotAllowed(_))));
    bea.close().await;
    ann.close().await;
    Ok(())
}

#[tokio::test]
async fn an_edit_awaits_the_word_that_a_copy_is_complete_while_a_colleague_is_connected()
-> Result<()> {
    for unseen in [None, Some("annex")] {
        assert_eq!(edit_half_copy(unseen).await?, (true, "We pay 900.".into()));
    }
    Ok(())
}

#[tokio::test]
async fn but_it_is_not_made_at_the_same_position_in_a_text_that_has_come_meanwhile() -> Result<()> {
    assert_eq!(edit_half_copy(Some("story")).await?, (false, "Do not sign. We pay 400.".into()));
    Ok(())
}

/// Bea changes a figure in her story, and lacks only the word and Ann's change to any document that is `unseen`. Says whether
/// that was saved, and how the story then reads.
async fn edit_half_copy(unseen: Option<&str>) -> Result<(bool, String)> {
    let edit = |document: &str, at, delete, insert: &str| Edit {
        document: document.into(),
        at,
        from: None,
        delete,
        insert: insert.into(),
    };
    let homes = tempfile::tempdir()?;
    let start = async |name: &str| {
        let home = node::Home::open(homes.path().join(name))?;
        let locking = tokio::task::spawn_blocking(move || home.lock(Duration::from_secs(60)));
        let peer = node::Peer::open(locking.await??)?;
        peer.set_roaming(false);
        peer.go_online(node::Network::on("127.0.0.1:0".parse()?)).await?;
        anyhow::Ok(peer)
    };
    let (ann, bea) = (start("ann").await?, start("bea").await?);
    let (id, beas_key) =
        (ann.create(Founding::sole(ann.key(), [0; _]), Vec::new()).await?, bea.key());
    ann.with(id, move |open| {
        open.sign(|it| it.deed(&Deed::Grant(beas_key, tideline_core::Role::Editor)))
    })
    .await??;
    let (anns, name) = (Service::new(ann.clone()), id.to_string());
    content::edit(&anns, &name, edit("story", 0, 0, "We pay 400.")).await?;
    bea.join(&ann.ticket(id), |_| {}).await?;
    bea.home().dossier_records(&id.0).put(record::INCOMPLETE, &[])?;
    bea.shut_down().await;
    drop(bea);
    if let Some(document) = unseen {
        content::edit(&anns, &name, edit(document, 0, 0, "Do not sign. ")).await?;
    }
    let bea = start("bea").await?;
    let (service, request) = (Service::new(bea.clone()), edit("story", 7, 3, "900"));
    let refusal = content::edit(&service, &name, request.clone()).await.err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("not complete")));

    let ((hold, is_held), (release, is_released)) = (oneshot::channel(), mpsc::channel());
    let holding = ann.with(id, move |_| _ = (hold.send(()), is_released.recv()));
    let editing = async {
        bea.until(id, |open| open.report().peers.first().map(drop)).await?;
        // The edit has its turn on Bea's thread before Ann can answer.
        let releasing = async { bea.with(id, move |_| release.send(())).await };
        let (edited, _) = tokio::join!(biased; content::edit(&service, &name, request), releasing);
        anyhow::Ok(edited.is_ok())
    };
    let syncing = async {
        _ = is_held.await;
        _ = bea.sync(id, ann.key(), &ann.addresses(), |_| {}).await;
    };
    let is_saved = tokio::join!(holding, syncing, editing).2?;
    let story = content::text(&service, &name, "story".into()).await?.value;
    bea.shut_down().await;
    ann.shut_down().await;
    Ok((is_saved, story))
}
