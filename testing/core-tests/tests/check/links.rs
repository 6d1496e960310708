//! What honest authors link: little in an edit, and all that counted in a grant or revocation.

use anyhow::Result;
use tideline_core::{
    After, Anchor, Deed, Dossier, Edit, Links, Log, Op, Role,
    graph::{Effect, Graph},
    limits,
};
use tideline_core_tests::{delivery::copy, oracle, signer_named};

use crate::writer::Writer;

const ROOT: u32 = 0;

fn last(writer: &Writer) -> Op {
    Op(writer.dossier.graph().end().0 - 1)
}

/// Whether the latest operation of `later` has in its past the latest of `earlier`.
fn reaches(later: &Writer, earlier: &Writer) -> bool {
    let graph = later.dossier.graph();
    let op = graph.locate(&earlier.dossier.graph().name(last(earlier)));
    op.is_some_and(|op| graph.past(last(later)).contains(graph, op))
}

fn branches(writer: &Writer, log: Log) -> usize {
    writer.dossier.graph().branches_of(writer.signer.key(), log).len()
}

/// The same home, opened afresh.
fn reopened(writer: &Writer) -> Result<Writer> {
    let dossier = copy(&writer.dossier, &writer.dossier.graph().whole())?;
    Ok(Writer { dossier, signer: writer.signer.clone() })
}

/// Ann, who is the admin, and three editors.
fn newsroom() -> Result<[Writer; 4]> {
    let [mut ann, editors @ ..] = Writer::team(["ann", "bob", "cy", "mal"], 1, [0; 32])?;
    editors.iter().try_for_each(|editor| ann.appoint(editor, Role::Editor))?;
    let [bob, cy, mal] = editors.map(|it| Writer { dossier: ann.dossier.clone(), ..it });
    Ok([ann, bob, cy, mal])
}

/// Has someone make so many forks of one keystroke each, after their last edit.
fn flood(writer: &mut Writer, forks: usize) -> Result<()> {
    let prev = last(writer);
    let mut draft = writer.dossier.draft();
    for letter in ('\u{100}'..).take(forks) {
        let links = Links::following(writer.signer.key(), prev);
        draft.type_text(links, Anchor::after(ROOT), &letter.to_string())?;
    }
    draft.seal_as(&writer.signer, 0)?.commit();
    Ok(())
}

#[test]
fn an_edit_names_the_permission_heads_and_only_when_they_have_changed() -> Result<()> {
    let [mut ann, mut bob, mut cy, mal] = newsroom()?;
    // A keystroke may follow a record of what was seen, which then carries the links of both.
    let after = |writer: &Writer| {
        let (graph, keystroke) = (writer.dossier.graph(), last(writer));
        let record = graph.prev(keystroke).filter(|&prev| graph.piece(prev).is_note());
        Vec::from_iter(
            record.into_iter().chain([keystroke]).flat_map(|op| graph.piece(op).after().to_vec()),
        )
    };
    let head = last(&bob);
    bob.splice(0, 0, "b")?;
    assert_eq!(after(&bob), [head]);

    cy.splice(0, 0, "c")?;
    bob.hear(&cy)?;
    bob = reopened(&bob)?;
    bob.splice(0, 0, "b")?;
    assert_eq!(after(&bob), []);

    let mut rival = ann.clone();
    ann.remove(&mal)?;
    bob.hear(&ann)?;
    let removal = last(&bob);
    bob.splice(0, 0, "b")?;
    assert_eq!(after(&bob), [removal]);

    // A second head appears beside the first, which is not named again.
    rival.appoint(&cy, Role::Reader)?;
    bob.hear(&rival)?;
    let grants = [last(&bob)];
    bob.splice(0, 0, "b")?;
    assert_eq!(bob.dossier.now().next_links(bob.signer.key()).basis.len(), 2);
    assert_eq!(after(&bob), grants);
    Ok(())
}

#[test]
fn grants_and_revocations_reach_all_that_counted_and_name_only_what_is_new() -> Result<()> {
    let [mut ann, mut bob, mut cy, mal] = newsroom()?;
    bob.splice(0, 0, "b")?;
    cy.splice(0, 0, "c")?;
    ann.hear(&bob)?;
    ann.hear(&cy)?;
    let links = |ann: &Writer| ann.dossier.graph().piece(last(ann)).after().len();
    ann.appoint(&mal, Role::Admin)?;
    assert!(reaches(&ann, &bob) && reaches(&ann, &cy));
    assert_eq!(links(&ann), 2);
    ann.remove(&mal)?;
    assert_eq!(links(&ann), 3, "a revocation pins the signature at the end of every branch");

    bob.splice(0, 0, "b")?;
    ann.hear(&bob)?;
    ann.remove(&cy)?;
    assert!(reaches(&ann, &bob) && reaches(&ann, &cy));
    assert_eq!(links(&ann), 1);
    Ok(())
}

#[test]
fn a_removal_since_some_edit_leaves_what_it_excludes_out_of_its_past() -> Result<()> {
    let [mut ann, mut bob, _, mut mal] = newsroom()?;
    mal.splice(0, 0, "good")?;
    ann.hear(&mal)?;
    // Bob has not seen that, and his edit would not say so if he had.
    bob.splice(0, 0, "|")?;
    ann.hear(&bob)?;
    let since = last(&ann);
    mal.splice(4, 0, "junk")?;
    ann.hear(&mal)?;

    let (by, who) = (ann.signer.key(), mal.signer.key());
    ann.act(&ann.dossier.now().plan_removal(by, who, Some(since))?)?;
    assert_eq!(ann.text().replace('|', ""), "good");
    assert!(reaches(&ann, &bob) && !reaches(&ann, &mal));

    // Nor does typing just where the junk was bring it back.
    let at = ann.text().find('d').expect("the good text stays") as u32 + 1;
    ann.splice(at, 0, "!")?;
    assert!(!reaches(&ann, &mal));
    oracle::check(&ann.dossier.now())
}

#[test]
fn a_flood_pushes_nobody_elses_work_out_of_a_revocations_past() -> Result<()> {
    let [mut ann, mut bob, cy, mut mal] = newsroom()?;
    bob.splice(0, 0, "b")?;
    ann.hear(&bob)?;
    mal.splice(0, 0, "m")?;
    flood(&mut mal, 2 * limits::LINKS)?;
    ann.hear(&mal)?;
    ann.remove(&cy)?;
    assert!(reaches(&ann, &bob));
    Ok(())
}

#[test]
fn a_flood_with_a_stolen_key_pushes_none_of_its_owners_work_out_of_a_keep() -> Result<()> {
    let [mut ann, mut bob, _, _] = newsroom()?;
    bob.splice(0, 0, "b")?;
    let mut thief = bob.clone();
    flood(&mut thief, 2 * limits::LINKS)?;
    ann.hear(&thief)?;
    bob.splice(1, 0, "real work")?;
    ann.hear(&bob)?;
    ann.remove(&bob)?;
    assert!(ann.text().contains("real work"));
    Ok(())
}

#[test]
fn a_flood_of_grants_pushes_no_revocation_out_of_an_edits_past() -> Result<()> {
    let [mut ann, mut bob, cy, mut mal] = newsroom()?;
    ann.appoint(&mal, Role::Admin)?;
    mal.hear(&ann)?;
    ann.remove(&cy)?;
    bob.hear(&ann)?;

    let (key, appointment) = (mal.signer.key(), last(&mal));
    let mut draft = mal.dossier.draft();
    for number in 0..=limits::LINKS {
        let who = signer_named(&number.to_string()).key();
        draft.deed(key, None, &[appointment], &[], &Deed::Grant(who, Role::Reader))?;
    }
    draft.seal_as(&mal.signer, 0)?.commit();
    bob.hear(&mal)?;
    bob.splice(0, 0, "b")?;
    assert!(reaches(&bob, &ann));
    Ok(())
}

/// The id that a keystroke would have, with this salt, to someone who holds all that it links.
fn guess(dossier: &mut Dossier, like: (&Graph, Op), salt: [u8; 16]) -> Result<Op> {
    let (graph, piece) = (like.0, like.0.piece(like.1));
    let Effect::Typed { anchor, chars } = piece.effect() else { anyhow::bail!("not a keystroke") };
    let after = After { ops: piece.after(), salt };
    let links =
        Links { author: graph.author(like.1), prev: graph.prev(like.1), after, claims: &[] };
    let edit = Edit::Insert { anchor, text: graph.chars(chars).collect() };
    Ok(dossier.draft().edit(links, &edit)?)
}

#[test]
fn an_edit_after_a_revocation_cannot_be_guessed_by_someone_who_holds_its_whole_past() -> Result<()>
{
    let [mut ann, mut bob, _, mal] = newsroom()?;
    bob.splice(0, 0, "a")?;
    ann.hear(&bob)?;
    ann.remove(&mal)?;
    bob.hear(&ann)?;
    let mut backup = bob.clone();
    bob.splice(1, 0, "b")?;
    backup.splice(1, 0, "c")?;
    let (typed, graph) = (last(&bob), bob.dossier.graph().clone());
    let salt = graph.piece(typed).salted_after().salt;

    // A right guess is found in the graph, and a wrong one is new to it.
    assert_eq!(guess(&mut bob.dossier, (&graph, typed), salt)?, typed);
    assert_ne!(guess(&mut bob.dossier, (&graph, typed), [0; 16])?, typed);
    // Having seen the salt of one fork tells nothing of another's.
    assert_ne!(backup.dossier.graph().piece(typed).salted_after().salt, salt);
    // Nor can anyone else work it out.
    let links = Links::following(bob.signer.key(), graph.prev(typed).expect("he typed before"));
    let links = Links { after: After::unsalted(graph.piece(typed).after()), ..links };
    let edit = graph.piece(typed).edit().expect("it is an edit");
    assert_eq!(bob.dossier.draft().salt(&bob.signer, links, &edit), salt);
    assert_ne!(bob.dossier.draft().salt(&mal.signer, links, &edit), salt);
    Ok(())
}

#[test]
fn two_copies_of_a_home_that_sign_at_once_make_one_fork_in_each_log() -> Result<()> {
    let [ann, bob, cy, _] = newsroom()?;
    let (mut one, mut other) = (reopened(&ann)?, reopened(&ann)?);
    for _ in 0..20 {
        // This copy's branches are always the longer.
        for _ in 0..2 {
            one.splice(0, 0, "1")?;
            one.appoint(&bob, Role::Editor)?;
        }
        other.splice(0, 0, "2")?;
        other.appoint(&cy, Role::Editor)?;
        one.hear(&other)?;
        other.hear(&one)?;
    }
    assert_eq!([branches(&one, Log::Edits), branches(&one, Log::Permissions)], [2, 2]);
    Ok(())
}

#[test]
fn a_restored_home_that_has_caught_up_does_not_fork() -> Result<()> {
    let [_, mut bob, _, _] = newsroom()?;
    bob.splice(0, 0, "before")?;
    let backup = bob.clone();
    for _ in 0..5 {
        bob.splice(0, 0, "lost")?;
        let mut restored = reopened(&backup)?;
        restored.hear(&bob)?;
        restored.splice(0, 0, "after")?;
        bob = restored;
    }
    assert_eq!(branches(&bob, Log::Edits), 1);
    Ok(())
}

#[test]
fn someone_who_is_let_back_in_does_not_build_on_their_excluded_work() -> Result<()> {
    let [mut ann, mut bob, _, _] = newsroom()?;
    bob.splice(0, 0, "kept")?;
    ann.hear(&bob)?;
    ann.remove(&bob)?;
    bob.splice(4, 0, " excluded")?;
    let excluded = bob.clone();
    ann.appoint(&bob, Role::Editor)?;
    bob.hear(&ann)?;
    for word in [" and", " new"] {
        bob.splice(bob.text().len() as u32, 0, word)?;
    }
    assert_eq!(bob.text(), "kept and new");
    assert!(!reaches(&bob, &excluded));
    assert_eq!(branches(&bob, Log::Edits), 2);
    oracle::check(&bob.dossier.now())
}
