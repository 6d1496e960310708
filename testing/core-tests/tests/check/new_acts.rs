//! What a restored copy signs is new, so nothing that answered a forgotten operation undoes it.

use anyhow::Result;
use tideline_core::{Deed, Edit, Op, OpId, Role, Setting};
use tideline_core_tests::{delivery::restore, salting_signer_named};

use crate::writer::Writer;

/// Ann, who has written a sentence, and Bob, whom she has made an editor.
fn office() -> Result<[Writer; 2]> {
    let [mut ann, mut bob] = Writer::team(["ann", "bob"], 1, [0; 32])?;
    ann.signer = salting_signer_named("ann");
    ann.appoint(&bob, Role::Editor)?;
    ann.splice(0, 0, "Unpaid.")?;
    bob.hear(&ann)?;
    Ok([ann, bob])
}

/// The same person, on a replica that has just been loaded.
fn reopened(writer: &Writer) -> Result<Writer> {
    Ok(Writer { dossier: restore(&writer.dossier.snapshot(), &writer.dossier)?, ..writer.clone() })
}

#[test]
fn words_that_are_typed_again_survive_the_deletion_of_the_forgotten_ones() -> Result<()> {
    let [backup, mut bob] = office()?;
    let [mut ann, mut restored] = [reopened(&backup)?, reopened(&backup)?];
    ann.type_word(7, " Sue.", false)?;
    bob.hear(&ann)?;
    bob.splice(7, 5, "")?;
    restored.type_word(7, " Sue.", false)?;
    bob.hear(&restored)?;
    assert_eq!(bob.text(), "Unpaid. Sue.");
    Ok(())
}

#[test]
fn a_removal_beats_the_grant_of_a_forgotten_demotion() -> Result<()> {
    let [mut ann, bob] = office()?;
    let mut restored = ann.clone();
    ann.appoint(&bob, Role::Reader)?;
    restored.remove(&bob)?;
    ann.hear(&restored)?;
    assert_eq!(ann.dossier.roster().role(bob.signer.key()), None);
    Ok(())
}

#[test]
fn no_kind_of_operation_is_signed_twice() -> Result<()> {
    let [ann, bob] = office()?;
    let (graph, bob) = (ann.dossier.graph(), bob.signer.key());
    let grant = graph.op_of(graph.ledger().seats_of(bob)[0].grant);
    let (trustees, (upholds, drops)) = (vec![ann.signer.key()], Default::default());
    let deeds = [
        Deed::Grant(bob, Role::Admin),
        Deed::Revoke(bob, Vec::new()),
        Deed::Endorse(grant),
        Deed::Charter { follows: Op(0), trustees, quorum: 1, upholds, drops },
    ];
    let edits = [
        Edit::NewDocument { name: "notes".into() },
        Edit::Delete { ranges: ann.dossier.deletable([1]) },
        Edit::Comment { claimed_at_s: None, first: 1, last: 2, text: "Why?".into() },
        ann.dossier.now().set(Setting::Title("Pier".into())),
    ];
    for act in deeds.iter().map(Ok).chain(edits.iter().map(Err)) {
        let sign = || -> Result<OpId> {
            let Writer { mut dossier, signer } = reopened(&ann)?;
            let mut author = dossier.author(&signer, 0);
            let op = match act {
                Ok(deed) => author.deed(deed)?,
                Err(edit) => author.edit(edit)?,
            };
            Ok(author.graph().id(op))
        };
        assert_ne!(sign()?, sign()?, "{act:?}");
    }
    Ok(())
}

#[test]
fn opening_a_dossier_costs_its_history_one_salt_however_much_is_then_typed() -> Result<()> {
    let [ann, _] = office()?;
    let bytes_after_typing = |writer: &mut Writer| -> Result<usize> {
        let start = writer.dossier.graph().end();
        writer.type_word(0, &"tide ".repeat(40), false)?;
        let graph = writer.dossier.graph();
        Ok(graph.block(start..graph.end())?.pack.len())
    };
    let (mut kept_open, mut restarted) = (ann.clone(), ann);
    for _ in 0..3 {
        restarted = reopened(&restarted)?;
        assert_eq!(bytes_after_typing(&mut restarted)?, bytes_after_typing(&mut kept_open)? + 19);
    }
    Ok(())
}
