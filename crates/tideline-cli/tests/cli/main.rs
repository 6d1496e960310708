//! The program as its users meet it: real processes, sockets and disks, and nothing but its
//! command line and its API.

mod api;
mod bad_input;
mod crashes;
mod damage;
mod evidence;
mod files;
mod log;
mod names;
mod old_formats;
mod permissions;
mod review;
mod room;
mod set_aside;
mod sharing;
mod terminal;
mod trustees;

use anyhow::Result;
use tideline_api::bundle::{Bundle, Extent};
use tideline_core::{Dossier, OpId, Signer};
use tideline_harness::{Laptop, Sandbox};
use tideline_lab::demo;
use tideline_store::Home;

/// Ann, offline, with a dossier `d` whose document `notes` says `The tide`.
fn founder(sandbox: &Sandbox) -> Result<Laptop<'_>> {
    let ann = Laptop::new(sandbox, "Ann")?;
    ann.run("new d")?;
    ann.run("edit d notes --at 0 --insert 'The tide'")?;
    Ok(ann)
}

/// Someone to whom `host` has given a role in `d`, and a copy of it.
fn colleague<'a>(
    sandbox: &'a Sandbox,
    host: &Laptop,
    name: &str,
    role: &str,
) -> Result<Laptop<'a>> {
    let guest = Laptop::new(sandbox, name)?;
    host.run(&format!("grant d {} --role {role} --name {name}", guest.key))?;
    guest.receive("d", host)?;
    Ok(guest)
}

/// Has `author` lose their copy of `d`, write on that of `old`, and hand the result to `holder`.
fn write_a_fork(author: &Laptop, old: &Laptop, holder: &Laptop, nth: usize) -> Result<()> {
    let id: OpId = old.field("status d", "dossier")?.parse()?;
    std::fs::remove_file(Home::open(author.home())?.log_path(&id.0))?;
    // With these gone too, nothing is left to say that anything was lost.
    std::fs::remove_dir_all(author.home().join("records"))?;
    author.receive("d", old)?;
    author.run(&format!("edit d notes --at 0 --insert {nth}"))?;
    holder.receive("d", author)
}

/// Has `laptop` take in operations of its own key that its program would refuse to sign.
fn write_unchecked<T>(
    sandbox: &Sandbox,
    laptop: &Laptop,
    write: impl FnOnce(&mut Dossier, &Signer) -> Result<T>,
) -> Result<T> {
    let file = sandbox.path().join("unchecked");
    laptop.run("bundle write d unchecked")?;
    let bytes = std::fs::read(&file)?;
    let bundle = Bundle::decode(&bytes)?;
    let mut dossier = Dossier::new(bundle.dossier);
    bundle.packs.iter().try_for_each(|pack| dossier.receive(pack).map(drop))?;
    let mut have = dossier.graph().whole();
    let written = write(&mut dossier, &Signer::from_seed(Home::open(laptop.home())?.seed()?))?;
    let packs = dossier.graph().packs(&mut have, &dossier.graph().whole())?;
    let packs = packs.iter().map(Vec::as_slice).collect();
    std::fs::write(&file, Bundle { extent: Extent::Part, packs, ..bundle }.encode())?;
    laptop.run("bundle read unchecked").map(|_| written)
}

/// Runs a command that must fail with a cause and a hint, and returns those.
fn refusal(laptop: &Laptop, line: &str) -> Result<String> {
    let output = laptop.command(line)?.output()?;
    let complaint = String::from_utf8(output.stderr)?;
    assert!(!output.status.success(), "`{line}` succeeded");
    assert!(complaint.starts_with("error: ") && complaint.contains("\n hint: "), "{complaint}");
    Ok(complaint)
}

#[test]
fn every_claim_of_the_demonstration_holds() -> Result<()> {
    demo::run(&demo::Arguments::default())
}
