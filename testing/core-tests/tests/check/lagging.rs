//! An edit that is typed before a colleague's has reached the page hides no mark, whatever becomes of the colleague's.

use anyhow::{Context, Result};

use crate::{collisions::meet, writer::Writer};

const TEXT: &str =
    "The flat is let. The rent is 400 pounds. Now sign it.\n\nPets are allowed.\n\nSmoking is not.";

/// What becomes of Dee's words.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Kept,
    Deleted,
    Excluded,
}

#[test]
fn a_disputed_figure_stays_marked_wherever_both_type() -> Result<()> {
    let mut team = Writer::team(["ann", "bob", "cy", "dee"], 4, [0; 32])?;
    team[0].splice(0, 0, TEXT)?;
    meet(team.each_mut())?;
    let unaware = team[3].clone();
    for (writer, edits) in team.iter_mut().zip([["500", "Cats"], ["900", "Cooking"]]) {
        writer.type_over("400", edits[0])?;
        writer.type_over(if edits[0] == "500" { "Pets" } else { "Smoking" }, edits[1])?;
    }
    meet(team.each_mut())?;
    // Cy's log now sees both figures, though he has not touched their sentence.
    team[2].type_over("allowed", "barred")?;
    team[2].type_over("is not", "is too")?;
    meet(team.each_mut())?;
    let [ann, _, cy, aware] = team;
    let (text, mut missed) = (cy.text(), Vec::new());
    let additions =
        [("The rent", "Keys are extra. "), ("Now sign", "Keys are extra. "), ("pounds", "golden ")];
    for (dee, (before, words)) in
        [aware, unaware].iter().flat_map(|dee| additions.map(|it| (dee, it)))
    {
        let mut dee = dee.clone();
        dee.splice(dee.text().find(before).context("no such text")? as u32, 0, words)?;
        let added = text.find(before).context("no such text")?;
        for at in 0..text.find(" it.").context("no such text")? {
            let mut cy = cy.clone();
            let on_his_page = cy.dossier.graph().whole();
            cy.hear(&dee)?;
            let now_at = at + if at >= added { words.len() } else { 0 };
            let splice = cy.dossier.splice(cy.root(), now_at as u32, 0)?;
            let mut author = cy.dossier.author(&cy.signer, 0);
            author.recorder().limit_to(&on_his_page);
            author.replace(&splice, if text[..at].ends_with(". ") { "X" } else { "x" })?;
            author.seal()?.commit();
            for fate in [Fate::Kept, Fate::Deleted, Fate::Excluded] {
                let (mut ann, mut dee) = (ann.clone(), dee.clone());
                match fate {
                    Fate::Kept => {}
                    Fate::Deleted => dee.type_over(words, "")?,
                    Fate::Excluded => ann.remove(&dee)?,
                }
                [&cy, &dee].into_iter().try_for_each(|it| ann.hear(it))?;
                let figure = ann.text().find("00").context("no figure")? as u32;
                if !ann.dossier.collisions().iter().any(|it| it.positions.contains(&figure)) {
                    missed.push(format!("{fate:?} {words:?} before {before:?}: {:?}", ann.text()));
                }
            }
        }
    }
    assert!(missed.is_empty(), "{}", missed.join("\n"));
    Ok(())
}
