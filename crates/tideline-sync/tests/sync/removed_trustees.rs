//! Trustees who are themselves removed are shown a motion that cannot be carried without them, and no
//! more text for that.

use anyhow::{Context, Result};
use tideline_core::{Act, Deed, Dossier, Founding, Notice, Op, OpId, Role};
use tideline_core_tests::signer_named;
use tideline_sim::{fleet::Fleet, laptop::Laptop};

use crate::office::{Office, key};

const TRUSTEES: [&str; 3] = ["ann", "ben", "cat"];

/// Three trustees, of whom any two are a quorum, and Dee, an editor.
fn board() -> Result<Office> {
    board_of(&TRUSTEES)
}

/// Ann and other trustees, of whom a majority is a quorum, and Dee, an editor.
fn board_of(trustees: &[&str]) -> Result<Office> {
    let admins = Vec::from_iter(trustees.iter().map(|it| key(it)));
    let quorum = admins.len() as u32 / 2 + 1;
    let founding = Founding { salt: [7; 32], trustees: admins.clone(), admins, quorum };
    let mut office = Office { fleet: Fleet::new(Laptop::found(founding, signer_named("ann"))?) };
    office.grant("ann", "dee", Role::Editor)?;
    office.write("ann", "Before. ")?;
    for name in trustees[1..].iter().chain(&["dee"]) {
        office.start(name, office.peer("ann").home());
    }
    Ok(office)
}

fn sign(dossier: &mut Dossier, by: &str, act: Act) -> Result<Op> {
    let signer = signer_named(by);
    let mut author = dossier.author(&signer, 0);
    let op = author.act(&act)?.context("the act is empty")?;
    author.seal()?.commit();
    Ok(op)
}

#[test]
fn a_lost_charter_is_repeated_though_it_needs_the_votes_of_two_removed_trustees() -> Result<()> {
    for do_both_write in [false, true] {
        let mut office = board()?;
        ["ben", "cat"].iter().try_for_each(|who| office.remove("ann", who))?;
        let mut lost = office.copy("ann");
        let proposal = lost.now().plan_charter(key("ann"), &[key("ann")], None, &[])?;
        let charter = sign(&mut lost, "ann", proposal)?;
        sign(&mut lost, "ben", vec![Deed::Endorse(charter)].into())?;
        let word = lost.graph().ledger().entries().filter_map(|it| Notice::of(lost.graph(), it));
        office.fleet.laptop(key("ann"))?.replica.import_notices(word.collect(), 0);
        assert!(office.peer("ann").dossier().now().lost_charter().is_some());
        office.write("ann", "A secret.")?;

        // Ann casts no vote, and the two who do never meet.
        let turns = if do_both_write { ["ben", "cat"].as_slice() } else { &[] };
        turns.iter().try_for_each(|it| office.sync(it, "ann").map(drop))?;
        turns.iter().for_each(|it| supersede(&mut office, it));
        for removed in ["ben", "cat", "ben"] {
            office.sync(removed, "ann")?;
            supersede(&mut office, removed);
            office.sync(removed, "ann")?;
            assert_eq!(office.text(removed), "Before. ");
        }
        let lost = office.peer("ann").dossier().now().lost_charter();
        assert_eq!(lost, None, "when both write: {do_both_write}");
    }
    Ok(())
}

/// Takes the step that a lost charter calls for, up to the vote.
fn supersede(office: &mut Office, by: &str) {
    let votes = |office: &Office| {
        let ledger = office.peer(by).dossier().graph().ledger();
        ledger.entries().filter_map(|entry| ledger.motion(entry)).count()
    };
    let before = votes(office);
    while votes(office) == before
        && office.act(by, |view, by| view.voter(by).supersede_lost_charter()).is_ok()
    {}
}

#[test]
fn an_appointment_reaches_a_removed_trustee_whole_only_if_it_follows_no_later_text() -> Result<()> {
    for is_written_since in [false, true] {
        let mut office = board()?;
        for trustee in ["ben", "cat", "ann"] {
            if is_written_since && trustee == "ann" {
                office.write("dee", "A secret.")?;
                office.sync("ann", "dee")?;
            }
            office.remove(trustee, trustee)?;
            office.sync(trustee, "dee")?;
        }
        // She is told of the other two in a bundle.
        let (dees, now) = (office.copy("dee"), office.fleet.now);
        for pack in dees.graph().packs(&mut Default::default(), &dees.graph().whole())? {
            office.fleet.laptop(key("ann"))?.replica.import(&pack, now)?;
        }
        office.grant("ann", "ann", Role::Admin)?;
        let anns = office.copy("ann");
        let appointment = Op(anns.graph().end().0 - 1);
        office.act("ann", |view, by| view.voter(by).vote(appointment))?;
        office.sync("ann", "dee")?;
        office.sync("ben", "dee")?;

        let bens = office.peer("ben").dossier().permissions();
        let heard = bens.ledger.find(anns.graph().id(appointment)).context("Ben has not heard")?;
        assert_eq!(bens.op_of(heard).is_some(), !is_written_since);
        assert!(bens.roster.voters(heard).eq([key("ann")]));
        assert_eq!(office.text("ben"), "Before. ");
    }
    Ok(())
}

#[test]
fn a_removed_trustee_is_told_that_the_last_admin_has_gone_and_appoints_one() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("dee", Role::Editor)])?;
    office.remove("ann", "ann")?;
    office.sync("ann", "bob")?;
    office.fleet.isolate(key("ann"));
    office.write("bob", "A secret.")?;
    office.remove("bob", "bob")?;
    office.sync("bob", "dee")?;
    office.sync("ann", "dee")?;
    assert!(office.peer("ann").dossier().permissions().has_no_admin());
    assert_eq!(office.text("ann"), "");

    office.grant("ann", "dee", Role::Admin)?;
    let grant = Op(office.peer("ann").dossier().graph().end().0 - 1);
    office.act("ann", |view, by| view.voter(by).vote(grant))?;
    office.sync("ann", "dee")?;
    assert_eq!(office.peer("dee").dossier().roster().role(key("dee")), Some(Role::Admin));
    Ok(())
}

/// The three trustees are editors now. Ann moves to appoint Dee, and Ben backs that by a charter with
/// these terms. Says whether Cat is offered his charter, where otherwise she is offered the grant.
fn is_charter_offered(trustees: &[&str], quorum: u32) -> Result<bool> {
    let mut office = board()?;
    office.grant("ann", "eve", Role::Admin)?;
    let mut dossier = office.copy("ann");
    // Eve is junior, so all three can contest this, but none does.
    for who in TRUSTEES {
        let demotion = dossier.now().plan_grant(key("eve"), key(who), Role::Editor)?;
        sign(&mut dossier, "eve", demotion)?;
    }
    let departure = dossier.now().plan_removal(key("eve"), key("eve"), None)?;
    sign(&mut dossier, "eve", departure)?;
    let appointment = dossier.now().plan_grant(key("ann"), key("dee"), Role::Admin)?;
    let grant = sign(&mut dossier, "ann", appointment)?;
    sign(&mut dossier, "ann", vec![Deed::Endorse(grant)].into())?;
    let charter = Deed::Charter {
        follows: Op(0),
        trustees: trustees.iter().map(|it| key(it)).collect(),
        quorum,
        upholds: vec![grant],
        drops: Vec::new(),
    };
    let charter = sign(&mut dossier, "ben", Act { deeds: vec![charter], endorses: true })?;
    let leading = dossier.permissions().leading_appointment().context("there is an admin")?;
    let offered = dossier.graph().op_of(dossier.now().motion_to_offer(key("cat"), leading));
    assert!([charter, grant].contains(&offered));
    Ok(offered == charter)
}

#[test]
fn a_charter_that_unseats_other_trustees_is_not_offered_as_the_vote_for_an_appointment()
-> Result<()> {
    assert!(is_charter_offered(&TRUSTEES, 2)?);
    assert!(!is_charter_offered(&["ben"], 1)?);
    Ok(())
}

#[test]
fn nor_is_one_that_gives_each_trustee_a_veto() -> Result<()> {
    assert!(!is_charter_offered(&TRUSTEES, 3)?);
    Ok(())
}

/// Ann removes Ben, whom Cat lets back in as an editor, and then removes Cat. The `writer` writes on,
/// and Ben contests his removal, which would restore Cat too. Returns that motion.
fn contest_after_a_secret(office: &mut Office, writer: &str) -> Result<OpId> {
    office.remove("ann", "ben")?;
    office.sync("cat", "ann")?;
    office.grant("cat", "ben", Role::Editor)?;
    office.sync("cat", "ann")?;
    office.remove("ann", "cat")?;
    office.sync("dee", "ann")?;
    office.write(writer, "A secret.")?;
    office.sync("dee", "ann")?;
    office.sync("ben", "ann")?;
    let motion = office.copy("ben").graph().end();
    office.act("ben", |view, by| view.plan_contest(by))?;
    office.sync("cat", "ben")?;
    Ok(office.copy("ben").graph().id(motion))
}

fn applied(office: &Office, on: &str, motion: OpId) -> Result<Op> {
    let graph = office.peer(on).dossier().graph();
    Ok(graph.op_of(graph.ledger().find(motion).context("the motion is not here")?))
}

fn vote(office: &mut Office, by: &str, motion: OpId) -> Result<()> {
    let motion = applied(office, by, motion)?;
    office.act(by, |view, by| view.voter(by).vote(motion))
}

#[test]
fn a_contest_shows_another_removed_trustee_no_text_that_it_does_not_keep() -> Result<()> {
    let mut office = board()?;
    let motion = contest_after_a_secret(&mut office, "dee")?;
    assert_eq!(office.text("cat"), "Before. ");
    assert_eq!(office.peer("cat").dossier().permissions().notices.len(), 0);

    vote(&mut office, "cat", motion)?;
    office.sync("cat", "ben")?;
    assert_eq!(office.peer("ben").dossier().roster().role(key("ann")), None);
    assert_eq!(office.text("cat"), "Before. A secret.");
    Ok(())
}

#[test]
fn nor_what_it_keeps_until_her_vote_could_carry_it() -> Result<()> {
    let mut office = board_of(&["ann", "ben", "cat", "dan", "eve"])?;
    let motion = contest_after_a_secret(&mut office, "ann")?;
    assert_eq!(office.text("cat"), "Before. ");
    let heard = office.peer("cat").dossier().permissions().ledger.find(motion);
    assert!(heard.is_some(), "Cat has not heard of the motion");

    office.sync("dan", "ben")?;
    vote(&mut office, "dan", motion)?;
    office.sync("dan", "ben")?;
    office.sync("cat", "ben")?;
    vote(&mut office, "cat", motion)?;
    office.sync("cat", "ben")?;
    assert_eq!(office.peer("ben").dossier().roster().role(key("ann")), None);
    Ok(())
}

#[test]
fn a_removal_as_of_such_a_motion_keeps_the_work_that_the_motion_left_out() -> Result<()> {
    let mut office = board()?;
    let motion = contest_after_a_secret(&mut office, "dee")?;
    office.sync("ben", "ann")?;
    let since = Some(applied(&office, "ann", motion)?);
    office.act("ann", |view, by| view.plan_removal(by, key("dee"), since))?;
    assert_eq!(office.text("ann"), "Before. A secret.");
    Ok(())
}

#[test]
fn a_founder_who_removes_all_four_other_trustees_can_still_be_voted_out() -> Result<()> {
    let mut office = board_of(&["ann", "ben", "cat", "dan", "eve"])?;
    for trustee in ["eve", "dan", "cat", "ben"] {
        office.remove("ann", trustee)?;
        office.write("ann", "More. ")?;
    }
    office.sync("ben", "ann")?;
    let motion = office.copy("ben").graph().end();
    office.act("ben", |view, by| view.plan_overrule(by, key("ann")))?;
    let motion = office.copy("ben").graph().id(motion);
    for trustee in ["cat", "dan"] {
        office.sync(trustee, "ben")?;
        vote(&mut office, trustee, motion)?;
        office.sync(trustee, "ben")?;
    }
    assert_eq!(office.peer("ben").dossier().roster().role(key("ann")), None);
    Ok(())
}

/// The motion keeps Ann's work, and Cat cannot vote for it without that.
#[test]
#[should_panic(expected = "Cat has read on")] // Known bug.
fn a_removed_trustee_whose_vote_is_needed_reads_nothing_new_before_she_votes() {
    let mut office = board().expect("the dossier is founded");
    contest_after_a_secret(&mut office, "ann").expect("the story is played");
    assert!(office.text("cat") == "Before. ", "Cat has read on");
}

/// The motion keeps Ann's work, and Cat cannot vote for it without that. So the API signs Ben's vote
/// only if he agrees to this by her name.
#[test]
fn a_removed_trustee_whose_vote_is_needed_is_shown_what_the_motion_keeps_and_no_more() -> Result<()>
{
    let mut office = board()?;
    contest_after_a_secret(&mut office, "ann")?;
    office.write("ben", " Later.")?;
    office.sync("cat", "ben")?;
    assert_eq!(office.text("cat"), "Before. A secret.");
    Ok(())
}

/// Ann removes Cat, writes a secret and removes Ben. He then moves only to make Cat a reader, on the history
/// that she holds, and she votes for that. With `removes_again`, Ann had repeated Cat's removal.
fn readmit_before_showing(removes_again: bool) -> Result<Office> {
    let mut office = board()?;
    office.remove("ann", "cat")?;
    office.sync("cat", "ann")?;
    let mut known_to_cat = office.copy("ann");
    office.write("ann", "A secret.")?;
    if removes_again {
        office.act("ann", |_, _| Ok(vec![Deed::Revoke(key("cat"), Vec::new())].into()))?;
    }
    office.remove("ann", "ben")?;
    office.sync("ben", "ann")?;
    let motion =
        sign(&mut known_to_cat, "ben", vec![Deed::Grant(key("cat"), Role::Reader)].into())?;
    sign(&mut known_to_cat, "ben", vec![Deed::Endorse(motion)].into())?;
    let graph = known_to_cat.graph();
    let block = graph.block(motion..graph.end())?;
    for name in ["ben", "cat"] {
        office.fleet.laptop(key(name))?.replica.import(&block.pack, 0)?;
    }
    office.sync("cat", "ben")?;
    assert_eq!(office.text("cat"), "Before. ");
    let vote = Deed::Endorse(applied(&office, "cat", graph.id(motion))?);
    office.act("cat", |_, _| Ok(vec![vote].into()))?;
    office.sync("cat", "ben")?;
    office.sync("cat", "ben")?;
    Ok(office)
}

/// This is why she is shown a motion's past, and is not first voted back in on what she holds.
#[test]
fn a_quorum_can_readmit_her_without_showing_her_anything_unless_her_remover_says_it_twice()
-> Result<()> {
    for removes_again in [false, true] {
        let office = readmit_before_showing(removes_again)?;
        let role = office.peer("ben").dossier().roster().role(key("cat"));
        assert_eq!(role, (!removes_again).then_some(Role::Reader));
    }
    Ok(())
}

/// Nor is she first asked to hand her vote to others. A charter links no text, but whoever it makes a quorum
/// can then carry any motion unseen by her.
#[test]
fn a_charter_that_does_without_her_needs_no_text_and_gives_its_proposer_the_dossier() -> Result<()>
{
    let mut office = board()?;
    office.remove("ann", "cat")?;
    office.sync("cat", "ann")?;
    let mut known_to_cat = office.copy("ann");
    office.write("ann", "A secret.")?;
    office.sync("ben", "ann")?;
    let (trustees, upholds, drops) = (vec![key("ben")], Vec::new(), Vec::new());
    let deeds = vec![Deed::Charter { follows: Op(0), trustees, quorum: 1, upholds, drops }];
    let charter = known_to_cat.graph().end();
    sign(&mut known_to_cat, "ben", Act { deeds, endorses: true })?;
    let graph = known_to_cat.graph();
    let block = graph.block(charter..graph.end())?;
    for name in ["ben", "cat"] {
        office.fleet.laptop(key(name))?.replica.import(&block.pack, 0)?;
    }
    let vote = Deed::Endorse(applied(&office, "cat", graph.id(charter))?);
    office.act("cat", |_, _| Ok(vec![vote].into()))?;
    office.sync("cat", "ben")?;
    assert_eq!(office.text("cat"), "Before. ");
    assert_eq!(office.peer("ben").dossier().roster().trustees(), [key("ben")]);

    let deeds = vec![Deed::Revoke(key("ann"), Vec::new())];
    office.act("ben", |_, _| Ok(Act { deeds, endorses: true }))?;
    let bens = office.peer("ben").dossier();
    assert_eq!((bens.roster().role(key("ann")), bens.now().documents().len()), (None, 0));
    Ok(())
}

/// Ben's motion keeps only Ann's first word, which its notice does not show.
#[test]
fn she_can_see_what_her_vote_would_exclude_of_the_text_that_she_holds() -> Result<()> {
    let mut office = board()?;
    let early = office.copy("ann");
    office.write("ann", "A chapter. ")?;
    office.remove("ann", "cat")?;
    office.sync("cat", "ann")?;
    office.write("ann", "A secret.")?;
    office.remove("ann", "ben")?;
    office.sync("ben", "ann")?;
    let revocation = Deed::Revoke(key("ann"), early.graph().whole().tips(early.graph()));
    let motion = office.copy("ben").graph().end();
    office.act("ben", |_, _| Ok(Act { deeds: vec![revocation], endorses: true }))?;
    office.sync("cat", "ben")?;

    let motion = applied(&office, "cat", office.copy("ben").graph().id(motion))?;
    let (mut cats, cat) = (office.copy("cat"), signer_named("cat"));
    let mut author = cats.author(&cat, 0);
    author.deed(&Deed::Endorse(motion))?;
    assert!(!author.seal()?.preview().excluded.is_empty());
    Ok(())
}

/// Cat moves to remove Ann herself, as well as voting for Ben's motion, and both then stand.
#[test]
fn her_own_motion_excludes_nothing_that_the_one_before_it_keeps() -> Result<()> {
    let mut office = board()?;
    let motion = contest_after_a_secret(&mut office, "ann")?;
    office.act("cat", |view, by| view.plan_overrule(by, key("ann")))?;
    vote(&mut office, "cat", motion)?;
    office.sync("cat", "ben")?;
    assert_eq!(office.text("ben"), "Before. A secret.");
    Ok(())
}

#[test]
fn she_is_told_so_however_many_admins_have_gone_at_once() -> Result<()> {
    let admins = ["1", "2", "3", "4", "5", "6"];
    let people = admins.map(|it| (it, Role::Admin));
    let mut office = Office::with(&[&people[..], &[("dee", Role::Editor)]].concat())?;
    office.remove("ann", "ann")?;
    admins.iter().try_for_each(|admin| office.sync("ann", admin).map(drop))?;
    office.fleet.isolate(key("ann"));
    for admin in admins {
        office.remove(admin, admin)?;
        office.sync(admin, "dee")?;
        office.fleet.isolate(key(admin));
    }
    assert!(office.peer("dee").dossier().permissions().has_no_admin());
    office.sync("ann", "dee")?;
    assert!(office.peer("ann").dossier().permissions().has_no_admin());
    Ok(())
}
