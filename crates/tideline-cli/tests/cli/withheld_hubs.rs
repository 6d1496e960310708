//! Evidence leaves out the addresses of hubs, and no member's copy is ever without them.

use anyhow::Result;
use tideline_api::bundle::{Bundle, Extent};
use tideline_core::{Pack, Setting};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, copy_of, founder, refusal};

/// A hub that no longer exists, and the password in its address.
const HUB: &str = "hub34fb7f8e6295203b725203efbe01428e4f0f9300536408d653d9f44da33720a8629a6b7c22b105236efc3633fa301097fe2b6@127.0.0.1:9";
const PASSWORD: &str = "29a6b7c22b105236efc3633fa301097f";
const LAST_RELEASE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/exposed-hub");

/// Writes all that `laptop` holds to the file `evidence`, with its hubs withheld.
fn write_withheld(sandbox: &Sandbox, laptop: &Laptop, extent: Extent) -> Result<Vec<Vec<u8>>> {
    let mut copy = copy_of(sandbox, laptop)?;
    copy.withhold_hubs();
    let packs = copy.graph().packs(&mut Default::default(), &copy.graph().whole())?;
    laptop.run("bundle write d whole")?;
    let whole = std::fs::read(sandbox.path().join("whole"))?;
    std::fs::remove_file(sandbox.path().join("whole"))?;
    let slices = packs.iter().map(Vec::as_slice).collect();
    let bytes = Bundle { extent, packs: slices, ..Bundle::decode(&whole)? }.encode();
    assert!(!bytes.windows(PASSWORD.len()).any(|it| it == PASSWORD.as_bytes()));
    std::fs::write(sandbox.path().join("evidence"), bytes)?;
    Ok(packs)
}

#[test]
fn a_reader_of_evidence_sees_the_same_state_and_learns_the_hubs_once_let_in() -> Result<()> {
    for way in ["bundle", "ticket"] {
        let sandbox = Sandbox::new()?;
        let (mut ann, sam) = (founder(&sandbox)?, Laptop::new(&sandbox, "Sam")?);
        ann.run(&format!("hubs d --add {HUB}"))?;
        write_withheld(&sandbox, &ann, Extent::Part)?;
        sam.run("verify evidence --allow-part")?;
        sam.run("bundle read evidence")?;
        assert_eq!(sam.field("status d", "digest")?, ann.field("status d", "digest")?);
        assert!(!sam.json("hubs d")?.to_string().contains(PASSWORD));

        ann.up()?;
        let ticket = ann.field(&format!("grant d {} --role editor", sam.key), "ticket")?;
        match way {
            "bundle" => sam.receive("d", &ann)?,
            _ => sam.run(&format!("join {ticket}")).map(drop)?,
        }
        assert_eq!(sam.json("hubs d")?, ann.json("hubs d")?);
        sam.run("edit d notes --at 0 --insert Mine")?;
        assert!(sam.json("status d")?["damage"].is_null());
    }
    Ok(())
}

#[test]
fn nobody_can_hide_a_hub_from_a_member() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (ben, cat) = (colleague(&sandbox, &ann, "Ben", "editor")?, Laptop::new(&sandbox, "Cat")?);
    ann.run(&format!("grant d {} --role editor", cat.key))?;
    ann.run(&format!("hubs d --add {HUB}"))?;
    for extent in [Extent::Whole, Extent::Part] {
        let packs = write_withheld(&sandbox, &ann, extent)?;
        for member in [&ben, &cat] {
            let said = refusal(member, "bundle read evidence")?;
            assert!(said.contains("leaves out"), "{said}");
        }
        let strict = Pack::decode(&packs[0])?.with_hubs().verify()?;
        assert!(copy_of(&sandbox, &ben)?.stage(&strict).is_err());
    }
    for member in [&ben, &cat] {
        member.receive("d", &ann)?;
        member.run("bundle read evidence")?;
        assert!(member.json("hubs d")?.to_string().contains(PASSWORD));
    }
    Ok(())
}

#[test]
fn files_of_the_last_release_still_verify_and_open_with_their_hub() -> Result<()> {
    for file in ["evidence", "bundle"] {
        let sandbox = Sandbox::new()?;
        let reader = Laptop::new(&sandbox, "Sam")?;
        std::fs::copy(format!("{LAST_RELEASE}/{file}"), sandbox.path().join(file))?;
        reader.run(&format!("verify {file}"))?;
        reader.run(&format!("bundle read {file}"))?;
        assert_eq!(reader.run("cat d notes")?.trim(), "As filed");
        assert_eq!(reader.json("hubs d")?["hubs"][0], HUB);
    }
    Ok(())
}

#[test]
fn a_password_that_cannot_be_left_out_is_given_only_on_request() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    crate::write_unchecked(&sandbox, &ann, |dossier, signer| {
        let edit = dossier.now().set(Setting::ExposedHub(HUB.into(), true));
        let mut author = dossier.author(signer, 0);
        author.edit(&edit)?;
        author.seal()?.commit();
        Ok(())
    })?;
    let version = crate::count(&ann, "operations")?;
    ann.up()?;
    let evidence = |query: &str| {
        ann.process()?.api().get_bytes(&format!("/dossiers/d/evidence/{version}{query}"))
    };
    let complaint = format!("{:#}", evidence("").expect_err("it has the password"));
    assert!(
        complaint.contains("password of the hub") && !complaint.contains(PASSWORD),
        "{complaint}"
    );
    evidence("?with_hub_passwords=true")?;
    ann.run(&format!("hubs d --remove {HUB} --add http://127.0.0.1:9/"))?;
    evidence("").map(drop)
}

/// A version may list someone of whose removal its author had word.
#[test]
fn a_copy_that_was_made_from_evidence_serves_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut sam) = (founder(&sandbox)?, Laptop::new(&sandbox, "Sam")?);
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.run("edit d notes --at 0 --insert Secret")?;
    write_withheld(&sandbox, &ann, Extent::Part)?;
    sam.run("bundle read evidence")?;
    sam.up()?;
    mal.sync("d", &sam).expect_err("Sam's copy is only for reading");
    assert!(sam.run("cat d notes")?.contains("Secret"));
    assert!(!mal.run("cat d notes")?.contains("Secret"));
    Ok(())
}
