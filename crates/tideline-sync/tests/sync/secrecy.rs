//! What a removed peer hears does not depend on what it may not read.

use anyhow::{Context, Result};
use tideline_core::{
    Deed, Op, Role,
    rule::{Removal, Standing},
};
use tideline_sim::worlds::Worlds;
use tideline_sync::{Decline, Event, Incoming, Message, Opening};

use crate::office::{Office, ROUND_TRIP, key, tips};

const FINAL: Option<Standing> = Some(Standing::Removed(Removal::Final));

/// How many of the answers in some attempts are of a kind.
fn count_answers(worlds: &Worlds, seeds: u64, is_counted: fn(&Message) -> bool) -> Result<usize> {
    let mut count = 0;
    for seed in 0..seeds {
        let said = worlds.compare(seed).with_context(|| format!("seed {seed}"))?;
        count += said
            .iter()
            .flat_map(|it| it.answers.iter().flatten())
            .filter(|it| is_counted(it))
            .count();
    }
    Ok(count)
}

#[test]
fn two_worlds_that_differ_after_a_removal_answer_the_removed_alike() -> Result<()> {
    let says_yes = |answer: &Message| matches!(answer, Message::Holds(_, bits) if bits.iter().any(|&it| it > 0));
    assert!(count_answers(&Worlds::new(1)?, 200, says_yes)? > 200, "he was told next to nothing");
    Ok(())
}

#[test]
fn a_long_readable_past_is_cut_into_the_same_packs_however_it_has_been_compacted() -> Result<()> {
    let is_pack = |answer: &Message| matches!(answer, Message::Pack { .. });
    assert!(count_answers(&Worlds::new(700)?, 2, is_pack)? > 4, "his past was not sent");
    Ok(())
}

#[test]
fn an_outsiders_stream_ends_after_the_same_silence_however_busy_the_dossier() -> Result<()> {
    let lasts = |is_busy: bool| -> Result<u64> {
        let mut office = Office::of_editors(&["bob"])?;
        office.remove("ann", "bob")?;
        office.connect("bob", "ann")?;
        while office.fleet.is_connected(key("ann"), key("bob")) && office.fleet.now < 600_000 {
            if is_busy {
                office.write("ann", "secret")?;
            }
            office.fleet.run(1000)?;
        }
        Ok(office.fleet.now)
    };
    assert_eq!([lasts(false)?, lasts(true)?], [121_000; 2]);
    Ok(())
}

#[test]
fn the_host_is_told_to_drop_what_is_queued_for_someone_who_is_removed() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("bob", "ann")?;
    office.fleet.run(1000)?;
    office.fleet.laptop(key("ann"))?.replica.share_presence(b"here");
    office.remove("ann", "bob")?;
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    assert!(std::iter::from_fn(|| ann.poll_event()).any(|it| it == Event::CutOff(key("bob"))));
    let sent = Vec::from_iter(std::iter::from_fn(|| ann.poll_message(key("bob"), 1000)));
    assert!(matches!(&sent[..], [Message::Tips(tips)] if tips.names.is_none()), "{sent:?}");
    Ok(())
}

/// Syncs an outsider with a member, and says whether any notice that it was sent names Jane.
fn hears_of_jane(office: &mut Office, outsider: &str, member: &str) -> Result<bool> {
    let record = office.record();
    office.sync(outsider, member)?;
    let names_jane = |(to, message): &(_, Message)| {
        let notices = message.notices();
        *to == key(outsider) && notices.iter().any(|it| it.permission.who() == Some(key("jane")))
    };
    Ok(record.borrow().iter().any(names_jane))
}

/// Ann, who is the one trustee in force, writes and adopts a charter that leaves her so.
fn renew_charter(office: &mut Office, follows: Op) -> Result<Op> {
    office.fleet.laptop(key("ann"))?.sign(0, |author| {
        let (trustees, upholds) = (vec![key("ann")], Vec::new());
        let charter =
            author.deed(&Deed::Charter { follows, trustees, quorum: 1, upholds, drops: vec![] })?;
        author.deed(&Deed::Endorse(charter)).map(|_| charter)
    })
}

#[test]
fn charters_of_ones_own_do_not_bring_news_of_later_members() -> Result<()> {
    let mut office = Office::with(&[("out", Role::Admin)])?;
    let before = office.copy("ann").graph().end();
    office.remove("ann", "out")?;
    office.grant("ann", "jane", Role::Reader)?;
    renew_charter(&mut office, Op(0))?;
    // He is a trustee of his first charter, so his endorsement of the second is a vote under it.
    office.fleet.laptop(key("out"))?.sign(0, |author| {
        let (trustees, upholds) = (vec![key("out")], Vec::new());
        let charter = |follows| {
            let (trustees, upholds) = (trustees.clone(), upholds.clone());
            Deed::Charter { follows, trustees, quorum: 1, upholds, drops: vec![] }
        };
        let first = author.deed(&charter(Op(0)))?;
        let second = author.deed(&charter(first))?;
        author.deed(&Deed::Endorse(second))
    })?;
    assert!(!hears_of_jane(&mut office, "out", "ann")?);
    assert_eq!(office.copy("ann").graph().end().0, before.0 + 7, "his charters were not taken");
    Ok(())
}

#[test]
fn a_trustee_who_was_voted_out_does_not_hear_of_every_later_charter() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("out", Role::Admin)])?;
    let trustees = ["ann", "bob", "out"].map(key);
    office.act("ann", |view, by| view.plan_charter(by, &trustees, None, &[]))?;
    ["bob", "out"].iter().try_for_each(|name| office.sync(name, "ann").map(drop))?;
    office.remove("ann", "out")?;
    office.act("ann", |view, by| view.plan_charter(by, &[by], None, &[]))?;
    let charter = Op(office.copy("ann").graph().end().0 - 2);
    office.sync("bob", "ann")?;
    office.fleet.laptop(key("bob"))?.sign(0, |author| author.deed(&Deed::Endorse(charter)))?;
    office.sync("bob", "ann")?;
    office.fleet.laptop(key("ann"))?.endorse_adoption(0);
    assert_eq!(office.standing("ann", "out"), FINAL);

    office.grant("ann", "jane", Role::Reader)?;
    renew_charter(&mut office, charter)?;
    assert!(!hears_of_jane(&mut office, "out", "ann")?);
    assert_eq!(office.standing("out", "out"), FINAL);
    Ok(())
}

#[test]
fn a_member_who_was_promoted_or_added_since_does_not_tell_who_else_was() -> Result<()> {
    for (outsider, member) in [("out", "bob"), ("out", "cy"), ("puppet", "bob"), ("puppet", "cy")] {
        let mut office = Office::with(&[("bob", Role::Editor), ("out", Role::Admin)])?;
        office.write("ann", "before")?;
        office.remove("ann", "out")?;
        office.grant("out", "puppet", Role::Admin)?;
        office.start("puppet", office.peer("out").home());
        office.grant("ann", "jane", Role::Reader)?;
        office.grant("ann", member, Role::Admin)?;
        office.start(member, office.peer("ann").home());
        assert!(!hears_of_jane(&mut office, outsider, member)?, "{outsider} asked {member}");
        // A puppet is sent no text, so it has only word of a removal that follows some.
        let permissions = office.peer(outsider).dossier().permissions();
        let roster =
            if outsider == "out" { permissions.applied_roster } else { permissions.roster };
        assert_eq!(roster.standing(key("out")), FINAL, "{outsider} asked {member}");
        assert_eq!(office.text(outsider).contains("before"), outsider == "out");
    }
    Ok(())
}

/// He must be shown the vote that makes his removal final, and a notice comes with its past.
#[test]
fn the_vote_that_confirms_a_removal_does_not_tell_who_was_let_in_since() -> Result<()> {
    for inviter in ["ann", "bob"] {
        let mut office = Office::with(&[("out", Role::Admin), ("bob", Role::Admin)])?;
        office.remove("bob", "out")?;
        office.sync("bob", "ann")?;
        office.grant(inviter, "jane", Role::Reader)?;
        office.write(inviter, "Welcome, Jane.")?;
        office.sync("bob", "ann")?;
        office.act("ann", |view, by| view.plan_confirmation(by, key("out")))?;
        assert!(!hears_of_jane(&mut office, "out", "ann")?, "he heard of Jane");
        assert_eq!(office.standing("out", "out"), FINAL);
        // The vote has cost its author nothing that she had signed, even if she is removed in turn.
        office.sync("bob", "ann")?;
        office.remove("bob", "ann")?;
        assert_eq!(office.standing("bob", "jane"), Some(Standing::Member(Role::Reader)));
        assert_eq!(office.text("bob"), "Welcome, Jane.");
    }
    Ok(())
}

#[test]
fn nor_do_the_charter_and_the_votes_that_put_a_trustee_out() -> Result<()> {
    let mut office = Office::with(&[("bob", Role::Admin), ("out", Role::Admin)])?;
    let trustees = ["ann", "bob", "out"].map(key);
    office.act("ann", |view, by| view.plan_charter(by, &trustees, None, &[]))?;
    ["bob", "out"].iter().try_for_each(|name| office.sync(name, "ann").map(drop))?;
    office.remove("ann", "out")?;
    office.grant("ann", "jane", Role::Reader)?;
    for voter in ["ann", "bob"] {
        office.act(voter, |view, by| view.plan_confirmation(by, key("out")))?;
        office.sync("bob", "ann")?;
    }
    office.fleet.laptop(key("ann"))?.endorse_adoption(0);
    assert!(!hears_of_jane(&mut office, "out", "ann")?, "he heard of Jane");
    assert_eq!([office.standing("ann", "out"), office.standing("out", "out")], [FINAL; 2]);
    Ok(())
}

/// He must be shown the revocation that makes his removal final.
#[test]
fn a_second_revocation_does_not_tell_who_was_let_in_since_the_first() -> Result<()> {
    let mut office = Office::with(&[("out", Role::Admin), ("bob", Role::Admin)])?;
    office.write("out", "Kept. ")?;
    office.sync("out", "bob")?;
    office.remove("bob", "out")?;
    office.sync("bob", "ann")?;
    office.grant("ann", "jane", Role::Reader)?;
    office.write("ann", "Welcome, Jane.")?;
    office.remove("ann", "out")?;
    assert!(!hears_of_jane(&mut office, "out", "ann")?, "he heard of Jane");
    assert_eq!(office.standing("out", "out"), FINAL);
    assert_eq!(office.text("out"), "Kept. ");
    // It has cost its author nothing that she had signed, even if she is removed as of that revocation.
    office.sync("bob", "ann")?;
    let since = Some(Op(office.copy("bob").graph().end().0 - 1));
    office.act("bob", |view, by| view.plan_removal(by, key("ann"), since))?;
    assert_eq!(office.standing("bob", "jane"), Some(Standing::Member(Role::Reader)));
    assert_eq!(office.text("bob"), "Kept. Welcome, Jane.");
    Ok(())
}

#[test]
fn nor_does_a_later_admin_or_charter_that_adds_nothing_to_a_final_removal() -> Result<()> {
    type Step = fn(&mut Office, Op) -> Result<()>;
    let steps: [Step; 3] = [
        |office, _| office.remove("cy", "out"),
        |office, it| {
            office.fleet.laptop(key("cy"))?.sign(0, |by| by.deed(&Deed::Endorse(it)).map(drop))
        },
        |office, it| {
            renew_charter(office, Op(0))?;
            office.fleet.laptop(key("ann"))?.sign(0, |by| by.deed(&Deed::Endorse(it)).map(drop))
        },
    ];
    for (role, step) in
        [Role::Editor, Role::Admin].into_iter().flat_map(|it| steps.map(|step| (it, step)))
    {
        let mut office = Office::with(&[("out", role)])?;
        let removal = office.copy("ann").graph().end();
        office.remove("ann", "out")?;
        office.grant("ann", "jane", Role::Reader)?;
        office.grant("ann", "cy", Role::Admin)?;
        office.start("cy", office.peer("ann").home());
        step(&mut office, removal)?;
        office.sync("cy", "ann")?;
        assert!(!hears_of_jane(&mut office, "out", "ann")?, "the {role} heard of Jane");
        assert_eq!(office.standing("out", "out"), FINAL);
    }
    Ok(())
}

#[test]
fn nor_can_he_bring_that_about_by_appointing_himself_again() -> Result<()> {
    let mut office = Office::with(&[("out", Role::Admin)])?;
    office.remove("ann", "out")?;
    office.sync("out", "ann")?;
    let grant = Deed::Grant(key("out"), Role::Admin);
    office.fleet.laptop(key("out"))?.sign(0, |by| by.deed(&grant).map(drop))?;
    office.sync("out", "ann")?;
    let outs = office.copy("out");
    for pack in outs.graph().packs(&mut Default::default(), &outs.graph().whole())? {
        office.fleet.laptop(key("ann"))?.replica.import(&pack, 0)?;
    }
    office.grant("ann", "jane", Role::Reader)?;
    office.grant("ann", "cy", Role::Admin)?;
    office.start("cy", office.peer("ann").home());
    office.remove("cy", "out")?;
    office.sync("cy", "ann")?;
    assert!(!hears_of_jane(&mut office, "out", "ann")?, "he heard of Jane");
    assert_eq!(office.standing("out", "out"), FINAL);
    Ok(())
}

/// His removal keeps a grant of his that never stood, which a repetition that is carried does not keep.
#[test]
fn nor_by_having_signed_something_void_before_his_removal() -> Result<()> {
    let mut office = Office::with(&[("out", Role::Admin)])?;
    let sign_for_ann = |office: &mut Office, deed: Deed| -> Result<()> {
        office.sync("out", "ann")?;
        office.fleet.laptop(key("out"))?.sign(0, |by| by.deed(&deed).map(drop))?;
        let outs = office.copy("out");
        for pack in outs.graph().packs(&mut Default::default(), &outs.graph().whole())? {
            office.fleet.laptop(key("ann"))?.replica.import(&pack, 0)?;
        }
        Ok(())
    };
    office.grant("ann", "out", Role::Editor)?;
    sign_for_ann(&mut office, Deed::Grant(key("fay"), Role::Reader))?;
    office.remove("ann", "out")?;
    sign_for_ann(&mut office, Deed::Grant(key("out"), Role::Admin))?;
    office.grant("ann", "jane", Role::Reader)?;
    office.grant("ann", "cy", Role::Admin)?;
    office.start("cy", office.peer("ann").home());
    let repetition = office.copy("ann").graph().end();
    office.remove("cy", "out")?;
    office.sync("cy", "ann")?;
    office.act("ann", |view, by| view.voter(by).vote(repetition))?;
    assert!(!hears_of_jane(&mut office, "out", "ann")?, "he heard of Jane");
    assert_eq!(office.standing("out", "out"), FINAL);
    Ok(())
}

/// His puppet has let him back in, and only the later revocation, which drops the puppet, undoes that.
#[test]
fn but_he_is_shown_the_later_revocation_without_which_he_would_be_back() -> Result<()> {
    let mut office = Office::with(&[("out", Role::Admin)])?;
    office.grant("out", "puppet", Role::Admin)?;
    office.sync("out", "ann")?;
    office.start("puppet", office.peer("out").home());
    office.remove("ann", "out")?;
    office.sync("puppet", "ann")?;
    office.grant("puppet", "out", Role::Admin)?;
    office.sync("out", "puppet")?;
    assert_eq!(office.standing("out", "out"), Some(Standing::Member(Role::Admin)));
    let revocation = Deed::Revoke(key("out"), Vec::new());
    office.fleet.laptop(key("ann"))?.sign(0, |by| by.deed(&revocation).map(drop))?;
    let outs = office.copy("out");
    for pack in outs.graph().packs(&mut Default::default(), &outs.graph().whole())? {
        office.fleet.laptop(key("ann"))?.replica.import(&pack, 0)?;
    }
    office.sync("out", "ann")?;
    assert_eq!(office.standing("out", "out"), FINAL);
    Ok(())
}

#[test]
fn a_spent_allowance_does_not_show_when_permissions_change() -> Result<()> {
    let tips_to_out = |is_busy: bool| -> Result<Vec<Message>> {
        let mut office = Office::with(&[("out", Role::Admin)])?;
        office.remove("ann", "out")?;
        (0..4000).try_for_each(|nth| office.grant("out", &nth.to_string(), Role::Reader))?;
        office.sync("out", "ann")?;
        assert!(office.copy("ann").graph().end().0 < 4000, "there was room for all");
        if is_busy {
            office.grant("ann", "jane", Role::Reader)?;
        }
        let record = office.record();
        office.sync("out", "ann")?;
        let heard = record.take().into_iter().filter(|(to, _)| *to == key("out"));
        Ok(heard.map(|(_, message)| message).filter(|it| matches!(it, Message::Tips(_))).collect())
    };
    assert_eq!(tips_to_out(false)?, tips_to_out(true)?);
    Ok(())
}

#[test]
fn asking_for_a_turn_does_not_show_that_an_import_is_under_way() -> Result<()> {
    let answers = |is_busy: bool| -> Result<Vec<Message>> {
        let mut office = Office::of_editors(&["bob", "cy", "out"])?;
        office.write("ann", &"Before. ".repeat(10_000))?;
        office.link_backlog("ann")?;
        for name in ["bob", "cy"] {
            office.sync(name, "ann")?;
            office.connect(name, "ann")?;
        }
        office.remove("ann", "out")?;
        office.fleet.run(1000)?;
        if is_busy {
            office.write("ann", &"A secret. ".repeat(10_000))?;
        }
        let (hello, now) = (office.peer("out").replica.hello(), office.fleet.now);
        let ann = &mut office.fleet.laptop(key("ann"))?.replica;
        // He chooses how far away he seems.
        ann.attach(key("out"), Opening::Accepted, 10 * ROUND_TRIP, now);
        let why = Decline::Quota { author: key("ann"), wait_s: 1 };
        let declined = Message::Declined { epoch: 0, spare: None, why };
        let mut answers = Vec::new();
        for message in [Message::Hello(hello), tips(0, Vec::new()), declined] {
            let frame = Incoming::check(ann.dossier().id(), &message.encode())?;
            ann.handle_frame(key("out"), frame, now)?;
            answers.extend(std::iter::from_fn(|| ann.poll_message(key("out"), now)));
        }
        ann.handle_timeout(now + 2000);
        answers.extend(std::iter::from_fn(|| ann.poll_message(key("out"), now + 2000)));
        Ok(answers)
    };
    let (quiet, busy) = (answers(false)?, answers(true)?);
    assert!(matches!(quiet.last(), Some(Message::Tips(tips)) if tips.epoch == 1), "no retry");
    assert!(quiet == busy, "{} messages, against {}", quiet.len(), busy.len());
    Ok(())
}
