//! The facade, as a program that embeds Tideline uses it.

use anyhow::Result;
use tideline::{
    Peer, Role, Ticket,
    errors::{EditError, GrantError, JoinError, OpenError, ReadError, RevokeError},
};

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
