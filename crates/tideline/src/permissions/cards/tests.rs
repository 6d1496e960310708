//! Every card is held against the engine, in states that are generated from duels, votes and thefts.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tideline_core::{
    Key, OpId, Role, Setting, Signer,
    rule::{Removal, Standing},
};

use super::{Card, Means, Offer};
use crate::permissions::{Alert, Concern, Intention, StepKind, board::Board};

const PEOPLE: usize = 5;
/// More turns of everyone than any dispute takes.
const MOST_ROUNDS: usize = 12;

/// Five admins, of whom one, three or all are trustees, after a few acts that were done apart.
fn generate(dice: &mut impl Rng) -> Result<Board> {
    let mut board = Board::of(PEOPLE, [1, 3, 3, 5][dice.random_range(0..4)])?;
    for _ in 0..dice.random_range(1..6) {
        let [by, subject, hearer] = [(); 3].map(|()| dice.random_range(0..PEOPLE));
        let (who, ledger) = (board.key(subject), board.copies[by].graph().ledger());
        let since = ledger.authored_by(who).last().map(|&it| ledger.id(it).to_string());
        let trustees = [by, subject, hearer].map(|it| board.key(it).to_string());
        let who = who.to_string();
        let acts = [
            json!({ "revoke": { "who": who } }),
            json!({ "revoke": { "who": who, "since": since } }),
            json!({ "vote_out": { "who": who } }),
            json!({ "grant": { "who": who, "role": "editor" } }),
            json!({ "propose": { "trustees": trustees } }),
            json!("contest"),
        ];
        // The engine refuses some of these.
        board.take(by, &serde_json::from_value(acts[dice.random_range(0..6)].clone())?).ok();
        if dice.random_bool(0.4) {
            board.tell(by, hearer)?;
        }
    }
    board.meet()?;
    Ok(board)
}

/// The same after disks have gone back in time, keys have been replaced across removals, and the work has moved.
fn generate_with_mishaps(dice: &mut impl Rng) -> Result<Board> {
    let mut board = Board::of(PEOPLE, [1, 3, 3, 5][dice.random_range(0..4)])?;
    for nth in 0..dice.random_range(1..4) {
        let [by, subject, other] = [(); 3].map(|()| dice.random_range(0..PEOPLE));
        let (who, new) = (board.key(subject).to_string(), Signer::from_seed([100 + nth; 32]).key());
        let intend = |act| serde_json::from_value::<Intention>(act);
        let (removal, backup) =
            (intend(json!({ "revoke": { "who": who } }))?, board.copies[by].clone());
        // The engine refuses some of these.
        match dice.random_range(0..5) {
            // A backup is put back, once a colleague has had the removal or only word of it.
            0 | 1 => {
                board.take(by, &removal).ok();
                match dice.random() {
                    true => board.tell(by, other)?,
                    false => (0..PEOPLE).for_each(|it| board.announce(by, it)),
                }
                board.copies[by] = backup;
            }
            2 => {
                let replacement = json!({ "replace_key": { "who": who, "key": new.to_string() } });
                board.take(other, &intend(replacement)?).ok();
                board.take(by, &removal).ok();
            }
            // Her disk has lost the grant of someone whom she then removed.
            3 => {
                let grant = json!({ "grant": { "who": new.to_string(), "role": "editor" } });
                board.take(other, &intend(grant)?).ok();
                board.set(by, Setting::RemovalLost(new, true)).ok();
            }
            _ => {
                board.take(other, &removal).ok();
                board.set(by, Setting::MovedTo(Some(OpId([nth; 32])))).ok();
            }
        }
    }
    board.meet()?;
    Ok(board)
}

fn subject(alert: &Alert) -> Result<Key> {
    Ok(alert.person.key.parse()?)
}

fn check_words(Alert { card, message, hint, .. }: &Alert) -> Result<()> {
    for text in [&card.now, &card.next, message, hint] {
        let has_gap =
            ["  ", " .", " ,", "nobody must", "from nobody"].iter().any(|it| text.contains(it));
        ensure!(text.ends_with('.') && !text.starts_with(' ') && !has_gap, "{text:?} has a gap");
    }
    Ok(())
}

/// Signs an offer on a copy, and checks that it does what its button says.
fn check_offer(board: &Board, reader: usize, alert: &Alert, offer: &Offer) -> Result<()> {
    let (me, who) = (board.key(reader), subject(alert)?);
    let before = board.copies[reader].roster();
    let Means::Act(act) = &offer.means else {
        ensure!(before.role(me) == Some(Role::Admin), "only an admin can do that");
        return Ok(());
    };
    let mut later = board.clone();
    later.take(reader, act)?;
    let after = later.copies[reader].roster();
    match offer.label.as_str() {
        "Let them stay" => {
            ensure!(after.members().eq(before.members()), "it changes a role");
            later.meet()?;
            let is_lapse = |it: &Alert| it.concern == alert.concern && it.person == alert.person;
            ensure!((0..PEOPLE).all(|it| !later.alerts(it).iter().any(is_lapse)), "the note stays");
        }
        // A trustee who is no admin can only vote for it.
        "Remove again" | "Demote again" if before.role(me) == Some(Role::Admin) => {
            let is_vote = before.trustees().contains(&me);
            ensure!(is_vote || after.role(who) < before.role(who), "it changes nothing");
        }
        _ => {}
    }
    Ok(())
}

/// Whoever a card says must act has a button, and whoever it reassures can rely on a colleague's.
fn check_turn(all: &[Vec<Alert>], reader: usize, alert: &Alert) -> Result<()> {
    let Card { next, offers, .. } = &alert.card;
    let can_act = |it: &Alert| !it.card.offers.is_empty() || it.behind.is_some();
    let is_named =
        ["final, you ", "from you", "of you,", "You decide"].iter().any(|it| next.contains(it));
    let is_sync = alert.step.as_ref().is_some_and(|it| it.kind == StepKind::Sync);
    ensure!(!is_named || is_sync || can_act(alert), "the reader is named, and has no button");
    if next.contains("need do nothing") {
        ensure!(offers.is_empty(), "the reader is reassured, and has a button");
        let others = all.iter().enumerate().filter(|it| it.0 != reader);
        ensure!(is_sync || others.flat_map(|it| it.1).any(can_act), "nobody else can do anything");
    }
    Ok(())
}

fn check_state(board: &Board, seen: &mut BTreeSet<String>) -> Result<()> {
    let all = Vec::from_iter((0..PEOPLE).map(|it| board.alerts(it)));
    for (reader, alerts) in all.iter().enumerate() {
        // A removed person is shown a banner, which has words of its own.
        for alert in alerts.iter().filter(|it| it.concern != Concern::Removed) {
            let context = || {
                let all = Vec::from_iter(alerts.iter().map(|it| (it.concern, &it.person.key[..8])));
                format!("reader {reader}, of {all:?}: {} {}", alert.card.now, alert.card.next)
            };
            check_words(alert)
                .and_then(|()| check_turn(&all, reader, alert))
                .with_context(context)?;
            for offer in &alert.card.offers {
                check_offer(board, reader, alert, offer)
                    .context(offer.label.clone())
                    .with_context(context)?;
                seen.insert(offer.label.split(" with ").take(1).collect());
            }
        }
    }
    Ok(())
}

/// The first act that the cards offer to a member.
fn first_offer(board: &Board, reader: usize) -> Option<Intention> {
    board.copies[reader].roster().role(board.key(reader))?;
    let mut offers = board.alerts(reader).into_iter().flat_map(|it| it.card.offers);
    offers.find_map(|it| if let Means::Act(act) = it.means { Some(act) } else { None })
}

/// Those whose removal some member is told can be settled only by a move.
fn called_hopeless(board: &Board) -> Result<BTreeSet<Key>> {
    let alerts = Vec::from_iter((0..PEOPLE).flat_map(|it| board.alerts(it)));
    let says_move = |it: &&Alert| it.step.as_ref().is_some_and(|it| it.kind == StepKind::Move);
    alerts.iter().filter(says_move).map(subject).collect()
}

/// Has members press the first button until there is none. What is then still open must say to move.
fn trial(mut board: Board, seen: &mut BTreeSet<String>) -> Result<()> {
    let hopeless = called_hopeless(&board)?;
    for step in 0.. {
        ensure!(step < MOST_ROUNDS * PEOPLE, "steps are offered without end");
        check_state(&board, seen).context(format!("after {step} steps"))?;
        let mut readers = (step..step + PEOPLE).map(|it| it % PEOPLE);
        let Some((by, act)) = readers.find_map(|it| Some((it, first_offer(&board, it)?))) else {
            break;
        };
        board.take(by, &act)?;
        board.meet()?;
    }
    let roster = board.copies[0].roster();
    let is_final = |&who: &Key| roster.standing(who) == Some(Standing::Removed(Removal::Final));
    ensure!(!hopeless.iter().any(is_final), "a move was advised, and a vote was enough");
    let open = roster.removed().filter(|it| it.1 == Removal::Contestable).map(|it| it.0);
    let is_anyone_left = roster.members().next().is_some();
    ensure!(
        !is_anyone_left || BTreeSet::from_iter(open) == called_hopeless(&board)?,
        "a removal is open, nobody has a step, and nobody is told to move: {:#?}",
        Vec::from_iter((0..PEOPLE).flat_map(|it| board.alerts(it)).map(|it| it.card))
    );
    Ok(())
}

/// Plays generated states to their ends. Between them they must offer each of some buttons.
fn trials(generate: impl Fn(&mut ChaCha8Rng) -> Result<Board>, labels: &[&str]) -> Result<()> {
    let seeds = std::env::var("SEEDS").map_or(Ok(1), |it| it.parse::<u64>())? * 60;
    let mut seen = BTreeSet::new();
    let failures = (0..seeds).filter_map(|seed| {
        let outcome =
            generate(&mut ChaCha8Rng::seed_from_u64(seed)).and_then(|it| trial(it, &mut seen));
        Some(format!("seed {seed}: {:#}", outcome.err()?))
    });
    let failures = Vec::from_iter(failures);
    ensure!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
    for &label in labels {
        ensure!(seen.contains(label), "no state offered {label}");
    }
    Ok(())
}

#[test]
fn every_card_is_true_and_its_buttons_are_the_next_steps() -> Result<()> {
    trials(generate, &["Vote", "Confirm", "Let them stay", "Remove again", "Move to a new dossier"])
}

#[test]
#[should_panic(expected = "the reader is named, and has no button")] // Known bug.
fn a_senior_who_is_bound_by_her_vote_for_a_charter_is_not_told_to_confirm() {
    let board = generate(&mut ChaCha8Rng::seed_from_u64(839));
    board.and_then(|it| trial(it, &mut BTreeSet::new())).expect("the dispute is played");
}

#[test]
#[should_panic(expected = "a move was advised, and a vote was enough")] // Known bug.
fn a_move_is_advised_only_where_no_vote_would_do() {
    let board = generate(&mut ChaCha8Rng::seed_from_u64(899));
    board.and_then(|it| trial(it, &mut BTreeSet::new())).expect("the dispute is played");
}

#[test]
fn so_it_is_after_restores_bars_and_moves() -> Result<()> {
    trials(generate_with_mishaps, &["Remove", "Let them in", "Let them stay"])
}

#[test]
fn a_charter_that_replaces_a_key_tells_the_old_from_the_new() -> Result<()> {
    let mut board = Board::of(3, 3)?;
    let (old, new) = (board.key(2), tideline_core::Signer::from_seed([9; 32]).key());
    let act = json!({ "replace_key": { "who": old.to_string(), "key": new.to_string() } });
    board.take(0, &serde_json::from_value(act)?)?;
    board.meet()?;
    let charter = board.alerts(1).into_iter().find_map(|it| it.step?.charter).context("no vote")?;
    assert_eq!(
        charter.change,
        format!("make the new key of {new:.8} a trustee in place of the old key")
    );
    Ok(())
}

#[test]
fn trustees_can_appoint_an_admin_if_the_only_one_owes_her_role_to_a_lost_contest() -> Result<()> {
    let mut board = Board::of(3, 3)?;
    let [ann, ben, cat] = [0, 1, 2];
    let [anns, cats] = [ann, cat].map(|it| board.key(it).to_string());
    let intend = |act| serde_json::from_value::<Intention>(act);
    board.take(ann, &intend(json!({ "grant": { "who": cats, "role": "editor" } }))?)?;
    board.meet()?;
    board.take(ben, &intend(json!({ "revoke": { "who": anns } }))?)?;
    board.meet()?;
    let mut lost = board.clone();
    lost.take(ann, &Intention::Contest)?;
    let known = lost.copies[ann].permissions();
    board.copies[cat]
        .hold_notices(known.ledger.entries().filter_map(|it| known.notice(it)).collect());

    let alert = board.alerts(cat).into_iter().find(|it| it.concern == Concern::NoAdmin);
    let appointment = alert.and_then(|it| it.remedy).context("no way on is offered")?;
    board.take(cat, &appointment)?;
    board.tell(cat, ann)?;
    let permissions = board.copies[cat].permissions();
    let grant = permissions.leading_appointment().context("nobody is put forward")?;
    let op = permissions.ledger.id(grant).to_string();
    board.take(ann, &intend(json!({ "vote": { "op": op } }))?)?;
    board.tell(ann, cat)?;
    ensure!(board.copies[cat].now().require(board.key(cat), Role::Admin).is_ok(), "Cat cannot act");
    Ok(())
}
