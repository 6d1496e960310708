//! A removal follows its subject to a new key, through further replacements, moves and other dossiers.

use anyhow::Result;
use tideline_api::bundle::{Bundle, Extent};
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, copy_of, founder,
    moving_steps::{concerns, gets_news, id_of},
    refusal,
};

/// Has `admin` give the owner of `old` a new key. Gives that, and what the command said.
fn replace<'a>(
    sandbox: &'a Sandbox,
    admin: &Laptop,
    dossier: &str,
    old: &Laptop,
) -> Result<(Laptop<'a>, String)> {
    let new = Laptop::new(sandbox, &format!("After{}", &old.key[..8]))?;
    let said = admin.run(&format!("replace-key {dossier} {} {} --yes", old.key, new.key))?;
    Ok((new, said))
}

#[test]
fn replacing_a_barred_key_or_its_guests_passes_the_bar_on_and_says_so() -> Result<()> {
    for role in ["editor", "admin"] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", role)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let (second, _) = replace(&sandbox, &ben, "d", &mal)?;
        second.receive("d", &ben)?;
        let guest = (role == "admin")
            .then(|| colleague(&sandbox, &second, "Guest", "editor"))
            .transpose()?;
        ann.run("revoke d Mal --yes")?;
        ann.receive("d", &second)?;
        ann.up()?;
        let old = guest.as_ref().unwrap_or(&second);
        let (new, said) = replace(&sandbox, &ann, "d", old)?;
        assert!(said.contains("will be barred too"), "{said}");
        assert!(!gets_news(&new, &ann, "d")?);
        ann.run(&format!("grant d {} --role editor --yes", new.key))?;
        let (newest, said) = replace(&sandbox, &ann, "d", &new)?;
        assert!(!said.contains("barred") && gets_news(&newest, &ann, "d")?, "{said}");
    }
    Ok(())
}

#[test]
fn a_move_frees_neither_a_key_that_was_replaced_across_a_removal_nor_its_guest() -> Result<()> {
    for moves_first in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let first = id_of(&ann)?;
        let old = if moves_first { ben.field("move d --yes", "dossier")? } else { first.clone() };
        let (second, _) = replace(&sandbox, &ben, &old, &mal)?;
        second.receive(&old, &ben)?;
        let (guest, mut cat) = (Laptop::new(&sandbox, "Guest")?, Laptop::new(&sandbox, "Cat")?);
        second.run(&format!("grant {old} {} --role editor --yes", guest.key))?;
        ben.receive(&old, &second)?;
        let new = ben.field(&format!("move {old} --yes"), "dossier")?;
        ben.run(&format!("grant {new} {} --role editor --yes", cat.key))?;
        ann.run("revoke d Mal --yes")?;
        ann.receive(&new, &ben)?;
        assert!(concerns(&ann, &new)?.contains(&"barred".into()));

        // Cat has only the records.
        cat.receive(&new, &ann)?;
        cat.up()?;
        assert!(!gets_news(&second, &cat, &new)? && !gets_news(&guest, &cat, &new)?);
        ann.run(&format!("move {new} --waive {}", second.key))?;
        cat.receive(&new, &ann)?;
        assert!(gets_news(&second, &cat, &new)?);
    }
    Ok(())
}

#[test]
fn whoever_has_seen_a_new_key_let_in_removes_only_the_old_one_from_before_a_move() -> Result<()> {
    for moves_again in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        let mut new = ann.field("move d --yes", "dossier")?;
        let (second, _) = replace(&sandbox, &ann, &new, &dee)?;
        let (third, _) = replace(&sandbox, &ann, &new, &second)?;
        if moves_again {
            new = ann.field(&format!("move {new} --yes"), "dossier")?;
        }
        let said = ann.json(&format!("revoke --everywhere {}", dee.key))?.to_string();
        assert!(said.contains("where that key was replaced"), "{said}");
        ann.up()?;
        assert!(gets_news(&third, &ann, &new)? && concerns(&ann, &new)?.is_empty());
    }
    Ok(())
}

#[test]
fn a_removal_everywhere_fails_while_its_subject_has_a_place_by_another_key() -> Result<()> {
    for names_the_old_key in [true, false] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        ann.run("new other")?;
        let invite = format!("grant other {} --role editor --yes", mal.key);
        ann.run(&invite)?;
        let (second, _) = replace(&sandbox, &ann, "d", &mal)?;
        let (named, other) = if names_the_old_key { (&mal, &second) } else { (&second, &mal) };
        let said = refusal(&ann, &format!("revoke --everywhere {} --yes", named.key))?;
        assert!(said.contains(&other.key), "{said}");
        ann.run(&format!("revoke --everywhere {} --yes", other.key))?;

        ann.run(&invite)?;
        ann.run(&format!("grant d {} --role editor --yes", second.key))?;
        ann.run(&format!("revoke --everywhere {} --keep {} --yes", mal.key, second.key))?;
    }
    Ok(())
}

#[test]
fn word_of_a_removal_bars_a_new_key_until_an_admin_who_has_that_word_keeps_it() -> Result<()> {
    for has_heard in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let mut ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let earlier = copy_of(&sandbox, &ann)?;
        ann.run("revoke d Mal --yes")?;
        let copy = copy_of(&sandbox, &ann)?;
        let removal = copy.graph().ledger().revocations_of(mal.key.parse()?)[0];
        let packs = earlier.graph().packs(&mut Default::default(), &earlier.graph().whole())?;
        let (packs, notices) = (
            packs.iter().map(Vec::as_slice).collect(),
            Vec::from_iter(copy.permissions().notice(removal)),
        );
        let word = Bundle {
            dossier: copy.id(),
            extent: Extent::Whole,
            packs,
            notices,
            awaited: Vec::new(),
            stranded: Vec::new(),
        };
        std::fs::write(sandbox.path().join("word"), word.encode())?;

        has_heard.then(|| ben.run("bundle read word")).transpose()?;
        let (new, _) = replace(&sandbox, &ben, "d", &mal)?;
        ben.run("bundle read word")?;
        ben.up()?;
        assert_eq!(gets_news(&new, &ben, "d")?, has_heard);
        if !has_heard {
            let said = ben.run(&format!("grant d {} --role editor --yes", new.key))?;
            assert!(!said.contains("will be excluded") && gets_news(&new, &ben, "d")?, "{said}");
        }
        new.run("edit d notes --at 0 --insert Mine")?;
        ben.receive("d", &ann)?;
        assert!(gets_news(&new, &ben, "d")? && ben.run("cat d notes")?.contains("Mine"));
    }
    Ok(())
}
