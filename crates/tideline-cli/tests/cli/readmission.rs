//! No route lets a removed key back in unasked.

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal, standing};

#[test]
fn a_late_replacement_undoes_neither_a_removal_nor_a_demotion_of_the_new_key() -> Result<()> {
    for (blow, fate) in [("revoke d KEY", "removed"), ("grant d KEY --role reader", "demoted")] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let (dee, new) =
            (colleague(&sandbox, &ann, "Dee", "admin")?, Laptop::new(&sandbox, "New")?);
        let replace = format!("replace-key d {} {} --yes", dee.key, new.key);
        ann.run(&replace)?;
        ann.json(&blow.replace("KEY", &new.key))?;
        let before = ann.json("members d")?;
        for line in [replace.clone(), format!("--json {replace}")] {
            let said = format!("{:#}", ann.run(&line).expect_err("it was signed"));
            assert!(said.contains(&format!("has been {fate}")), "{said}");
        }
        assert_eq!(ann.json("members d")?, before);
    }
    Ok(())
}

#[test]
fn a_replaced_or_renamed_key_comes_back_only_by_name() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (rob, ben) =
        (colleague(&sandbox, &ann, "Rob", "reader")?, colleague(&sandbox, &ann, "Ben", "editor")?);
    ann.json(&format!("replace-key d Rob {}", Laptop::new(&sandbox, "New")?.key))?;
    ann.json("revoke d Ben")?;
    for (who, name, warning) in [(&rob, "", "stolen laptop"), (&ben, "--name Dora", "“Ben”")] {
        let grant = format!("grant d {} --role reader {name} --yes", who.key);
        for line in [grant.clone(), format!("--json {grant}")] {
            let said = format!("{:#}", ann.run(&line).expect_err("it was signed"));
            assert!(said.contains(warning) && said.contains("--readmit"), "{said}");
        }
        assert_eq!(standing(&ann, who)?, "final");
        ann.run(&format!("{grant} --readmit {}", who.key))?;
        assert_eq!(standing(&ann, who)?, "reader");
    }
    Ok(())
}

#[test]
fn a_grant_says_that_its_key_was_removed_even_before_a_move() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (ben, dee) =
        (colleague(&sandbox, &ann, "Ben", "editor")?, colleague(&sandbox, &ann, "Dee", "editor")?);
    let old = ann.field("status d", "dossier")?;
    ann.json("revoke d Ben")?;
    let new = ann.field("move d --yes", "dossier")?;
    let said = refusal(&ann, &format!("replace-key {new} {} {} --yes", dee.key, ben.key))?;
    assert!(said.contains("has been removed"), "{said}");
    for dossier in [new, old] {
        let granted = ann.json(&format!("grant {dossier} {} --role editor", ben.key))?;
        assert!(granted["cautions"].to_string().contains("This key was removed"), "{granted}");
    }
    Ok(())
}
