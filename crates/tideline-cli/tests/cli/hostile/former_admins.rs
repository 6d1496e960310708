//! Admins who try to outlast their removal: by revenge, by puppets, and by floods of notices.

use std::time::Duration;

use anyhow::Result;
use tideline_core::{Deed, Role, Signer};
use tideline_harness::{Laptop, Sandbox};
use tideline_lab::hostile_client::HostileClient;
use tideline_sync::Message;

use super::intruder::{Intruder, idle_revocations, made_up_signer, revocation_of};
use crate::{agree_within, colleague, count, founder, import, reads_news_at, standing};

/// What the brief promises to two connected members.
const PROMISED: Duration = Duration::from_secs(10);

/// What Mal has to work with, besides his own seat.
#[derive(Clone, Copy, PartialEq)]
enum Advantage {
    None,
    /// So many grants are in the past of his removal.
    Grants(u32),
    /// His admin seat comes from a grant that his remover had not seen.
    UnseenSeat,
}

/// Mal is finally removed while Vic and Wes are away, and more than a pack is written before that. He
/// reaches Vic first, with backdated revocations of everyone who knows. Wes meets only Vic.
fn a_returning_laptop_is_recovered(advantage: Advantage) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let role = if advantage == Advantage::UnseenSeat { "editor" } else { "admin" };
    let mal = colleague(&sandbox, &ann, "Mal", role)?;
    let editor = |name| colleague(&sandbox, &ann, name, "editor");
    let (mut eve, mut vic, mut wes) = (editor("Eve")?, editor("Vic")?, editor("Wes")?);
    import(&sandbox, &eve, "earlier", 4_000_000)?;
    ann.receive("d", &eve)?;
    [&bob, &mal, &vic, &wes].into_iter().try_for_each(|it| it.receive("d", &ann))?;
    match advantage {
        Advantage::None => {}
        Advantage::Grants(count) => {
            let mut padder = Intruder::on(&sandbox, &mal)?;
            padder.sign_deeds(
                (0..count).map(|it| Deed::Grant(made_up_signer(it).key(), Role::Reader)),
            )?;
            ann.up()?;
            padder.hand_over(&[&ann])?;
            ann.down()?;
        }
        Advantage::UnseenSeat => {
            bob.run(&format!("grant d {} --role admin --yes", mal.key))?;
            [&mal, &vic].into_iter().try_for_each(|it| it.receive("d", &bob))?;
        }
    }
    import(&sandbox, &eve, "later", 1_000_000)?;
    ann.receive("d", &eve)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    eve.receive("d", &ann)?;

    vic.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    intruder.sign_deeds([revocation_of(&ann)?, revocation_of(&eve)?])?;
    intruder.hand_over(&[&vic])?;
    wes.up()?;
    _ = wes.sync("d", &vic);
    assert_eq!(standing(&wes, &ann)?, "contestable", "the attack did not spread");

    eve.up()?;
    for victim in [&vic, &wes] {
        _ = eve.sync("d", victim);
        agree_within(victim, &eve, PROMISED)?;
        assert_eq!([standing(victim, &ann)?, standing(victim, &mal)?], ["admin", "final"]);
    }
    assert!(!reads_news_at(&mal, &vic)?);
    Ok(())
}

#[test]
fn a_finally_removed_admin_cannot_keep_a_returning_laptop() -> Result<()> {
    a_returning_laptop_is_recovered(Advantage::None)
}

#[test]
fn nor_can_he_by_putting_more_than_a_frame_of_grants_before_his_removal() -> Result<()> {
    a_returning_laptop_is_recovered(Advantage::Grants(6000))
}

#[test]
fn nor_can_he_with_a_seat_that_his_remover_had_not_seen() -> Result<()> {
    a_returning_laptop_is_recovered(Advantage::UnseenSeat)
}

#[test]
fn a_founder_answers_two_thousand_puppets_by_revoking_their_sponsor() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    bob.receive("d", &ann)?;
    let (mut intruder, blow) = (Intruder::on(&sandbox, &mal)?, revocation_of(&ann)?);
    intruder.raise_puppets(2000, Role::Admin, |draft, puppet, grant| {
        Ok(draft.deed(puppet, None, &[grant], &[], &blow)?)
    })?;
    intruder.sign_deeds([revocation_of(&bob)?])?;
    ann.up()?;
    bob.up()?;
    intruder.hand_over(&[&ann, &bob])?;
    assert_eq!(standing(&bob, &ann)?, "contestable", "the attack did not arrive");

    let before = count(&ann, "operations")?;
    ann.run("contest d --yes")?;
    assert_eq!(count(&ann, "operations")?, before + 2, "it is one revocation and her vote");
    // His revocation of Bob is on another branch, which a contest keeps.
    ann.run(&format!("grant d {} --role editor --yes", bob.key))?;
    _ = ann.sync("d", &bob);
    agree_within(&bob, &ann, PROMISED)?;
    assert_eq!([standing(&bob, &ann)?, standing(&bob, &mal)?], ["admin", "final"]);
    Ok(())
}

#[test]
fn a_contest_arrives_behind_three_thousand_grants_and_an_appointees_import() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    bob.run(&format!("revoke d {} --yes", ann.key))?;
    eve.receive("d", &bob)?;
    // Ann has not heard, and goes on.
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    import(&sandbox, &dee, "evidence", 10_000_000)?;
    ann.receive("d", &dee)?;
    crate::write_unchecked(&sandbox, &ann, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        for nth in 0..3000 {
            author.deed(&Deed::Grant(made_up_signer(nth).key(), Role::Reader))?;
        }
        Ok(author.seal()?.commit())
    })?;
    ann.receive("d", &bob)?;
    ann.run("contest d --yes")?;
    ann.up()?;
    eve.up()?;
    _ = ann.sync("d", &eve);
    agree_within(&eve, &ann, PROMISED)?;
    assert_eq!([standing(&eve, &ann)?, standing(&eve, &bob)?], ["admin", "final"]);
    Ok(())
}

#[test]
fn an_admins_flood_of_notices_does_not_displace_his_own_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    eve.receive("d", &ann)?;
    eve.up()?;
    Intruder::on(&sandbox, &mal)?.send_word(idle_revocations(0..15_000), &eve)?;
    // Operations of his that Eve lacks are in the past of his removal, which reaches her as word.
    for nth in 0..2 {
        mal.run(&format!("grant d {} --role reader", made_up_signer(nth).key()))?;
    }
    ann.receive("d", &mal)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    let relay = Intruder::on(&sandbox, &ann)?;
    relay.client(&eve)?.tell(&Message::Notices(relay.notices_since(0)))?;
    assert!(!reads_news_at(&mal, &eve)?);
    assert!(count(&eve, "held")? < 10, "his removal did not end the cost of his flood");
    Ok(())
}

#[test]
fn relaying_an_admins_drip_of_notices_does_not_hold_up_his_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    crate::connect(&mut eve, &mut ann)?;
    // Mal talks only to Ann. Each reader whom he lets in has a share of her time.
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let secrets = Vec::from_iter((100..112).map(|nth| [nth; 32]));
    let readers = secrets.iter().map(|&it| Deed::Grant(Signer::from_seed(it).key(), Role::Reader));
    intruder.sign_deeds(readers)?;
    intruder.hand_over(&[&ann])?;
    intruder.send_word(idle_revocations(0..5000), &ann)?;
    let drops = idle_revocations(5000..5240).map(|deed| intruder.word_of([deed]));
    let drops = drops.collect::<Result<Vec<_>>>()?;
    std::thread::scope(|scope| {
        for (&secret, drops) in secrets.iter().zip(drops.chunks(20)) {
            let mut client =
                HostileClient::new(secret, &intruder.dossier, ann.address()?.parse()?)?;
            scope.spawn(move || {
                drops.iter().try_for_each(|it| client.tell(&Message::Notices(it.clone())))
            });
        }
        anyhow::Ok(())
    })?;
    assert!(count(&ann, "held")? > 5200, "the attack did not arrive");

    ann.run(&format!("revoke d {} --yes", mal.key))?;
    ann.run("edit d notes --at 0 --insert Ann")?;
    agree_within(&eve, &ann, PROMISED)?;
    assert!(!reads_news_at(&mal, &eve)?);
    Ok(())
}

#[test]
fn a_contestably_removed_admins_notices_are_paced_and_go_with_his_confirmation() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    bob.run(&format!("revoke d {} --yes", mal.key))?;
    ann.receive("d", &bob)?;
    crate::connect(&mut eve, &mut ann)?;
    Intruder::on(&sandbox, &mal)?.send_word(idle_revocations(0..20_000), &eve)?;
    let held = |laptop: &Laptop| count(laptop, "held");
    assert!((5000..13_000).contains(&held(&eve)?), "Eve holds {}", held(&eve)?);

    ann.run(&format!("confirm d {} --yes", mal.key))?;
    agree_within(&eve, &ann, PROMISED)?;
    assert_eq!([held(&ann)?, held(&eve)?], [0, 0]);
    Ok(())
}
