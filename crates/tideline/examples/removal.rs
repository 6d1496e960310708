//! Ann shares a story with Dee, watches her add to it, and removes her. What Ann had seen is kept.

use tideline::{Peer, Role};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let homes = tempfile::tempdir()?;
    let ann = Peer::open(homes.path().join("ann"), None).await?;
    let dee = Peer::open(homes.path().join("dee"), None).await?;
    let anns_address = ann.listen("127.0.0.1:0".parse()?).await?;

    let hers = ann.create("harbour").await?;
    hers.edit("story", 0..0, "The port sold the pier.").await?;
    let ticket = hers.grant(dee.key(), Role::Editor, Some("Dee")).await?;
    let dees = dee.join(&ticket).await?;

    let mut changes = hers.watch().await?;
    dees.edit("story", 23..23, " Nobody was told.").await?;
    dees.sync(anns_address).await?;
    assert_eq!(changes.next().await?.text[0].insert, " Nobody was told.");

    hers.revoke(dee.key()).await?;
    assert_eq!(hers.text("story").await?, "The port sold the pier. Nobody was told.");
    dee.close().await;
    ann.close().await;
    Ok(())
}
