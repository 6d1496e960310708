//! Lists are whole, or say that they are not, and call things what they were.

use anyhow::Result;
use tideline_core::{Deed, Role};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, write_unchecked};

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
