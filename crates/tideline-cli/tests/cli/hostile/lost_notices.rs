//! Permission operations of which only word ever comes, and the one step that settles each.

use anyhow::Result;
use tideline_core::{Deed, Op, Role};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;
use tideline_sync::Message;

use super::intruder::{Intruder, revocation_of};
use crate::{
    colleague, founder, import, reads_news_at, standing,
    trustees::{alerts, take_step, trustees},
};

fn concerns(laptop: &Laptop) -> Result<Vec<String>> {
    Ok(alerts(laptop)?.iter().filter_map(|it| it["concern"].as_str().map(String::from)).collect())
}

#[test]
fn an_admin_who_is_let_back_in_after_a_lost_removal_can_remove_others() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    bob.receive("d", &ann)?;
    ann.up()?;
    bob.up()?;
    // Word of Ann's removal of Bob goes ahead, and the removal itself is lost with her disk.
    Intruder::on(&sandbox, &ann)?.send_word([revocation_of(&bob)?], &bob)?;
    _ = ann.sync("d", &bob);
    assert_eq!([concerns(&ann)?, concerns(&bob)?], [["suspended"], ["removal_expected"]]);
    assert!(bob.run(&format!("revoke d {} --yes", dee.key)).is_err());

    ann.run(&format!("grant d {} --role admin --yes", bob.key))?;
    ann.sync("d", &bob)?;
    assert!(concerns(&ann)?.is_empty() && concerns(&bob)? == ["waived"]);
    bob.run(&format!("revoke d {} --yes", dee.key))?;
    bob.down()?;
    bob.up()?;
    assert_eq!(standing(&bob, &dee)?, "final");
    assert!(!reads_news_at(&dee, &bob)?);
    Ok(())
}

#[test]
fn a_waived_revocation_that_arrives_excludes_what_was_written_beside_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    cy.receive("d", &ann)?;
    let known = Intruder::on(&sandbox, &cy)?.dossier.graph().ledger().len();
    cy.run(&format!("revoke d {} --yes", dee.key))?;
    let cys = Intruder::on(&sandbox, &cy)?;
    ann.up()?;
    cys.client(&ann)?.tell(&Message::Notices(cys.notices_since(known)))?;
    let said = ann.run(&format!("grant d {} --role editor --yes", dee.key))?;
    assert!(said.contains("will be excluded, and must be restored"), "{said}");
    dee.receive("d", &ann)?;
    assert_eq!(concerns(&dee)?, ["waived"]);
    dee.run("edit d notes --at 0 --insert 'Beside. '")?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d notes")?, "Beside. The tide");

    ann.receive("d", &cy)?;
    dee.receive("d", &ann)?;
    assert_eq!(concerns(&dee)?, ["excluded_under_waiver"]);
    dee.run("edit d notes --at 8 --insert ' turns'")?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d notes")?, "The tide turns");

    dee.run(&format!("restore d --by {}", dee.key))?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.run("cat d notes")?, "Beside. The tide turns");
    assert!(concerns(&dee)?.is_empty());
    Ok(())
}

#[test]
fn a_removal_is_not_called_final_while_only_word_of_it_has_come() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    ann.up()?;
    Intruder::on(&sandbox, &cy)?.send_word([revocation_of(&mal)?], &ann)?;
    assert_eq!(standing(&ann, &mal)?, "announced");
    // A fingerprint's random words may hold "final".
    let mut list = ann.run("members d")?;
    for laptop in [&ann, &mal, &cy] {
        let identity = laptop.json("id")?;
        list = list.replace(identity["fingerprint"].as_str().expect("a fingerprint"), "");
    }
    assert!(list.contains("removed (announced)") && !list.contains("final"), "{list}");

    let said = ann.run(&format!("revoke d {} --yes", mal.key))?;
    assert!(said.contains("only word of the removal has come"), "{said}");
    assert_eq!(standing(&ann, &mal)?, "final");
    Ok(())
}

#[test]
fn repeating_a_lost_removal_does_not_send_its_subject_what_was_written_meanwhile() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    ann.up()?;
    Intruder::on(&sandbox, &cy)?.send_word([revocation_of(&mal)?], &ann)?;
    ann.run("edit d notes --at 0 --insert Secret.")?;

    take_step(&ann)?;
    _ = mal.sync("d", &ann);
    assert_eq!(mal.run("cat d notes")?, "The tide");
    assert_eq!(standing(&mal, &mal)?, "announced");
    Ok(())
}

#[test]
fn a_founder_whose_lost_notice_removes_everyone_gets_a_new_copy_and_lets_them_back() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    import(&sandbox, &bob, "evidence", 6_000_000)?;
    let ticket = bob.up().and_then(|()| bob.field("ticket d", "ticket"))?;
    let anns = Intruder::on(&sandbox, &ann)?;
    anns.send_word([revocation_of(&bob)?], &bob)?;
    std::fs::remove_file(Home::open(ann.home())?.log_path(&anns.dossier.id().0))?;
    std::fs::remove_dir_all(ann.home().join("records"))?;

    ann.run(&format!("join {ticket}"))?;
    assert_eq!(concerns(&ann)?, ["suspended"]);
    ann.run(&format!("grant d {} --role admin --yes", bob.key))?;
    ann.sync("d", &bob)?;
    assert_eq!(concerns(&bob)?, ["waived"]);
    assert_eq!(ann.run("cat d evidence")?.len(), 6_000_000);
    Ok(())
}

#[test]
fn a_removal_that_a_lost_notice_voids_is_offered_for_repeating() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    let lost = Intruder::on(&sandbox, &ann)?.word_of([revocation_of(&cy)?])?;
    cy.run(&format!("revoke d {} --yes", eve.key))?;
    ann.receive("d", &cy)?;
    ann.up()?;
    Intruder::on(&sandbox, &cy)?.client(&ann)?.tell(&Message::Notices(lost))?;
    ann.run(&format!("grant d {} --role admin --yes", cy.key))?;
    assert_eq!(
        (standing(&ann, &eve)?.as_str(), concerns(&ann)?),
        ("editor", vec!["served_on_notice".into()])
    );

    take_step(&ann)?;
    assert!(concerns(&ann)?.is_empty() && !reads_news_at(&eve, &ann)?);
    Ok(())
}

#[test]
fn someone_whose_grant_is_only_a_notice_is_listed_and_can_be_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let spy = Laptop::new(&sandbox, "Spy")?;
    spy.receive("d", &mal)?;
    ann.up()?;
    Intruder::on(&sandbox, &mal)?.send_word([Deed::Grant(spy.key.parse()?, Role::Reader)], &ann)?;
    assert_eq!(standing(&ann, &spy)?, "reader");

    take_step(&ann)?;
    assert_eq!(standing(&ann, &spy)?, "final");
    assert!(concerns(&ann)?.is_empty() && !reads_news_at(&spy, &ann)?);
    Ok(())
}

/// This is what a real contest would do too. It is shown for what it is, and a senior can end it.
#[test]
fn a_seniors_planted_notice_is_shown_and_ends_when_his_removal_is_confirmed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    bob.run(&format!("revoke d {} --yes", mal.key))?;
    bob.up()?;
    ann.up()?;
    // It claims not to have seen Bob's grant.
    Intruder::on(&sandbox, &mal)?.send_word([revocation_of(&bob)?], &bob)?;
    assert_eq!([standing(&bob, &mal)?, standing(&bob, &bob)?], ["admin", "announced"]);
    assert!(concerns(&bob)?.contains(&"removal_expected".into()));

    _ = bob.sync("d", &ann);
    ann.receive("d", &bob)?;
    assert!(concerns(&ann)?.contains(&"served_on_notice".into()));
    ann.run(&format!("confirm d {} --yes", mal.key))?;
    ann.sync("d", &bob)?;
    assert_eq!([standing(&bob, &mal)?, standing(&bob, &bob)?], ["final", "admin"]);
    assert!(concerns(&bob)?.is_empty() && !reads_news_at(&mal, &bob)?);
    Ok(())
}

#[test]
fn what_its_victim_writes_anyway_counts_once_it_has_fallen() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    assert_eq!(bob.json("write-anyway d")?["was_needed"], false);
    bob.run(&format!("revoke d {} --yes", mal.key))?;
    bob.up()?;
    Intruder::on(&sandbox, &mal)?.send_word([revocation_of(&bob)?], &bob)?;
    let edit = "edit d notes --at 0 --insert Still:";
    assert!(crate::refusal(&bob, edit)?.contains("write-anyway"));
    bob.run("write-anyway d")?;
    bob.down()?;
    assert!(bob.run(edit)?.contains("may be excluded"));

    ann.receive("d", &bob)?;
    ann.run(&format!("confirm d {} --yes", mal.key))?;
    bob.receive("d", &ann)?;
    assert_eq!(bob.field("status d", "standing")?, "admin");
    assert_eq!(ann.run("cat d notes")?, "Still:The tide");
    Ok(())
}

/// The text goes by the applied roster. Refusing such work would block the trustees' votes.
#[test]
fn an_admin_whom_a_notice_removes_changes_the_text_until_he_is_removed_afresh() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let since = ann.field("edit d notes --at 0 --insert !", "op")?;
    ann.up()?;
    let lost = Intruder::on(&sandbox, &ann)?.word_of([revocation_of(&mal)?])?;
    Intruder::on(&sandbox, &eve)?.client(&ann)?.tell(&Message::Notices(lost))?;
    mal.run("edit d notes --at 0 --insert VANDAL")?;
    mal.run(&format!("revoke d {} --yes", eve.key))?;
    _ = mal.sync("d", &ann);
    assert!(ann.run("cat d notes")?.contains("VANDAL"));
    assert_eq!([standing(&ann, &mal)?, standing(&ann, &eve)?], ["announced", "editor"]);
    assert!(concerns(&ann)?.contains(&"suspended".into()));

    ann.run(&format!("revoke d {} --since {since} --yes", mal.key))?;
    assert_eq!(ann.run("cat d notes")?, "!The tide");
    assert!(reads_news_at(&eve, &ann)?);
    Ok(())
}

#[test]
fn a_lost_charter_is_superseded_in_one_step() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    ann.up()?;
    let mut lost = Intruder::on(&sandbox, &ann)?;
    let (known, trustees) = (lost.dossier.graph().ledger().len(), vec![bob.key.parse()?]);
    let (upholds, drops) = (Vec::new(), Vec::new());
    let mut author = lost.dossier.author(&lost.signer, 0);
    let charter =
        author.deed(&Deed::Charter { follows: Op(0), trustees, quorum: 1, upholds, drops })?;
    author.deed(&Deed::Endorse(charter))?;
    author.seal()?.commit();
    Intruder::on(&sandbox, &bob)?
        .client(&ann)?
        .tell(&Message::Notices(lost.notices_since(known)))?;
    assert_eq!(concerns(&ann)?, ["lost_charter"]);

    take_step(&ann)?;
    assert!(concerns(&ann)?.is_empty());
    Ok(())
}

/// Has the voters adopt a charter of which `hearer` gets only word. Bob passes that on.
fn lose_a_charter(
    sandbox: &Sandbox,
    voters: &[&Laptop],
    upheld: Option<&str>,
    [bob, hearer]: [&Laptop; 2],
) -> Result<()> {
    let mut lost = Intruder::on(sandbox, voters[0])?;
    let (graph, roster) = (lost.dossier.graph(), lost.dossier.roster());
    let (known, trustees, quorum) =
        (graph.ledger().len(), roster.trustees().to_vec(), roster.quorum());
    let ops = graph.ledger().entries().map(|entry| graph.op_of(entry));
    let upholds = ops.filter(|&op| Some(&*graph.id(op).to_string()) == upheld).collect();
    let mut author = lost.dossier.author(&lost.signer, 0);
    let deed = Deed::Charter { follows: Op(0), trustees, quorum, upholds, drops: Vec::new() };
    let charter = author.deed(&deed)?;
    author.seal()?.commit();
    for voter in voters {
        let signer = Intruder::on(sandbox, voter)?.signer;
        let mut author = lost.dossier.author(&signer, 0);
        author.deed(&Deed::Endorse(charter))?;
        author.seal()?.commit();
    }
    Intruder::on(sandbox, bob)?
        .client(hearer)?
        .tell(&Message::Notices(lost.notices_since(known)))?;
    assert!(concerns(hearer)?.contains(&"lost_charter".into()));
    Ok(())
}

#[test]
fn superseding_a_lost_charter_keeps_the_removal_that_it_upheld() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let senior = colleague(&sandbox, &ann, "Cy", "admin")?;
    let junior = colleague(&sandbox, &ann, "Dee", "admin")?;
    let removal = junior.field(&format!("revoke d {} --yes", senior.key), "op")?;
    ann.receive("d", &junior)?;
    ann.up()?;
    lose_a_charter(&sandbox, &[&ann], Some(&removal), [&bob, &ann])?;
    assert_eq!(standing(&ann, &senior)?, "contestable");

    ann.run("repair d --yes")?;
    assert!(!concerns(&ann)?.contains(&"lost_charter".into()));
    assert_eq!(standing(&ann, &senior)?, "final");
    Ok(())
}

#[test]
fn a_demoted_trustee_can_vote_to_supersede_a_lost_charter() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, bob, mut cy] = trustees(&sandbox, ["Ann", "Bob", "Cy"])?;
    ann.run(&format!("grant d {} --role editor --yes", cy.key))?;
    cy.receive("d", &ann)?;
    cy.up()?;
    lose_a_charter(&sandbox, &[&ann, &bob], None, [&bob, &cy])?;
    cy.run("repair d --yes")?;
    assert!(cy.run("repair d --yes").is_err(), "the vote has been cast");
    Ok(())
}

#[test]
fn a_move_heeds_a_demotion_of_which_only_word_has_come() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    bob.up()?;
    let mut anns = Intruder::on(&sandbox, &ann)?;
    let known = anns.dossier.graph().ledger().len();
    anns.sign_deeds([revocation_of(&cy)?, Deed::Grant(cy.key.parse()?, Role::Reader)])?;
    anns.client(&bob)?.tell(&Message::Notices(anns.notices_since(known)))?;
    bob.run("move d --yes")?;
    assert_eq!(standing(&bob, &cy)?, "reader");
    Ok(())
}

/// Ann removes the other two trustees, who have typed what nobody else has, and go on typing.
fn vote_out_the_founder(is_only_word: bool) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut ann, mut bob, mut cy] = trustees(&sandbox, ["Ann", "Bob", "Cy"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    dee.run("edit d notes --at 0 --insert Dee.")?;
    bob.receive("d", &dee)?;
    for trustee in [&mut bob, &mut cy] {
        trustee.run(&format!("edit d notes --at 0 --insert {}.", trustee.name))?;
        trustee.up()?;
    }
    if is_only_word {
        let mut anns = Intruder::on(&sandbox, &ann)?;
        let (known, deeds) =
            (anns.dossier.graph().ledger().len(), [revocation_of(&cy)?, revocation_of(&bob)?]);
        anns.sign_deeds(deeds)?;
        let word = Message::Notices(anns.notices_since(known));
        [&bob, &cy].into_iter().try_for_each(|it| anns.client(it)?.tell(&word))?;
    } else {
        [&cy, &bob]
            .into_iter()
            .try_for_each(|it| ann.run(&format!("revoke d {} --yes", it.key)).map(drop))?;
        [&bob, &cy].into_iter().try_for_each(|it| it.receive("d", &ann))?;
    }
    assert_eq!([standing(&bob, &bob)?, standing(&bob, &cy)?], ["contestable"; 2]);

    for (voter, other) in [(&bob, &cy), (&cy, &bob), (&bob, &cy), (&cy, &bob)] {
        if standing(voter, &ann)? != "final" {
            voter.run("write-anyway d")?;
            _ = voter.run("edit d notes --at 0 --insert Typing.");
            voter.run(&format!("vote-out d {} --yes --show-to {}", ann.key, other.key))?;
            _ = voter.sync("d", other);
        }
    }
    ann.up()?;
    bob.sync("d", &cy)?;
    for trustee in [&bob, &cy] {
        assert_eq!([standing(trustee, &ann)?, standing(trustee, trustee)?], ["final", "admin"]);
        let text = trustee.run("cat d notes")?;
        assert!(["The tide", "Dee.", "Bob.", "Cy."].iter().all(|it| text.contains(it)), "{text}");
    }
    assert!(!reads_news_at(&ann, &cy)?);
    Ok(())
}

#[test]
fn trustees_vote_out_a_founder_who_has_removed_them_all() -> Result<()> {
    vote_out_the_founder(false)
}

#[test]
fn trustees_vote_out_a_founder_who_has_cut_them_all_off_by_notice() -> Result<()> {
    vote_out_the_founder(true)
}
