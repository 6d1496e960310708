//! A yes signs exactly what was shown, and success means that all of it was signed.

use std::process::Stdio;

use anyhow::Result;
use serde_json::{Value, json};
use tideline_core::Deed;
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, connect, founder, refusal, standing, terminal::agreeing_after, write_unchecked,
};

/// Everyone gets all that any of them holds.
pub fn meet([first, others @ ..]: &[&Laptop; 4]) -> Result<()> {
    others.iter().try_for_each(|other| first.receive("d", other))?;
    others.iter().try_for_each(|other| other.receive("d", first))
}

/// Ann, Ben and Cat, who are admins in that order and all trustees, and Dee, an editor.
pub fn board(sandbox: &Sandbox) -> Result<[Laptop<'_>; 4]> {
    let [ann, ben, cat] = ["Ann", "Ben", "Cat"].map(|name| Laptop::new(sandbox, name));
    let (ann, ben, cat) = (ann?, ben?, cat?);
    let trustees = [&ann, &ben, &cat].map(|it| format!("--trustee {}", it.key));
    ann.run(&format!("new d {}", trustees.join(" ")))?;
    ann.run("edit d notes --at 0 --insert 'The tide'")?;
    for trustee in [&ben, &cat] {
        ann.run(&format!("name d {} {}", trustee.key, trustee.name))?;
    }
    let dee = colleague(sandbox, &ann, "Dee", "editor")?;
    [&ben, &cat].into_iter().try_for_each(|trustee| trustee.receive("d", &ann))?;
    Ok([ann, ben, cat, dee])
}

fn text(laptop: &Laptop) -> Result<String> {
    laptop.run("cat d notes")
}

#[test]
fn a_yes_keeps_nothing_that_its_subject_signs_at_the_prompt() -> Result<()> {
    for since in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        let junk = mal.field("edit d notes --at 0 --insert Junk", "op")?;
        ann.receive("d", &mal)?;
        let (puppet, grandchild) = (Laptop::new(&sandbox, "Pup")?, Laptop::new(&sandbox, "Kid")?);
        let line =
            if since { format!("revoke d Mal --since {junk}") } else { "revoke d Mal".into() };

        let said = agreeing_after(&ann, &line, || {
            mal.receive("d", &ann)?;
            mal.run("edit d notes --at 0 --insert Late")?;
            mal.run("revoke d Dee --yes")?;
            mal.run(&format!("grant d {} --role admin", puppet.key))?;
            puppet.receive("d", &mal)?;
            puppet.run(&format!("grant d {} --role editor", grandchild.key))?;
            ann.receive("d", &puppet)
        })??;

        assert!(said.contains("while you were deciding") && said.contains("Late"), "{said}");
        assert_eq!(standing(&ann, &mal)?, "final");
        let members = json!({ &ann.key: "admin", &dee.key: "editor" });
        assert_eq!(ann.json("members d")?["members"], members);
        assert_eq!(text(&ann)?, if since { "The tide" } else { "JunkThe tide" });
        dee.receive("d", &ann)?;
        assert_eq!(dee.field("status d", "digest")?, ann.field("status d", "digest")?);
    }
    Ok(())
}

#[test]
fn a_yes_holds_however_long_everyone_has_typed_meanwhile() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    dee.run("edit d notes --at 0 --insert Seen")?;
    ann.receive("d", &dee)?;
    ann.up()?;
    let type_on = |laptop: &Laptop| {
        let (api, keystroke) =
            (laptop.process()?.api(), json!({ "document": "other", "at": 0, "insert": "x" }));
        (0..300).try_for_each(|_| api.post::<Value>("/dossiers/d/edit", &keystroke).map(drop))
    };
    agreeing_after(&ann, "revoke d Dee", || {
        dee.run("edit d notes --at 4 --insert Unseen")?;
        ann.receive("d", &dee)?;
        type_on(&ann)
    })??;
    ann.down()?;
    ann.run("verify d")?;
    let ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    assert_eq!((text(&ben)?, standing(&ben, &dee)?), ("SeenThe tide".into(), "final".into()));
    Ok(())
}

#[test]
fn a_yes_signs_nothing_once_someone_else_has_changed_its_effect() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "reader")?;
    ben.receive("d", &ann)?;
    cat.receive("d", &ann)?;
    let removal = ben.field("revoke d Cat", "op")?;
    ann.receive("d", &ben)?;

    // Undoing Cat's removal would now also let stand what she has signed since.
    let refused = agreeing_after(&ann, &format!("revoke d Ben --since {removal}"), || {
        cat.run("revoke d Dee --yes")?;
        ann.receive("d", &cat)
    })?;
    assert!(refused.is_err_and(|error| error.to_string().contains("nothing was signed")));
    assert_eq!([standing(&ann, &ben)?, standing(&ann, &dee)?], ["admin", "reader"]);
    Ok(())
}

#[test]
fn confirming_endorses_the_revocation_that_was_shown_and_no_other() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let chapter = dee.field("edit d notes --at 0 --insert Chapter", "op")?;
    meet(&[&ann, &mal, &ben, &dee])?;
    ben.run("revoke d Dee --yes")?;
    ann.run("revoke d Mal --yes")?;
    ann.run("revoke d Ben --yes")?;
    dee.run("edit d notes --at 0 --insert Postscript")?;
    ann.receive("d", &ben)?;
    ann.receive("d", &dee)?;

    agreeing_after(&ann, "confirm d Dee", || {
        mal.run(&format!("revoke d Dee --since {chapter} --yes"))?;
        ann.receive("d", &mal)
    })??;
    assert_eq!((text(&ann)?, standing(&ann, &dee)?), ("ChapterThe tide".into(), "final".into()));
    Ok(())
}

#[test]
fn a_contest_shows_a_removed_trustee_the_text_only_if_she_is_named() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, cat, _] = board(&sandbox)?;
    ann.run("revoke d Ben --yes")?;
    cat.receive("d", &ann)?;
    cat.run("grant d Ben --role editor --yes")?;
    ann.receive("d", &cat)?;
    ann.run("revoke d Cat --yes")?;
    ben.receive("d", &ann)?;
    let operations = crate::count(&ben, "operations")?;
    for unnamed in ["contest d --yes", "contest d --json", "contest d --yes --show-to Ann"] {
        let refused = ben.run(unnamed).expect_err(unnamed).to_string();
        assert!(refused.contains(&format!("--show-to {}", cat.key)), "{refused}");
    }
    ben.up()?;
    let api = ben.process()?.api();
    let preview: Value = api.post("/dossiers/d/preview", &json!("contest"))?;
    assert_eq!(preview["shown_to"][0]["key"], cat.key);
    let consent = json!({ "act": "contest", "shown": preview["outline"] });
    assert!(api.post::<Value>("/dossiers/d/sign", &consent).is_err());
    assert!(api.post::<Value>("/dossiers/d/contest", &json!(null)).is_err());
    assert_eq!(crate::count(&ben, "operations")?, operations);

    let shown = ben.run(&format!("contest d --yes --show-to {}", cat.key))?;
    assert!(shown.contains("your computer will show Cat"), "{shown}");
    Ok(())
}

#[test]
fn one_yes_cannot_be_signed_twice() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up()?;
    let (api, act) = (ann.process()?.api(), json!({ "revoke": { "who": "Dee" } }));
    let preview: Value = api.post("/dossiers/d/preview", &act)?;
    let consent = json!({ "act": act, "shown": preview["outline"] });
    assert_eq!(api.post::<Value>("/dossiers/d/sign", &consent)?["removal"], "final");
    assert!(api.post::<Value>("/dossiers/d/sign", &consent).is_err());
    Ok(())
}

#[test]
fn approving_grants_the_role_that_was_shown_and_never_guesses_between_links() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mut rex) = (founder(&sandbox)?, Laptop::new(&sandbox, "Rex")?);
    ann.up()?;
    rex.up()?;
    let for_cat = ann.field("invite d --role admin --name Cat", "link")?;
    let for_rex = ann.field("invite d --role reader --name Rex", "link")?;
    let api = rex.process()?.api();
    let ask_with = |link: &str| _ = api.post::<Value>("/join", &json!({ "ticket": link }));
    ask_with(&for_rex);

    let approve = format!("approve d {}", rex.key);
    let said = agreeing_after(&ann, &approve, || {
        ask_with(&for_cat);
        assert!(refusal(&ann, &format!("{approve} --yes"))?.contains("several links"));
        assert!(ann.json(&approve).is_err());
        Ok(())
    })??;
    assert!(said.contains("would be reader"), "{said}");
    assert_eq!(standing(&ann, &rex)?, "reader");
    Ok(())
}

#[test]
fn an_act_is_finished_though_nobody_reads_what_it_prints() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    for (name, line) in [("Dee", "revoke d Dee --yes"), ("Eve", "revoke --everywhere Eve --yes")] {
        let subject = colleague(&sandbox, &ann, name, "editor")?;
        let (reader, writer) = std::io::pipe()?;
        drop(reader);
        assert!(ann.command(line)?.stdin(Stdio::null()).stdout(writer).status()?.success());
        assert_eq!(standing(&ann, &subject)?, "final");
    }
    Ok(())
}

#[test]
fn a_quorum_who_each_vote_someone_out_have_carried_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat, dee] = board(&sandbox)?;
    let said = ben.run("vote-out d Dee --yes")?;
    assert!(said.contains("It has your vote, and needs 1 more"), "{said}");
    cat.receive("d", &ben)?;
    cat.run("vote-out d Dee --yes")?;

    ann.run("revoke d Ben --yes")?;
    ann.run("revoke d Cat --yes")?;
    ann.receive("d", &cat)?;
    assert_eq!(standing(&ann, &dee)?, "final");
    Ok(())
}

#[test]
fn since_holds_though_a_colleague_has_begun_without_it() -> Result<()> {
    for (verb, robbed) in [("replace-key", 2), ("replace-key", 3), ("vote-out", 2), ("vote-out", 3)]
    {
        let sandbox = Sandbox::new()?;
        let people = board(&sandbox)?;
        let ([ann, ben, ..], robbed) = (&people, &people[robbed]);
        let new_key =
            if verb == "vote-out" { String::new() } else { Laptop::new(&sandbox, "New")?.key };
        let theft = robbed.field("edit d notes --at 0 --insert Forged", "op")?;
        ann.receive("d", robbed)?;
        let line = format!("{verb} d {} {new_key} --yes", robbed.key);
        ann.run(&line)?;
        ben.receive("d", ann)?;
        ben.run(&format!("{line} --since {theft}"))?;
        assert_eq!(text(ben)?, "The tide", "{verb} of {}", robbed.name);

        // Whoever began can join in, and then no further step is missing.
        ann.receive("d", ben)?;
        if verb == "vote-out" || robbed.name == "Cat" {
            ann.run(&format!("{line} --since {theft}"))?;
        }
        ben.receive("d", ann)?;
        ann.receive("d", ben)?;
        assert_eq!((text(ann)?, standing(ann, robbed)?), ("The tide".into(), "final".into()));
    }
    Ok(())
}

#[test]
fn since_is_refused_where_it_would_leave_the_work_in_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let theft = dee.field("edit d notes --at 0 --insert Forged", "op")?;
    ann.receive("d", &dee)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let complaint = refusal(&ben, &format!("revoke d Dee --since {theft} --yes"))?;
    assert!(complaint.contains("before your own appointment"), "{complaint}");
    assert_eq!(standing(&ben, &dee)?, "editor");
    Ok(())
}

#[test]
fn a_new_admin_cannot_reach_back_to_long_work_whether_or_not_a_colleague_held_it() -> Result<()> {
    for is_connected in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        ann.run(&format!("edit d notes --at 0 --insert {}", "a".repeat(9000)))?;
        if is_connected {
            connect(&mut ann, &mut dee)?;
        }
        let ben = Laptop::new(&sandbox, "Ben")?;
        ann.run(&format!("grant d {} --role admin", ben.key))?;
        ben.receive("d", &ann)?;
        write_unchecked(&sandbox, &ben, |dossier, signer| {
            let mut author = dossier.author(signer, 0);
            author.deed(&Deed::Revoke(ann.key.parse()?, Vec::new()))?;
            author.seal()?.commit();
            Ok(())
        })?;
        assert_eq!(standing(&ben, &ann)?, "contestable");
        assert!(text(&ben)?.len() >= 9000, "Ben has reached back");
    }
    Ok(())
}

#[test]
fn since_is_refused_wherever_it_points_if_later_work_would_stay() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let last_good = ann.field("edit d notes --at 0 --insert Good", "op")?;
    dee.run("edit d notes --at 0 --insert Forged")?;
    let puppet = Laptop::new(&sandbox, "Pup")?;
    let appointment = mal.field(&format!("grant d {} --role editor", puppet.key), "op")?;
    [&dee, &mal].into_iter().try_for_each(|other| ann.receive("d", other))?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    for line in [format!("Dee --since {last_good}"), format!("Mal --since {appointment}")] {
        let complaint = refusal(&ben, &format!("revoke d {line} --yes"))?;
        assert!(complaint.contains("before your own appointment"), "{complaint}");
        ann.run(&format!("revoke d {line} --yes"))?;
    }
    Ok(())
}

#[test]
fn a_yes_is_not_stopped_by_an_old_key_that_its_subject_promotes_or_by_a_bystander() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = colleague(&sandbox, &ann, "Old", "reader")?;
    let (puppet, guest) = (Laptop::new(&sandbox, "Pup")?, Laptop::new(&sandbox, "Guest")?);
    agreeing_after(&ann, "revoke d Mal", || {
        mal.receive("d", &ann)?;
        mal.run(&format!("grant d {} --role admin", old.key))?;
        old.receive("d", &mal)?;
        old.run(&format!("grant d {} --role admin", puppet.key))?;
        ben.receive("d", &old)?;
        ben.run(&format!("grant d {} --role reader", guest.key))?;
        ann.receive("d", &ben)
    })??;
    let members =
        json!({ &ann.key: "admin", &ben.key: "admin", &old.key: "reader", &guest.key: "reader" });
    assert_eq!(ann.json("members d")?["members"], members);
    Ok(())
}

#[test]
fn a_yes_says_so_when_its_subject_has_struck_first_and_stays() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let said = agreeing_after(&ben, "revoke d Mal", || {
        mal.receive("d", &ben)?;
        mal.run("revoke d Ben --yes")?;
        ben.receive("d", &mal)
    })??;
    assert!(said.contains("is still admin, whatever you were shown"), "{said}");
    Ok(())
}

#[test]
fn the_outline_of_one_act_signs_nothing_when_it_comes_with_another() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.up()?;
    let api = ann.process()?.api();
    let preview: Value = api.post("/dossiers/d/preview", &json!({ "revoke": { "who": "Dee" } }))?;
    let consent = json!({ "act": { "revoke": { "who": "Eve" } }, "shown": preview["outline"] });
    assert!(api.post::<Value>("/dossiers/d/sign", &consent).is_err());
    assert_eq!([standing(&ann, &dee)?, standing(&ann, &eve)?], ["editor"; 2]);
    Ok(())
}

/// Ann removes Cat and Ben while Ben, who has heard of neither removal, moves to vote her out.
#[test]
fn a_removal_that_arrives_after_a_vote_shows_its_subject_nothing_unasked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, cat, dee] = board(&sandbox)?;
    ["Cat", "Ben"].iter().try_for_each(|it| ann.run(&format!("revoke d {it} --yes")).map(drop))?;
    dee.run("edit d notes --at 0 --insert SECRET")?;
    ben.receive("d", &dee)?;
    ben.run(&format!("vote-out d {} --yes", ann.key))?;
    ben.receive("d", &ann)?;
    ben.up()?;
    _ = cat.sync("d", &ben);
    assert!(!text(&cat)?.contains("SECRET"), "Cat has read on");

    // Ann cannot stop the vote that way: Ben is asked, and his answer outlasts a restart.
    let status = ben.json("status d")?;
    let mut alerts = status["alerts"].as_array().into_iter().flatten();
    let question = alerts.find(|it| it["concern"] == "awaits_showing").expect("Ben is asked");
    let motion = question["remedy"]["vote"]["op"].as_str().unwrap_or_default();
    assert!(crate::refusal(&ben, &format!("vote d {motion} --yes"))?.contains("--show-to"));
    ben.down()?;
    ben.run(&format!("vote d {motion} --yes --show-to Cat"))?;
    ben.up()?;
    assert!(!ben.run("status d")?.contains("needs the vote of Cat"));
    _ = cat.sync("d", &ben);
    assert!(text(&cat)?.contains("SECRET"));
    cat.run(&format!("vote-out d {} --yes", ann.key))?;
    _ = cat.sync("d", &ben);
    assert_eq!([standing(&ben, &ben)?, standing(&ben, &cat)?], ["admin", "admin"]);
    Ok(())
}

#[test]
fn a_grant_that_casts_no_vote_refuses_to_name_a_motion() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = crate::founder(&sandbox)?;
    let ben = crate::colleague(&sandbox, &ann, "Ben", "editor")?;
    let removal = ann.field("revoke d Ben", "op")?;
    for option in ["--drop", "--uphold"] {
        let grant = format!("grant d {} --role editor --yes {option} {removal}", ben.key);
        assert!(crate::refusal(&ann, &grant)?.contains("casts no vote"));
    }
    Ok(())
}

#[test]
fn the_preview_of_a_removal_says_what_could_still_be_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = crate::founder(&sandbox)?;
    let mut cat = crate::colleague(&sandbox, &ann, "Cat", "editor")?;
    let ben = crate::colleague(&sandbox, &ann, "Ben", "admin")?;
    for name in ["deed", "lease"] {
        std::fs::write(sandbox.path().join(name), name)?;
        cat.run(&format!("attach d {name}"))?;
    }
    cat.receive("d", &ann)?;
    cat.up()?;
    ben.sync("d", &cat)?;
    ben.run("fetch d lease copy")?;
    cat.down()?;
    let said = ben.run("revoke d Cat --yes")?;
    for words in ["the file of “deed”.", "only on this computer", "it lapses if a more senior"]
    {
        assert!(said.contains(words), "{said}");
    }
    assert!(!ann.run("revoke d Cat --yes")?.contains("lapses"));
    Ok(())
}

#[test]
fn a_removal_that_can_lapse_is_not_called_final_without_saying_so() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Mal", "editor")?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    assert_eq!(ben.json("revoke d Mal")?["may_lapse"], true);
    assert!(ann.json("revoke d Dee")?["may_lapse"].is_null());
    assert!(!ann.run("members d")?.contains("lapses"));
    ann.receive("d", &ben)?;
    assert!(ann.run("members d")?.contains("lapses"));
    ann.run("confirm d Mal --yes")?;
    assert!(!ann.run("members d")?.contains("lapses"));
    Ok(())
}
