//! A name finds its operation wherever in a log that is, and nothing once it has gone.

use tideline_core::{Anchor, Dossier, Founding, Links, Op, Refusal, Signer};

#[test]
fn every_operation_of_short_and_long_forks_is_found_until_it_is_rolled_back() -> Result<(), Refusal>
{
    let ann = Signer::from_seed([1; 32]);
    let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    let mut author = dossier.author(&ann, 0);
    let anchor = Anchor::after(author.new_document("notes")?);
    author.seal()?.commit();
    let start = dossier.graph().end();

    let mut draft = dossier.draft();
    for (letter, length) in ["a", "b", "c", "d", "e"].into_iter().zip([200, 1, 64, 65, 300]) {
        let links = Links::following(ann.key(), Op(start.0 - 1));
        draft.type_text(links, anchor, &letter.repeat(length))?;
    }
    let graph = draft.graph();
    let names = Vec::from_iter((start.0..graph.end().0).map(|op| (graph.name(Op(op)), Op(op))));
    assert!(names.iter().all(|(name, op)| graph.locate(name) == Some(*op)));

    drop(draft);
    assert!(names.iter().all(|(name, _)| dossier.graph().locate(name).is_none()));
    Ok(())
}
