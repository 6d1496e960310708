//! Lists are whole, or say that they are not, and call things what they were.

use anyhow::Result;
use tideline_core::{Deed, Role, Signer};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal, write_unchecked};

#[test]
fn the_permission_history_is_listed_from_the_founding_however_long_it_is() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let clerk = Laptop::new(&sandbox, "Clerk")?.key.parse()?;
    write_unchecked(&sandbox, &ann, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        (0..1001).try_for_each(|_| author.deed(&Deed::Grant(clerk, Role::Reader)).map(drop))?;
        author.seal()?.commit();
        Ok(())
    })?;
    let history = ann.run("permissions d")?;
    assert!(history.contains("made the dossier"));
    assert_eq!(history.matches(" reader").count(), 1001);
    Ok(())
}

#[test]
fn the_permission_history_tells_a_demotion_from_a_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let hana = colleague(&sandbox, &ann, "Hana", "admin")?;
    let grant = |role| ann.run(&format!("grant d {} --role {role} --yes", hana.key));
    grant("editor")?;
    let history = ann.run("permissions d")?;
    assert!(history.contains("from admin to editor") && !history.contains("removed"), "{history}");

    ann.run("revoke d Hana --yes")?;
    // Claimed times are in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    grant("reader")?;
    let history = ann.run("permissions d")?;
    assert!(history.contains("removed Hana") && !history.contains("to reader"), "{history}");
    Ok(())
}

#[test]
fn a_name_that_fits_many_people_says_that_not_all_are_listed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    for seed in 1..=6 {
        let key = Signer::from_seed([seed; 32]).key();
        ann.run(&format!("grant d {key} --role reader --name Clerk --yes"))?;
    }
    let said = refusal(&ann, "revoke d Clerk --yes")?;
    assert_eq!(said.matches("“Clerk”").count(), 5, "{said}");
    assert!(said.contains("or another"), "{said}");
    Ok(())
}

#[test]
fn collisions_past_the_limit_of_a_list_are_counted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let folder = sandbox.path().join("lease");
    std::fs::create_dir(&folder)?;
    let import = |laptop: &Laptop, rent: u32| {
        let clauses = (0..203).map(|unit| format!("Unit {unit} costs {rent} pounds a year.\n"));
        std::fs::write(folder.join("Lease.md"), String::from_iter(clauses))?;
        laptop.run(&format!("import d {}", folder.display()))
    };
    import(&ann, 400)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    import(&ann, 500)?;
    import(&ben, 900)?;
    ann.receive("d", &ben)?;
    let listed = ann.run("collisions d")?;
    assert!(listed.contains("203 collisions") && listed.contains("Only 200 are listed"));
    let warning = ann
        .command(&format!("export d {}", sandbox.path().join("out").display()))?
        .output()?
        .stderr;
    assert!(String::from_utf8(warning)?.contains("and 193 more"));
    Ok(())
}
