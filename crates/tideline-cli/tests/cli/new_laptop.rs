//! A person's dossiers follow her: all at once from one colleague, and later as offers.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{await_fact, colleague, founder, refusal};

/// Has `host` make a dossier, and let `guest` edit it.
fn share(host: &Laptop, name: &str, guest: &Laptop) -> Result<String> {
    let id = host.field(&format!("new {name}"), "dossier")?;
    host.run(&format!("edit {id} notes --at 0 --insert {name}"))?;
    host.run(&format!("grant {id} {} --role editor --name {}", guest.key, guest.name)).map(|_| id)
}

/// An empty home with the key of `old`, as after `tideline recover`.
fn recovered<'a>(sandbox: &'a Sandbox, old: &Laptop) -> Result<Laptop<'a>> {
    std::fs::write(sandbox.path().join("words"), "four unrelated plain words")?;
    let phrase = old.field("--passphrase-file words seal", "phrase")?;
    std::fs::write(sandbox.path().join("phrase"), phrase)?;
    let mut new = Laptop::new(sandbox, "New")?;
    new.key = new.field("recover --phrase-file phrase", "key")?;
    Ok(new)
}

fn names(list: &Value) -> Vec<&str> {
    list.as_array().into_iter().flatten().filter_map(|it| it["name"].as_str()).collect()
}

#[test]
fn a_recovered_key_gets_all_its_dossiers_and_no_other_and_still_listens_before_it_sends()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    cy.receive("d", &ann)?;
    share(&ann, "pier", &dee)?;
    share(&ann, "private", &cy)?;
    share(&ann, "left", &dee)?;
    ann.run("revoke left Dee --yes")?;
    ann.up()?;
    let (new, peer) = (recovered(&sandbox, &dee)?, ann.field("id", "peer")?);

    let stranger = Laptop::new(&sandbox, "Stranger")?;
    assert!(refusal(&stranger, &format!("join --all {peer}"))?.contains("share no dossier"));
    let all = new.json(&format!("join --all {peer}"))?;
    assert_eq!(all["failed"], json!([]));
    assert_eq!(names(&new.json("list")?), ["d", "pier"]);
    assert_eq!(new.run("cat pier notes")?, "pier");
    assert_eq!(all["listening"], json!([ann.json("list")?[0]["id"]]));

    new.run("edit d notes --at 0 --insert 'Hers. '")?;
    assert!(new.sync("d", &ann).is_err());
    new.run(&format!("join --all {peer}"))?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    cy.up()?;
    assert_eq!(new.json(&format!("join --all {}", cy.address()?))?["listening"], json!([]));
    new.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "Hers. The tide");
    Ok(())
}

#[test]
fn what_a_colleague_shares_later_is_an_offer_of_which_nothing_is_stored() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up_with(|it| it)?;
    dee.up_with(|it| it)?;
    dee.run(&format!("join --all {}", ann.field("id", "peer")?))?;
    let [pier, _, twin] = ["pier", "spam", "d"].map(|name| share(&ann, name, &dee));
    let (pier, twin) = (pier?, twin?);
    let offers = || dee.process()?.api().get::<Value>("/offers");
    await_fact("three offers", || Ok(names(&offers()?["offers"]).len() == 3))?;
    for offer in offers()?["offers"].as_array().into_iter().flatten() {
        assert_eq!(offer["has_namesake"], offer["dossier"] == twin);
        assert_eq!(offer["from"]["name"], "Ann");
    }
    assert_eq!(names(&dee.json("list")?), ["d"]);

    dee.down()?;
    assert_eq!(dee.json("offers --accept pier --decline spam")?["joined"], json!([pier]));
    assert_eq!(names(&dee.json("list")?), ["d", "pier"]);
    assert_eq!(names(&dee.json("offers")?["offers"]), ["d"]);
    dee.run(&format!("offers --forget {}", ann.key))?;
    assert_eq!(dee.json("offers")?, json!({ "offers": [], "sources": [] }));
    Ok(())
}

#[test]
fn a_peer_lists_no_dossier_from_which_a_hub_says_that_the_caller_is_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let dee = Laptop::new(&sandbox, "Dee")?;
    ann.run(&format!("grant d {} --role editor --name Dee", dee.key))?;
    let mut cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    ann.run("revoke d Dee --yes")?;
    ann.run("sync d")?;
    cy.up()?;
    let all = dee.json(&format!("join --all {}", cy.address()?))?;
    assert_eq!((&all["joined"], &all["failed"]), (&json!([]), &json!([])));
    Ok(())
}
