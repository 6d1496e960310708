//! Invitation by one link, which expires, works once, and needs no two laptops online together.

use std::{
    process::{Child, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{colleague, copy_folder, founder, mailbox::office, refusal};

/// A `tideline join` that is waiting, and is killed if it is dropped.
struct Joining(Child);

impl Joining {
    fn start(laptop: &Laptop, link: &str) -> Result<Self> {
        let mut command = laptop.command(&format!("join 'Here it is: {link} See you.'"))?;
        Ok(Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    fn succeeds(mut self) -> Result<bool> {
        within_a_minute(|| Ok(self.0.try_wait()?)).map(|status| status.success())
    }
}

impl Drop for Joining {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

pub fn within_a_minute<T>(mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look()? {
            return Ok(found);
        }
        ensure!(began.elapsed().as_secs() < 60, "it never happened");
        sleep(Duration::from_millis(100));
    }
}

fn await_requests(admin: &Laptop, count: usize) -> Result<Vec<Value>> {
    let requests = || Ok(admin.json("requests d")?["requests"].as_array().cloned());
    within_a_minute(|| requests().map(|found| found.filter(|it| it.len() == count)))
}

#[test]
fn someone_joins_through_a_hub_without_ever_meeting_the_admin() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;

    let waiting = Joining::start(&dee, &link)?;
    let request = await_requests(&ann, 1)?.remove(0);
    // A command that waits does not keep the home from others.
    assert_eq!(request["words"], dee.field("id", "fingerprint")?);
    drop(waiting);
    assert!(ann.json("members d")?["members"].get(&dee.key).is_none());

    ann.field(&format!("approve d {}", dee.key), "op")?;
    assert!(Joining::start(&dee, &link)?.succeeds()?);
    assert_eq!(dee.run("cat d notes")?, "The tide");
    assert_eq!(dee.json("members d")?["members"][&dee.key], "editor");
    Ok(())
}

#[test]
fn requests_names_a_hub_that_has_not_answered_though_another_has() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (quick, slow) =
        (HubProcess::start(&sandbox, "quick")?, HubProcess::start(&sandbox, "slow")?);
    let ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {} --add {}", quick.address(), slow.address()))?;
    ann.run("invite d --role editor --name Dee")?;
    assert!(ann.json("requests d")?["caveat"].is_null());
    slow.pause()?;
    let said = ann.run("requests d")?;
    assert!(said.contains(&format!("{} did not answer", slow.listen_address())), "{said}");
    assert!(!said.contains("Nobody is waiting") && !said.contains("has not used"), "{said}");
    Ok(())
}

#[test]
fn a_link_still_works_once_its_hub_has_been_replaced() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (old, new) = (HubProcess::start(&sandbox, "old")?, HubProcess::start(&sandbox, "new")?);
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("hubs d --add {}", old.address()))?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;

    let waiting = Joining::start(&dee, &link)?;
    await_requests(&ann, 1)?;
    drop(waiting);
    assert!(ann.json(&format!("approve d {} --yes", dee.key))?["caveat"].is_null());
    assert!(Joining::start(&dee, &link)?.succeeds()?);
    assert_eq!(dee.json("hubs d")?["hubs"][0], new.address());
    Ok(())
}

#[test]
fn a_copy_is_not_said_to_be_left_at_a_hub_that_was_listed_after_the_link_was_made() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let (mut ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.up()?;
    let waiting = Joining::start(&dee, &ann.field("invite d --role editor --name Dee", "link")?)?;
    await_requests(&ann, 1)?;
    drop(waiting);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let caveat = ann.field(&format!("approve d {} --yes", dee.key), "caveat")?;
    assert!(caveat.contains("fresh ticket"), "{caveat}");
    assert_ne!(ann.json("status d")?["hubs"][0]["unposted"], 0, "Dee's link names no hub");
    Ok(())
}

/// Ben has not seen the link, and learns from the dossier what it names.
#[test]
fn nor_does_a_colleague_say_so_of_a_hub_that_has_replaced_a_dead_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (old, new) = (HubProcess::start(&sandbox, "old")?, HubProcess::start(&sandbox, "new")?);
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "editor"])?;
    let dee = Laptop::new(&sandbox, "Dee")?;
    let waiting = Joining::start(&dee, &ann.field("invite d --role editor --name Dee", "link")?)?;
    await_requests(&ann, 1)?;
    drop(waiting);
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    [&ann, &ben, &cy, &ben, &cy].iter().try_for_each(|it| it.run("sync d").map(drop))?;
    drop(old);
    ann.run(&format!("approve d {} --yes", dee.key))?;
    let said = ben.run("sync d")?;
    assert!(said.contains(": Dee may not get it") && said.contains("fresh ticket"), "{said}");

    dee.run(&format!("join {}", ann.field("ticket d", "ticket")?))?;
    dee.run("sync d")?;
    assert!(ben.run("sync d")?.contains("and left your work there."));
    Ok(())
}

#[test]
fn a_stolen_link_shows_as_two_requests_and_works_for_only_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [dee, thief] = ["Dee", "Thief"].map(|name| Laptop::new(&sandbox, name));
    let (dee, thief) = (dee?, thief?);
    ann.up()?;
    let link = ann.field("invite d --role reader --name Dee", "link")?;
    assert!(refusal(&ann, &format!("approve d {} --yes", dee.key))?.contains("not waiting"));

    let (dees, thiefs) = (Joining::start(&dee, &link)?, Joining::start(&thief, &link)?);
    assert!(await_requests(&ann, 2)?.iter().all(|request| request["caution"].is_string()));
    ann.run(&format!("approve d {} --yes", dee.key))?;
    assert!(dees.succeeds()? && !thiefs.succeeds()?);
    assert_eq!(dee.run("cat d notes")?, "The tide");
    assert!(refusal(&thief, &format!("join {link}"))?.contains("someone else"));
    assert!(refusal(&ann, &format!("approve d {} --yes", thief.key))?.contains("not waiting"));

    // Nor does the link bring back the person for whom it was used.
    ann.run("revoke d Dee --yes")?;
    assert!(refusal(&ann, &format!("approve d {} --yes", dee.key))?.contains("not waiting"));
    assert!(refusal(&dee, &format!("join {link}"))?.contains("removed"));
    Ok(())
}

/// Stands in for a thief who leaves sixteen notes, which are no requests, in each slot at a hub.
fn crowd_slots(sandbox: &Sandbox) -> Result<()> {
    let database = rusqlite::Connection::open(sandbox.path().join("hub/mailboxes.db"))?;
    let junk = "INSERT INTO slots SELECT slot, randomblob(32), x'00', max(posted_at_s) + 1 \
                FROM slots GROUP BY slot";
    (0..16).try_for_each(|_| Ok(database.execute(junk, []).map(drop)?))
}

#[test]
fn junk_at_a_hub_hides_neither_a_theft_from_the_admin_nor_an_approval_from_the_invitee()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;
    let waiting = Joining::start(&dee, &link)?;
    await_requests(&ann, 1)?;
    drop(waiting);
    crowd_slots(&sandbox)?;
    assert!(await_requests(&ann, 1)?[0]["caution"].to_string().contains("make a new one"));

    ann.run(&format!("approve d {} --yes", dee.key))?;
    crowd_slots(&sandbox)?;
    assert!(Joining::start(&dee, &link)?.succeeds()?);
    assert_eq!(dee.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn an_admin_is_told_when_a_thiefs_keys_have_crowded_a_link_and_a_new_one_works() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.up()?;
    let link = ann.field("invite d --role reader --name Dee", "link")?;
    for count in 1..=16 {
        let thief = Laptop::new(&sandbox, &format!("Thief{count}"))?;
        let _waiting = Joining::start(&thief, &link)?;
        let caution = await_requests(&ann, count)?[0]["caution"].to_string();
        assert_eq!(caution.contains("make a new one"), count == 16);
    }
    let dees = Joining::start(&dee, &ann.field("invite d --role reader --name Dee", "link")?)?;
    await_requests(&ann, 17)?;
    ann.run(&format!("approve d {} --yes", dee.key))?;
    assert!(dees.succeeds()?);
    Ok(())
}

#[test]
fn a_link_expires_and_only_an_admin_can_make_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let (ben, dee) = (colleague(&sandbox, &ann, "Ben", "editor")?, Laptop::new(&sandbox, "Dee")?);
    refusal(&ben, "invite d --role reader --name Dee")?;
    ann.up()?;
    let link = ann.field("invite d --role reader --name Dee --days 0", "link")?;
    assert!(refusal(&dee, &format!("join {link}"))?.contains("expired"));
    await_requests(&ann, 0).map(drop)
}

#[test]
fn someone_who_was_approved_in_time_can_fetch_their_copy_after_the_link_expires() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.up()?;
    // An approval leaves nothing but its grant, once the invitation has expired.
    let link = ann.field("invite d --role reader --name Dee --days 0", "link")?;
    ann.run(&format!("grant d {} --role reader --name Dee", dee.key))?;
    dee.run(&format!("join {link}"))?;
    assert_eq!(dee.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn a_link_lets_in_someone_who_is_a_member_already_and_is_not_used_up_by_that() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [ben, dee] = ["Ben", "Dee"].map(|name| Laptop::new(&sandbox, name));
    let (ben, dee) = (ben?, dee?);
    ann.up()?;
    ann.run(&format!("grant d {} --role editor --name Ben", ben.key))?;
    let link = ann.field("invite d --role reader --name Dee", "link")?;
    assert!(Joining::start(&ben, &link)?.succeeds()?);

    let dees = Joining::start(&dee, &link)?;
    await_requests(&ann, 1)?;
    ann.run(&format!("approve d {} --yes", dee.key))?;
    assert!(dees.succeeds()?);
    Ok(())
}

#[test]
fn an_admin_whose_removal_is_waiting_at_the_hub_approves_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let link = ben.field("invite d --role editor --name Dee", "link")?;
    let _waiting = Joining::start(&dee, &link)?;
    await_requests(&ben, 1)?;

    ann.run("revoke d Ben --yes")?;
    ann.run("sync d")?;
    assert!(refusal(&ben, &format!("approve d {} --yes", dee.key))?.contains("removed"));
    Ok(())
}

#[test]
fn restoring_a_backup_voids_the_links_that_were_open_in_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [dee, mal] = [Laptop::new(&sandbox, "Dee")?, Laptop::new(&sandbox, "Mal")?];
    let hub = HubProcess::start(&sandbox, "hub")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    ann.up()?;
    let waiting = Joining::start(&dee, &link)?;
    await_requests(&ann, 1)?;
    ann.run(&format!("approve d {} --yes", dee.key))?;
    assert!(waiting.succeeds()?);
    ann.down()?;

    copy_folder(&backup, ann.home())?;
    assert_eq!(ann.json("requests d")?, serde_json::json!({ "requests": [], "unanswered": [] }));
    assert!(!Joining::start(&mal, &link)?.succeeds()?);
    refusal(&ann, &format!("approve d {} --yes", mal.key))?;

    let fresh = Joining::start(&mal, &ann.field("invite d --role reader --name Mal", "link")?)?;
    await_requests(&ann, 1)?;
    ann.run(&format!("approve d {} --yes", mal.key))?;
    assert!(fresh.succeeds()?);
    Ok(())
}

#[test]
fn an_invitee_is_told_when_the_inviter_can_no_longer_let_them_in() -> Result<()> {
    for (has_hub, was_approved) in [(false, false), (false, true), (true, false)] {
        let sandbox = Sandbox::new()?;
        let hub = HubProcess::start(&sandbox, "hub")?;
        let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
        if has_hub {
            ann.run(&format!("hubs d --add {}", hub.address()))?;
        }
        let mut ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        if !has_hub {
            ben.up()?;
        }
        let link = ben.field("invite d --role editor --name Dee", "link")?;
        let waiting = Joining::start(&dee, &link)?;
        await_requests(&ben, 1)?;
        drop(waiting);
        if was_approved {
            ben.run(&format!("approve d {} --yes", dee.key))?;
        }
        ann.run("revoke d Ben --yes")?;
        ben.receive("d", &ann)?;
        ben.run("requests d")?;

        assert!(!Joining::start(&dee, &link)?.succeeds()?);
        assert!(refusal(&dee, &format!("join {link}"))?.contains("no longer an admin"));
    }
    Ok(())
}

#[test]
fn an_older_record_of_invitations_that_is_put_back_alone_voids_its_links() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [dee, mal] = [Laptop::new(&sandbox, "Dee")?, Laptop::new(&sandbox, "Mal")?];
    ann.up()?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;
    let record = ann.home().join("records/invitations.record");
    let older = std::fs::read(&record)?;
    let waiting = Joining::start(&dee, &link)?;
    await_requests(&ann, 1)?;
    ann.run(&format!("approve d {} --yes", dee.key))?;
    assert!(waiting.succeeds()?);

    std::fs::write(record, older)?;
    assert_eq!(ann.json("requests d")?, serde_json::json!({ "requests": [], "unanswered": [] }));
    assert!(!Joining::start(&mal, &link)?.succeeds()?);
    Ok(())
}

#[test]
fn a_refusal_and_a_withdrawal_reach_those_who_wait_at_a_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (hub, ann) = (HubProcess::start(&sandbox, "hub")?, founder(&sandbox)?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let link = ann.field("invite d --role editor --name Dee", "link")?;
    for name in ["Mal", "Dee"] {
        let asker = Laptop::new(&sandbox, name)?;
        let joining = Joining::start(&asker, &link)?;
        assert_eq!(await_requests(&ann, 1)?[0]["key"], asker.key.as_str());
        let answer =
            if name == "Mal" { format!("refuse d {}", asker.key) } else { "withdraw d Dee".into() };
        ann.run(&answer)?;
        assert!(!joining.succeeds()?);
        refusal(&ann, &format!("approve d {} --yes", asker.key))?;
    }
    Ok(())
}

#[test]
fn a_script_does_not_approve_a_removed_key_that_asks_under_another_name() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (hub, ann) = (HubProcess::start(&sandbox, "hub")?, founder(&sandbox)?);
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("revoke d Ben --yes")?;
    let _joining = Joining::start(&ben, &ann.field("invite d --role editor --name Dora", "link")?)?;
    assert!(await_requests(&ann, 1)?[0]["caution"].to_string().contains("known here as “Ben”"));
    ann.json(&format!("approve d {}", ben.key)).expect_err("nobody has seen the warning");
    assert_eq!(crate::standing(&ann, &ben)?, "final");
    Ok(())
}
