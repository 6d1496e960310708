//! One save that cuts and pastes in several documents.

use anyhow::{Context, Result};
use tideline_core::{Change, Char, Revision, Ruling, Spans, Styling};

use crate::writer::Writer;

const FIRST: &str = "The tenant may sublet the flat.\nThe deposit is held by Smith.\n";
const NOTICE: &str = "Notice of 14 days must be given.\n";
const LAST: &str = "Keys stay with our agent at all times.\n";

impl Writer {
    /// Changes some documents in one save, as an import does.
    fn import(&mut self, changes: &[(Char, Vec<Change>)]) -> Result<()> {
        let mut revisions = Vec::new();
        for (root, changes) in changes {
            let plan =
                self.dossier.plan_rewrite(*root, changes, &Spans::default(), Styling::ByLine);
            revisions.push(Revision::Rewrite(plan?));
        }
        self.save(&revisions)
    }

    fn save(&mut self, revisions: &[Revision]) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.revise(revisions)?;
        author.seal()?.commit();
        Ok(())
    }
}

fn change(at: usize, delete: usize, insert: &str) -> Change {
    Change { at: at as u32, delete: delete as u32, insert: insert.into() }
}

#[test]
fn a_change_to_a_clause_is_marked_in_its_own_document_whatever_an_import_did_to_a_like_one()
-> Result<()> {
    let cut = || change(FIRST.len(), NOTICE.len(), "");
    let moved = |text| vec![change(0, 0, text), cut()];
    let fates = [vec![cut()], moved(NOTICE), moved("Given 14 days of notice must be.\n")];
    for (changed, (one, other)) in
        (0..2).flat_map(|it| (0..9).map(move |pair| (it, (pair / 3, pair % 3))))
    {
        let [mut ann, mut bob] = Writer::pair([0; 32])?;
        let text = [FIRST, NOTICE, LAST].concat();
        ann.save(&["a", "b"].map(|it| Revision::Make { name: it.into(), text: text.clone() }))?;
        bob.hear(&ann)?;
        let root = |of: &Writer, name| of.dossier.now().document(name).map(|it| it.root);
        let name = ["a", "b"][changed];
        let figure = vec![change(FIRST.len() + "Notice of ".len(), 2, "28")];
        bob.import(&[(root(&bob, name).unwrap(), figure)])?;
        let [a, b] = ["a", "b"].map(|it| root(&ann, it).unwrap());
        ann.import(&[(a, fates[one].clone()), (b, fates[other].clone())])?;
        ann.hear(&bob)?;
        let mut marked = Vec::from_iter(ann.dossier.collisions().iter().map(|it| it.root));
        marked.dedup();
        assert_eq!(
            marked,
            [[a, b][changed]],
            "Bob changed {name}, and the fates were {one} and {other}"
        );
    }
    Ok(())
}

#[test]
fn a_clause_that_is_moved_to_another_document_leaves_no_stray_digits_unmarked() -> Result<()> {
    for starts_at_old_place in [false, true] {
        let [mut ann, mut bob] = Writer::pair([0; 32])?;
        let texts = [("a", [FIRST, NOTICE, LAST].concat()), ("b", LAST.into())];
        ann.save(&texts.map(|(name, text)| Revision::Make { name: name.into(), text }))?;
        bob.hear(&ann)?;
        let root = |of: &Writer, name| {
            of.dossier.now().document(name).map(|it| it.root).context("no document")
        };
        bob.import(&[(root(&bob, "a")?, vec![change(FIRST.len() + "Notice of ".len(), 2, "28")])])?;
        let [a, b] = [root(&ann, "a")?, root(&ann, "b")?];
        let cut = change(FIRST.len(), NOTICE.len(), "");
        ann.import(&[(a, vec![cut]), (b, vec![change(LAST.len(), 0, NOTICE)])])?;
        ann.hear(&bob)?;
        // Both documents list the one dispute, and a choice in either settles it.
        let cards = ann.dossier.collisions();
        let listed_in = |root| cards.iter().filter(|it| it.root == root).count();
        assert_eq!([a, b].map(listed_in), [1, 1], "{cards:?}");
        let root = if starts_at_old_place { a } else { b };
        let card = cards.iter().find(|it| it.root == root).context("no card")?;
        assert_eq!(card.wordings.len(), 1, "{card:?}");
        ann.rule(card, Ruling::Wording(&card.wordings[0]))?;
        let right = [[FIRST, LAST].concat(), [LAST, &NOTICE.replace("14", "28")].concat()];
        assert_eq!([a, b].map(|it| ann.dossier.now().text(it)), right);
        assert_eq!(ann.dossier.collisions(), []);
    }
    Ok(())
}
