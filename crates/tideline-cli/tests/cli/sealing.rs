//! A sealed home gives away nothing without its passphrase, and the recovery phrase brings it back.

use std::{fs, path::Path};

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{colleague, founder, import, refusal};

const RIGHT: &str = "--passphrase-file right";

/// Seals a home, and leaves its recovery phrase in the file `phrase`.
fn seal(sandbox: &Sandbox, laptop: &Laptop) -> Result<()> {
    fs::write(sandbox.path().join("right"), "pier gull rope lantern\n")?;
    fs::write(sandbox.path().join("wrong"), "pier gull rope\n")?;
    Ok(fs::write(sandbox.path().join("phrase"), laptop.field(&format!("{RIGHT} seal"), "phrase")?)?)
}

pub fn any_file_holds(folder: &Path, secret: &[u8]) -> Result<bool> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let holds = match path.is_dir() {
            true => any_file_holds(&path, secret)?,
            false if !path.is_file() => false,
            false => fs::read(&path)?.windows(secret.len()).any(|bytes| bytes == secret),
        };
        if holds {
            return Ok(true);
        }
    }
    Ok(false)
}

#[test]
fn a_home_that_is_sealed_while_it_runs_holds_no_text_name_or_key() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.run("id --name Annabel")?;
    import(&sandbox, &ann, "transcript", 1_000_000)?;
    let seed = Home::open(ann.home())?.seed()?;
    assert!(any_file_holds(ann.home(), &seed)?);

    ann.up()?;
    seal(&sandbox, &ann)?;
    // While the peer runs, commands go through it and need no passphrase.
    ann.run("edit d notes --at 8 --insert ' turned at noon'")?;
    assert!(refusal(&ann, "--passphrase-file wrong seal")?.contains("not the passphrase"));
    drop(ann.take_process());
    for secret in [&seed[..], b"The tide", b"turned at noon", b"transcript", b"Annabel"] {
        assert!(!any_file_holds(ann.home(), secret)?, "{}", String::from_utf8_lossy(secret));
    }

    for line in ["cat d notes", "id"] {
        assert!(refusal(&ann, line)?.contains("needs its passphrase"));
    }
    assert!(
        refusal(&ann, "--passphrase-file wrong up --no-open --no-discovery")?
            .contains("not the passphrase")
    );
    assert!(refusal(&ann, "--passphrase-file wrong cat d notes")?.contains("not the passphrase"));
    assert_eq!(ann.run(&format!("{RIGHT} cat d notes"))?, "The tide turned at noon");
    Ok(())
}

#[test]
fn the_phrase_brings_a_key_back_on_a_new_laptop_which_then_fetches_its_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    seal(&sandbox, &dee)?;
    fs::remove_dir_all(dee.home())?;

    let phrase = fs::read_to_string(sandbox.path().join("phrase"))?;
    fs::write(sandbox.path().join("typo"), phrase.replacen(' ', "xq ", 1))?;
    assert!(refusal(&dee, "recover --phrase-file typo")?.contains("word 1 "));
    assert_eq!(dee.field("recover --phrase-file phrase", "key")?, dee.key);

    ann.up()?;
    dee.run(&format!("join {}", ann.field("ticket d", "ticket")?))?;
    dee.run("edit d notes --at 0 --insert 'Back. '")?;
    dee.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "Back. The tide");
    Ok(())
}

#[test]
fn a_key_that_is_back_with_an_old_bundle_says_that_its_copy_may_be_old() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("bundle write d nightly")?;
    seal(&sandbox, &ann)?;
    fs::remove_dir_all(ann.home())?;
    ann.run("recover --phrase-file phrase")?;
    ann.run("bundle read nightly")?;
    assert!(ann.run("status d")?.contains("may be an old one"));
    Ok(())
}

#[test]
fn the_phrase_opens_its_own_home_and_replaces_nobody_elses_key() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    seal(&sandbox, &ann)?;
    dee.run("new hers")?;
    assert!(refusal(&dee, "recover --phrase-file phrase")?.contains("another key"));
    assert_eq!(dee.field("id", "key")?, dee.key);

    ann.run("--passphrase-file wrong recover --phrase-file phrase")?;
    assert!(refusal(&ann, &format!("{RIGHT} cat d notes"))?.contains("not the passphrase"));
    assert_eq!(ann.run("--passphrase-file wrong cat d notes")?, "The tide");

    // With no key at all, a new one would make the dossiers unreadable, so none is made.
    for copy in ["key.sealed", "key.sealed.copy"] {
        fs::remove_file(ann.home().join(copy))?;
    }
    assert!(refusal(&ann, "cat d notes")?.contains("tideline recover"));
    ann.run("recover --phrase-file phrase")?;
    assert_eq!(ann.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn a_passphrase_that_could_be_guessed_is_never_set() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let patterns =
        ["aaaaaaaaaaaa", "tide tide tide", "210987654321", "Password1234!", "qwertyuiopas"];
    for short in patterns.into_iter().chain([&*"e\u{301}".repeat(6), "eleven long"]) {
        fs::write(sandbox.path().join("short"), short)?;
        assert!(refusal(&ann, "seal --new-passphrase-file short")?.contains("could be guessed"));
    }
    assert_eq!(ann.run("cat d notes")?, "The tide");

    seal(&sandbox, &ann)?;
    let mut recovery = std::process::Command::new(tideline_harness::process::program()?);
    recovery.args("--home new --passphrase-file short recover --phrase-file phrase".split(' '));
    let complaint = recovery.current_dir(sandbox.path()).output()?.stderr;
    assert!(String::from_utf8(complaint)?.contains("could be guessed"));
    Ok(())
}

#[test]
fn every_command_says_so_if_it_is_given_a_passphrase_that_protects_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    fs::write(sandbox.path().join("right"), "pier gull rope lantern")?;
    // With a peer running, a second `up` ends by itself.
    ann.up()?;
    for line in ["list", "--json list", "up --no-open --no-discovery"] {
        let said = ann.command(&format!("{RIGHT} {line}"))?.output()?.stderr;
        assert!(String::from_utf8(said)?.contains("has no passphrase"), "{line}");
    }
    Ok(())
}

#[test]
fn a_bundle_can_be_written_into_the_sealed_home_itself() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    seal(&sandbox, &ann)?;
    let file = ann.home().join("d.bundle");
    ann.run(&format!("{RIGHT} bundle write d '{}'", file.display()))?;
    ann.run(&format!("{RIGHT} bundle read '{}'", file.display()))?;
    Ok(())
}

#[test]
fn a_sealed_key_that_is_lost_under_a_running_peer_is_written_again_still_sealed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let seed = Home::open(ann.home())?.seed()?;
    seal(&sandbox, &ann)?;
    let passphrase = sandbox.path().join("right");
    ann.up_with(|command| command.arg("--manual").arg("--passphrase-file").arg(passphrase))?;
    fs::write(ann.home().join("key.sealed"), [0; 112])?;
    fs::remove_file(ann.home().join("key.sealed.copy"))?;
    ann.run("verify d")?;
    drop(ann.take_process());
    assert_eq!(ann.run(&format!("{RIGHT} cat d notes"))?, "The tide");
    assert!(!any_file_holds(ann.home(), &seed)?);
    Ok(())
}

#[test]
fn the_phrase_replaces_a_key_that_has_no_dossiers_and_keeps_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut new) = (founder(&sandbox)?, Laptop::new(&sandbox, "New")?);
    seal(&sandbox, &ann)?;
    new.run("id --name Nobody")?;
    new.up()?;
    new.down()?;
    let unused = Home::open(new.home())?.seed()?;
    assert!(new.run("recover --phrase-file phrase")?.contains("replaces this home's earlier key"));
    new.run("new d")?;
    assert_eq!(new.field("id", "key")?, ann.key);
    assert_eq!(Home::open(new.home().join("replaced-key-1"))?.seed()?, unused);
    Ok(())
}

#[test]
fn a_spoilt_check_of_the_key_does_not_make_it_pass_for_anothers() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (open, check) = (|| Home::open(ann.home()), ann.home().join("records/key-check.record"));
    let seed = open()?.seed()?;
    let rescue = open()?.seal("pier gull rope lantern")?;
    // Any unlocking mends it, and one wrong byte needs no mending.
    fs::write(&check, [7; 32])?;
    open()?.unlock("pier gull rope lantern")?;
    let mut bytes = fs::read(&check)?;
    bytes[5] ^= 1;
    fs::write(&check, bytes)?;
    assert_eq!(open()?.recover(seed, Some(&rescue), None)?, None);
    Ok(())
}

#[test]
fn a_sealed_backup_with_no_dossier_wins_over_a_first_start() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, old) = (sandbox.path().join("new"), Home::open(sandbox.path().join("old"))?);
    let first = Home::open(&new)?.seed()?;
    old.seal("pier gull rope lantern")?;
    for file in ["key.sealed", "key.sealed.copy", "records/key-check.record"] {
        fs::copy(old.path().join(file), new.join(file))?;
    }
    let restored = Home::open(&new)?;
    assert!(restored.needs_passphrase()?);
    restored.unlock("pier gull rope lantern")?;
    assert_eq!(restored.seed()?, old.seed()?);
    assert_eq!(restored.replaced_homes()?[0].seed()?, first);
    Ok(())
}

/// Some text as editors and mail programs may save it.
fn saved_forms(text: &str) -> [Vec<u8>; 4] {
    let marked = format!("\u{feff}{text}\r\n");
    [
        marked.clone().into(),
        format!("\n {} \u{200b}\n\n", text.replace(' ', "\u{a0} ")).into(),
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("{text}\r\n").encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ]
}

#[test]
fn the_file_of_a_passphrase_or_a_phrase_means_the_words_that_are_seen_in_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, file) = (founder(&sandbox)?, sandbox.path().join("saved"));
    seal(&sandbox, &ann)?;
    for form in saved_forms("pier gull rope lantern") {
        fs::write(&file, form)?;
        assert_eq!(ann.run("--passphrase-file saved cat d notes")?, "The tide");
    }
    fs::write(&file, "pier gull rope lantern\nSent from my phone\n")?;
    let line = format!("{RIGHT} seal --new-passphrase-file saved");
    assert!(refusal(&ann, &line)?.contains("more than one line"));

    let phrase = fs::read_to_string(sandbox.path().join("phrase"))?;
    let letter = format!("Dear Annabel,\n\n> {}\n\nYours, Ben", phrase.replacen(' ', "\n> ", 9));
    for form in saved_forms(&phrase).into_iter().chain([letter.into()]) {
        fs::write(&file, form)?;
        assert_eq!(ann.field("recover --phrase-file saved", "key")?, ann.key);
    }
    assert_eq!(ann.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn the_first_24_words_bring_back_only_the_key_and_a_new_passphrase_lengthens_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, new) = (founder(&sandbox)?, Laptop::new(&sandbox, "New")?);
    seal(&sandbox, &ann)?;
    let phrase = fs::read_to_string(sandbox.path().join("phrase"))?;
    let short = Vec::from_iter(phrase.split(' ').take(24)).join(" ");
    fs::write(sandbox.path().join("short"), &short)?;
    assert!(refusal(&ann, "recover --phrase-file short")?.contains("all 36 words"));
    assert_eq!(ann.run(&format!("{RIGHT} cat d notes"))?, "The tide");

    let longer = new.field(&format!("{RIGHT} recover --phrase-file short"), "phrase")?;
    assert!(longer.starts_with(&short) && longer != phrase);
    new.run(&format!("{RIGHT} new hers"))?;
    fs::write(sandbox.path().join("longer"), longer)?;
    assert_eq!(new.field("recover --phrase-file longer", "key")?, ann.key);
    new.run("verify hers").map(drop)
}

#[test]
fn sealing_leaves_an_alert_that_offers_a_new_key_until_it_is_dismissed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    seal(&sandbox, &ann)?;
    assert!(ann.run(&format!("{RIGHT} status d"))?.contains("tideline replace-key"));
    ann.run(&format!("{RIGHT} seal --dismiss"))?;
    assert!(!ann.run(&format!("{RIGHT} status d"))?.contains("replace-key"));
    Ok(())
}
