//! What a laptop may conclude from the urgent parcels alone.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tideline_core::{Author, Deed, OpId, Role};
use tideline_hub::Store;
use tideline_mail_sim::{Lie, Office, junk, key, seed};
use tideline_mailbox::{Bookmark, Duty, Finding, Inquiry, Request, Sealer, Visit, wire::MailboxId};

type Question = fn(&Bookmark, OpId) -> Request;

/// What someone asks who has saved nothing, though a visit may be under way.
const AS_A_NEW_READER: Question = |_, dossier| Bookmark::default().ask_for_all_word(dossier);

/// Has someone ask for word, and says whether that opens their gate.
fn hears_all(office: &mut Office, name: &str) -> Result<bool> {
    hears_all_by(office, name, Bookmark::ask_for_word)
}

fn hears_all_by(office: &mut Office, name: &str, ask: Question) -> Result<bool> {
    Ok(matches!(inquire(office, name, ask)?, (Finding::Heard, _)))
}

/// What comes of asking, and how many bytes the hub has sent in each reply.
fn inquire(office: &mut Office, name: &str, ask: Question) -> Result<(Finding, Vec<usize>)> {
    let (dossier, person) = (office.dossier, &office.people[name]);
    let saved = Bookmark::decode(&person.mailbox.encode(&person.laptop.replica));
    let saved = saved.context("there is no bookmark")?;
    let (mut request, mut inquiry) = (ask(&saved, dossier), Inquiry::new(saved));
    let (mut sealer, mut sizes) = (Sealer::new(seed(name), dossier), Vec::new());
    loop {
        let reply = office.hub.ask(key(name), &request, office.now_s);
        sizes.push(reply.encode().len());
        let (opened, person) = (Some(sealer.open(reply)), office.person(name)?);
        match inquiry.advance(&mut person.mailbox, &mut person.laptop.replica, opened, 0) {
            Finding::Ask(draft) => request = sealer.seal(*draft, &[0; 32]),
            finding => return Ok((finding, sizes)),
        }
    }
}

fn office_where_ben_misses_a_removal() -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ann", "ben"])?;
    for _ in 0..50 {
        office.write("ann", "An edit. ")?;
        office.visits(&["ann"])?;
    }
    office.remove("ann", "mal")?;
    office.visits(&["ann"]).map(|()| office)
}

#[test]
fn a_removal_behind_a_backlog_is_enforced_by_word_alone_and_the_next_visit_misses_nothing()
-> Result<()> {
    let mut office = office_where_ben_misses_a_removal()?;
    assert!(office.serves("ben", "mal"));
    assert!(hears_all(&mut office, "ben")? && !office.serves("ben", "mal"));
    office.visits(&["ben"])?;
    assert_eq!(office.text("ben"), office.text("ann"));
    Ok(())
}

#[test]
fn a_removal_by_an_admin_of_whom_he_has_not_heard_is_enforced_or_keeps_the_gate_shut() -> Result<()>
{
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ben"])?;
    office.invite("ann", "cy", Role::Admin)?;
    office.visits(&["ann", "cy"])?;
    office.remove("cy", "mal")?;
    office.visits(&["cy"])?;
    assert!(!hears_all(&mut office, "ben")? || !office.serves("ben", "mal"));
    Ok(())
}

#[test]
fn nothing_is_concluded_from_a_hub_that_has_lost_parcels_or_lists_what_cannot_be_read() -> Result<()>
{
    let mishaps: [fn(&mut Office); 4] = [
        |office| office.days_pass(31),
        |office| office.hub.store = Store::open(None, u64::MAX).expect("it is in memory"),
        |office| office.hub.lie = Some(Lie::Misattributes),
        |office| {
            let post = junk(MailboxId::of(office.dossier), &["ben"], 0, true);
            office.hub.store.answer(key("a stranger"), &post, office.now_s);
        },
    ];
    for (nth, mishap) in mishaps.into_iter().enumerate() {
        let mut office = office_where_ben_misses_a_removal()?;
        mishap(&mut office);
        assert!(!hears_all(&mut office, "ben")?, "mishap {nth}");
        assert!(!hears_all_by(&mut office, "ben", Bookmark::ask_for_all_word)?, "mishap {nth}");
    }
    Ok(())
}

#[test]
fn someone_who_has_never_read_a_mailbox_hears_its_removals_by_word_unless_it_has_lost_any()
-> Result<()> {
    for days in [0, 31] {
        let mut office = Office::of_editors(&["ben", "mal"])?;
        office.write("ann", "An edit. ")?;
        office.remove("ann", "mal")?;
        office.visits(&["ann"])?;
        office.days_pass(days);
        assert!(office.serves("ben", "mal"));
        assert_eq!(hears_all_by(&mut office, "ben", AS_A_NEW_READER)?, days == 0);
        assert_eq!(office.serves("ben", "mal"), days > 0);
    }
    Ok(())
}

/// Ann leaves so many removals, each in a post of its own, and then Mal's. Ben has never read the mailbox.
fn office_with_removals(count: usize) -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    for _ in 0..count {
        let grant = Deed::Grant(key("a leaver"), Role::Reader);
        office.person("ann")?.laptop.sign(0, |author| author.deed(&grant).map(drop))?;
        office.remove("ann", "a leaver")?;
        office.visits(&["ann"])?;
    }
    office.remove("ann", "mal")?;
    office.visits(&["ann"]).map(|()| office)
}

#[test]
fn word_is_heard_to_its_end_though_it_takes_several_pages_and_bodies_that_come_with_no_label()
-> Result<()> {
    let mut office = office_with_removals(400)?;
    assert!(office.serves("ben", "mal"));
    let (finding, replies) = inquire(&mut office, "ben", AS_A_NEW_READER)?;
    assert!(matches!(finding, Finding::Heard) && !office.serves("ben", "mal"), "{finding:?}");
    assert!(
        (3..8).contains(&replies.len()) && replies.iter().sum::<usize>() < 1 << 20,
        "{replies:?}"
    );
    Ok(())
}

/// Cy is no member to Ben, so what she leaves raises no alarm for him.
#[test]
fn a_removal_by_someone_who_contests_her_own_is_heard_whatever_the_alarm() -> Result<()> {
    let mut office =
        Office::with(&[("cy", Role::Admin), ("dee", Role::Admin), ("ben", Role::Editor)], 0)?;
    office.remove("cy", "dee")?;
    office.remove("dee", "cy")?;
    office.visits(&["dee", "ben", "cy"])?;
    assert!(office.serves("ben", "dee"));
    assert!(hears_all_by(&mut office, "ben", Bookmark::ask_for_all_word)?);
    assert!(!office.serves("ben", "dee"));
    Ok(())
}

/// Over 1 MiB of permissions follow the removal, so that the history goes in stages.
#[test]
fn a_removal_with_a_poster_who_is_cut_off_between_stages_is_not_missed() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal", "zed"])?;
    office.visits(&["ann", "ben"])?;
    office.remove("ann", "mal")?;
    let grant = Deed::Grant(key("a reader"), Role::Reader);
    for _ in 0..6 {
        let grants =
            |author: &mut Author| (0..1000).try_for_each(|_| author.deed(&grant).map(drop));
        office.person("ann")?.laptop.sign(0, grants)?;
    }
    office.remove("ann", "zed")?;
    office.make("ann", Visit::new(Duty::All), 1)?;

    assert!(hears_all(&mut office, "ben")? && !office.serves("ben", "mal"));
    office.visits(&["ben"])?;
    assert!(office.serves("ben", "zed"), "all was posted at once");
    office.visits(&["ann", "ben"])?;
    assert!(!office.serves("ben", "zed"));
    Ok(())
}

/// Cy takes Ann for removed, so what he leaves for her is not urgent.
#[test]
fn a_senior_whom_colleagues_take_for_removed_hears_their_removals_before_her_gate_opens() {
    let story = || {
        let people = [("ben", Role::Admin), ("cy", Role::Admin), ("mal", Role::Editor)];
        let mut office = Office::with(&people, 0)?;
        office.visits(&["ann"])?;
        office.remove("ann", "ben")?;
        office.remove("cy", "mal")?;
        office.remove("ben", "ann")?;
        office.visits(&["ben", "cy"])?;
        let is_open = hears_all(&mut office, "ann")? && office.serves("ann", "mal");
        office.visits(&["ann"])?;
        anyhow::ensure!(!office.serves("ann", "mal"), "the hub does not have that removal for her");
        anyhow::Ok(is_open)
    };
    assert!(!story().expect("the story is played"), "Ann's gate has opened to Mal");
}

#[test]
fn word_is_trusted_again_once_her_removal_of_an_admin_is_left_and_others_never_doubt_it()
-> Result<()> {
    for admins in [&[("ben", Role::Admin)][..], &[("ben", Role::Admin), ("cy", Role::Admin)]] {
        let mut office = Office::with(admins, 0)?;
        office.visits(&["ann"])?;
        office.remove("ann", "ben")?;
        // A visit that collects everything, and is cut off before it posts, settles nothing.
        office.make("ann", Visit::collecting(), u32::MAX)?;
        office.restart("ann")?;
        assert!(!hears_all(&mut office, "ann")?);
        office.visits(&["ann"])?;
        office.restart("ann")?;
        assert!(hears_all(&mut office, "ann")?);
        for &(name, _) in &admins[1..] {
            assert!(hears_all(&mut office, name)? && !office.serves(name, "ben"));
        }
    }
    Ok(())
}

#[test]
fn a_removal_of_an_editor_that_is_yet_to_be_left_casts_no_doubt_on_word() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ann"])?;
    office.remove("ann", "mal")?;
    assert!(hears_all(&mut office, "ann")?);
    Ok(())
}

/// Dee has Ann's removal of Ben from Ann herself. Cy has only Ben's of Dee.
#[test]
fn a_bystander_whom_colleagues_take_for_removed_hears_their_removals_before_her_gate_opens() {
    let story = || {
        let (admin, editor) = (Role::Admin, Role::Editor);
        let people = [("ben", admin), ("cy", admin), ("dee", editor), ("mal", editor)];
        let mut office = Office::with(&people, 0)?;
        office.visits(&["ann", "dee"])?;
        office.remove("ann", "ben")?;
        office.hand_over("ann", "dee")?;
        office.remove("cy", "mal")?;
        office.remove("ben", "dee")?;
        office.visits(&["ben", "cy"])?;
        let is_open = hears_all(&mut office, "dee")? && office.serves("dee", "mal");
        office.visits(&["dee"])?;
        anyhow::ensure!(!office.serves("dee", "mal"), "the hub does not have that removal for her");
        anyhow::Ok(is_open)
    };
    assert!(!story().expect("the story is played"), "Dee's gate has opened to Mal");
}

/// Nobody holds a removal of an admin here. Dee has been let back in, and Cy has not heard.
#[test]
fn someone_who_is_let_back_in_unbeknown_to_colleagues_hears_their_removals_by_word() -> Result<()> {
    let people = [("cy", Role::Admin), ("dee", Role::Editor), ("mal", Role::Editor)];
    let mut office = Office::with(&people, 0)?;
    office.visits(&["ann", "dee"])?;
    office.remove("cy", "mal")?;
    office.remove("ann", "dee")?;
    office.visits(&["ann", "cy"])?;
    let back = Deed::Grant(key("dee"), Role::Editor);
    office.person("ann")?.laptop.sign(0, |author| author.deed(&back).map(drop))?;
    office.hand_over("ann", "dee")?;
    assert!(office.serves("dee", "dee") && office.serves("dee", "mal"));

    let is_open = hears_all(&mut office, "dee")? && office.serves("dee", "mal");
    office.visits(&["dee"])?;
    assert!(!office.serves("dee", "mal"), "the hub does not have that removal for her");
    assert!(!is_open, "Dee's gate has opened to Mal");
    Ok(())
}

/// Admins duel, newcomers come, visits break off and the hub loses parcels. `SEEDS` plays more stories.
#[test]
fn once_word_has_opened_a_gate_a_whole_visit_removes_nobody_more() -> Result<()> {
    let seeds = std::env::var("SEEDS").map_or(Ok(40), |it| it.parse())?;
    (0..seeds).try_for_each(|seed| play_disputes(seed).with_context(|| format!("seed {seed}")))
}

fn play_disputes(seed: u64) -> Result<()> {
    let (admin, editor, mut random) = (Role::Admin, Role::Editor, StdRng::seed_from_u64(seed));
    let people = [("ben", admin), ("cy", admin), ("dee", editor), ("mal", editor)];
    let mut office = Office::with(&people, seed)?;
    for step in 0..45 {
        let names = office.names();
        let [name, other] = [(); 2].map(|()| names[random.random_range(0..names.len())]);
        let may_meet = other != name && office.serves(name, other);
        // Many of these are refused, as when someone who is no admin tries to remove anyone.
        match random.random_range(0..100) {
            0..6 => _ = office.make(name, Visit::new(Duty::All), random.random_range(0..2)),
            6..9 if may_meet => _ = office.tell(name, other),
            9..15 => _ = office.write(name, "An edit. "),
            15..55 => {
                let mut served = Vec::new();
                if hears_all_by(&mut office, name, Bookmark::ask_for_all_word)? {
                    served.extend(names.iter().copied().filter(|it| office.serves(name, it)));
                }
                office.volunteers = random.random();
                _ = office.visit(name);
                served.retain(|it| !office.serves(name, it));
                anyhow::ensure!(served.is_empty(), "at step {step}, {name} has served {served:?}");
            }
            55..70 if other != name => _ = office.remove(name, other),
            70..80 => {
                let role = if random.random() { admin } else { editor };
                if let Some(new) = ["eve", "fay", "gus"].into_iter().find(|it| !names.contains(it))
                    && office.invite(name, new, role).is_ok()
                    && random.random_ratio(2, 3)
                {
                    _ = office.hand_over(name, new);
                }
            }
            80..90 if may_meet => _ = office.hand_over(name, other),
            90..94 => office.restart(name)?,
            94..96 => office.hub.store = Store::open(None, u64::MAX)?,
            96..99 => office.days_pass(20),
            _ => {}
        }
    }
    Ok(())
}

/// Whether someone who answers an alarm by word alone may leave it at that.
fn is_old_word(office: &mut Office, name: &str) -> Result<bool> {
    let (dossier, person) = (office.dossier, &office.people[name]);
    let saved = Bookmark::decode(&person.mailbox.encode(&person.laptop.replica));
    let saved = saved.context("there is no bookmark")?;
    let reply = office.hub.ask(key(name), &saved.ask_for_all_word(dossier), office.now_s);
    let opened = Sealer::new(seed(name), dossier).open_labels_for(&saved, reply);
    let person = office.person(name)?;
    Ok(person.mailbox.is_old_word(&mut person.laptop.replica, saved, opened, 0))
}

#[test]
fn word_is_old_only_if_the_hub_and_the_laptop_have_the_same_removals() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal", "oz"])?;
    office.visits(&["ann", "ben"])?;
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    assert!(!is_old_word(&mut office, "ben")?);
    office.hand_over("ann", "ben")?;
    assert!(is_old_word(&mut office, "ben")?);

    office.remove("ann", "oz")?;
    office.visits(&["ann"])?;
    assert!(!is_old_word(&mut office, "ben")?, "the hub has a removal that he lacks");
    office.hand_over("ann", "ben")?;
    assert!(is_old_word(&mut office, "ben")?);
    office.invite("ann", "cy", Role::Admin)?;
    office.hand_over("ann", "ben")?;
    assert!(!is_old_word(&mut office, "ben")?, "he has word that the hub lacks");
    Ok(())
}
