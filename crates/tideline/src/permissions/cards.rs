//! Each alert as a card: what is true now, whose step is next, and the steps that the reader can take.
//!
//! The editor shows a card as it is, and the command line prints its offers. Neither works out a step
//! of its own, so the tests of alerts, which take every offer, speak for both.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Role};
use utoipa::ToSchema;

use super::{
    alerts::{Alert, Concern},
    finality,
    intention::{Grant, Intention, Propose, Revoke},
    next_step::{NextStep, StepKind},
    remedies::Remedies,
    voice::{Voice, sentence},
};
use crate::Person;

/// A situation in plain words, for one reader.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Card {
    /// What is true now.
    pub now: String,
    /// Whose step is next.
    pub next: String,
    /// What the reader can do about it.
    pub offers: Vec<Offer>,
}

/// A step that the reader can take.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    /// The words on its button.
    pub label: String,
    /// What it does, in words that follow the label.
    pub does: String,
    /// How it is taken.
    pub means: Means,
}

/// How an offer is taken.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Means {
    /// By previewing this, and signing it.
    Act(Intention),
    /// By moving the work to a new dossier.
    Move,
    /// By choosing a role to give the person whom the alert is about.
    ChooseRole,
    /// By saying that no backup from before the last sealing has got out.
    VouchForBackups,
}

impl Card {
    fn new(now: &str, next: &str, offers: impl IntoIterator<Item = Option<Offer>>) -> Self {
        let offers = offers.into_iter().flatten().collect();
        Self { now: sentence(now), next: sentence(next), offers }
    }

    /// The card of an alert whose own words are plain enough.
    fn quoting(alert: &Alert, offers: impl IntoIterator<Item = Option<Offer>>) -> Self {
        let offers = offers.into_iter().flatten().collect();
        Self { now: alert.message.clone(), next: alert.hint.clone(), offers }
    }
}

fn offer(act: Option<&Intention>, label: &str, does: &str) -> Option<Offer> {
    Some(Offer { label: label.into(), does: does.into(), means: Means::Act(act?.clone()) })
}

impl Voice<'_> {
    /// Gives each alert its card.
    pub fn deal(self, alerts: &mut [Alert]) {
        for alert in alerts {
            let Ok(who) = alert.person.key.parse() else { continue };
            alert.card = self.card(alert, who);
            if let Some(first) = &alert.behind {
                alert.card.next +=
                    &format!(" Your vote about {} is to be settled first.", self.name(first));
            }
        }
    }

    fn card(self, alert: &Alert, key: Key) -> Card {
        let Alert { concern, person, remedy, step, .. } = alert;
        let (who, remedy) = (self.name(person), remedy.as_ref());
        match (concern, step) {
            (Concern::Proposal, Some(step)) => self.proposed(step, remedy),
            (Concern::Contestable, Some(step)) => self.unsettled(person, step, remedy),
            (Concern::Dispute, _) => self.disputed(alert, key),
            (Concern::Overtaken, _) => Card::new(
                &format!("your proposal{} lost to another change of trustees", self.wish(remedy)),
                "you decide whether to ask for it again",
                [offer(
                    remedy,
                    "Propose again",
                    "puts your change to the vote, on top of the one that was made",
                )],
            ),
            (Concern::Lapsed, _) => Card::new(
                &format!(
                    "{} a member again, because whoever removed them was removed too",
                    self.is(person)
                ),
                &format!("an admin must decide whether {who} should stay"),
                [
                    self.letting_stay(key),
                    offer(remedy, "Remove again", &format!("removes {who} on your own authority")),
                ],
            ),
            (Concern::LapsedDemotion, _) => Card::new(
                &format!(
                    "{} their role again, because whoever lowered it was removed",
                    self.has(person)
                ),
                &format!("an admin must decide whether {who} should keep it"),
                [
                    self.letting_stay(key),
                    offer(
                        remedy,
                        "Demote again",
                        &format!("lowers the role of {who} on your own authority"),
                    ),
                ],
            ),
            (Concern::CanStillRevoke, _) => self.lingering(alert, key),
            (Concern::VoteShort, _) => {
                let now = format!(
                    "a trustee who is locked out still has a vote, and could use it on a decision about {who}"
                );
                match finality::is_deadlocked(self.view) {
                    true => self.way_out(&now, "Too few trustees are left to vote them out"),
                    false => Card::new(&now, "the other trustees must finish voting them out", []),
                }
            }
            (Concern::AwaitsShowing, _) => Card::new(
                &format!("your vote needs that of {who} too, who is locked out"),
                &format!("you decide whether {who} may read the text that it concerns"),
                [offer(remedy, "Show the text", &format!("lets {who} read it and vote"))],
            ),
            (Concern::EarlierBackups, _) => {
                let (label, does) = ("None got out".into(), "ends this warning".into());
                let next = "If one may have got out, start Tideline with a new home, and give its key to an admin, who replaces yours with it.";
                let vouching = Offer { label, does, means: Means::VouchForBackups };
                Card { next: next.into(), ..Card::quoting(alert, [Some(vouching)]) }
            }
            (Concern::BarredKey, _) => self.barred(alert, key),
            (Concern::Suspended | Concern::ServedOnNotice, _) => self.half_arrived(alert),
            _ => Card::quoting(alert, [self.plain_offer(remedy, &who)]),
        }
    }

    fn plain_offer(self, remedy: Option<&Intention>, who: &str) -> Option<Offer> {
        match remedy? {
            Intention::Revoke(_) => {
                offer(remedy, "Remove", &format!("shows what removing {who} would exclude"))
            }
            Intention::Grant(_) => offer(remedy, "Give the role", "shows what that would change"),
            Intention::Contest => offer(remedy, "Contest", "shows what that would change"),
            _ => offer(remedy, "Vote", "lets you check it and add your vote"),
        }
    }

    /// A charter that awaits votes.
    pub fn proposed(self, step: &NextStep, remedy: Option<&Intention>) -> Card {
        let now = step
            .charter
            .as_ref()
            .map(|it| sentence(&format!("{} proposed to {}", self.has(&it.author), it.change)));
        let next = match step.lacks_voters() {
            true => "Too few trustees are still members to pass it by themselves.".into(),
            false => format!(
                "Nothing changes unless it also gets a vote from {}.{}",
                self.enough(step),
                self.reassurance(step, remedy)
            ),
        };
        let offers = Vec::from_iter(offer(remedy, "Vote", "lets you check it and add your vote"));
        Card { now: now.unwrap_or_default(), next, offers }
    }

    /// A removal that is not final.
    fn unsettled(self, person: &Person, step: &NextStep, remedy: Option<&Intention>) -> Card {
        let who = self.name(person);
        let now = format!("{} locked out, but could still get back in", self.is(person));
        let is_senior = step.seniors.iter().any(|it| self.is_you(it));
        let (label, does) = match step.kind {
            StepKind::Move => {
                let reason = match finality::is_deadlocked(self.view) {
                    true => "Too few trustees are left to stop that by a vote",
                    false => "Former trustees have enough votes between them to do that, and no new vote can stop them",
                };
                return self.way_out(&now, reason);
            }
            StepKind::Repair => (
                "Repair",
                "adds your vote for the present trustees again, so that a former one cannot undo their appointment".into(),
            ),
            StepKind::Vote if !is_senior => {
                ("Vote", format!("lets you check and add your vote to keep {who} out"))
            }
            _ => ("Confirm", format!("adds your signature to the removal of {who}")),
        };
        let next = match step.lacks_voters() && step.seniors.is_empty() {
            true => "The trustees who have not taken a side must settle the dispute first.".into(),
            false => format!(
                "To make the removal final, {}.{}",
                step.words,
                self.reassurance(step, remedy)
            ),
        };
        Card { now: sentence(&now), next, offers: Vec::from_iter(offer(remedy, label, &does)) }
    }

    /// A danger that only a move can end, for this `reason`.
    fn way_out(self, now: &str, reason: &str) -> Card {
        if self.view.sound_pointer().is_some() {
            return Card::new(now, &format!("{reason}, so work only in the new dossier"), []);
        }
        let moving = self.is_admin().then(|| Offer {
            label: "Move to a new dossier".into(),
            does: "copies the documents, comments and members to one where they have no say".into(),
            means: Means::Move,
        });
        Card::new(now, &format!("{reason}, so an admin should move the work"), [moving])
    }

    fn disputed(self, alert: &Alert, trustee: Key) -> Card {
        let who = self.name(&alert.person);
        let opponent = self.view.disputes().into_iter().find(|it| it.trustee == trustee);
        let other_side = opponent.and_then(|it| {
            offer(
                self.remedies().confirm(trustee).as_ref(),
                &format!("Side with {}", self.name(&Person::of(self.view, it.opponent))),
                &format!("adds your vote to keep {who} out"),
            )
        });
        let own_side = offer(
            alert.remedy.as_ref(),
            &format!("Side with {who}"),
            &format!("adds your vote, to bring {who} back and remove the other"),
        );
        let next = format!("You decide which of them stays, as the vote of {who} still counts.");
        Card { next, ..Card::quoting(alert, [own_side, other_side]) }
    }

    /// A member whose former seat as an admin can still remove people.
    fn lingering(self, Alert { person, remedy, .. }: &Alert, who: Key) -> Card {
        if matches!(remedy, Some(Intention::Contest)) {
            return Card::new(
                "you have been demoted by a more junior admin, which is not yet final",
                "you can undo it until a more senior admin or the trustees confirm it",
                [offer(
                    remedy.as_ref(),
                    "Contest",
                    "restores your role, and removes whoever demoted you",
                )],
            );
        }
        let now = format!(
            "{} been demoted or removed by a junior admin, and could still undo that",
            self.has(person)
        );
        let has_senior = !finality::seniors_of(self.view, who).is_empty();
        let next = match (has_senior, finality::is_deadlocked(self.view)) {
            (false, true) => return self.way_out(&now, "Too few trustees are left to confirm it"),
            (false, false) => "the trustees must confirm it",
            (true, true) => "a more senior admin must confirm it",
            (true, false) => "a more senior admin or the trustees must confirm it",
        };
        Card::new(&now, next, [offer(remedy.as_ref(), "Confirm", "adds your signature to it")])
    }

    fn barred(self, alert: &Alert, key: Key) -> Card {
        let who = self.name(&alert.person);
        let may_decide = self.is_admin() && key != self.me;
        let removal = Intention::Revoke(Revoke { who: key.to_string(), since: None });
        let does = format!("shows what removing {who} would change");
        let removal = offer(may_decide.then_some(&removal), "Remove", &does);
        // A grant keeps a key that a crossed removal bars, but not one whose removal was lost.
        let (next, keeping) = match self.view.unrepeated_lost_removals().contains_key(&key) {
            true => (
                format!(
                    "An admin must remove {who}, and can then let them in again if they should stay."
                ),
                None,
            ),
            false => (
                format!("An admin must remove {who}, or let them stay."),
                self.regrant(key, &format!("sends {who} everything again")),
            ),
        };
        Card { next, ..Card::quoting(alert, [removal, keeping]) }
    }

    /// A change of someone's role, of which only word has come.
    fn half_arrived(self, alert: &Alert) -> Card {
        let (who, remedy) = (self.name(&alert.person), alert.remedy.as_ref());
        let lower = match remedy {
            Some(Intention::Grant(_)) => {
                offer(remedy, "Demote afresh", &format!("gives {who} the lower role"))
            }
            _ => offer(remedy, "Remove", &format!("removes {who}")),
        };
        let raise = self.is_admin().then(|| Offer {
            label: "Let them in".into(),
            does: format!("lets you choose a role for {who}"),
            means: Means::ChooseRole,
        });
        let next = "It will settle when the rest arrives, and if that takes long an admin can settle it afresh.";
        Card { next: next.into(), ..Card::quoting(alert, [lower, raise]) }
    }

    /// Answers a removal or demotion that has lapsed. It must not end a bar on the way.
    fn letting_stay(self, who: Key) -> Option<Offer> {
        let name = self.name(&Person::of(self.view, who));
        let does = format!("keeps {name} as they are, and ends this note for everyone");
        self.regrant(who, &does).filter(|_| !self.view.own_bars().doubts(who))
    }

    /// Gives a member the role that they have, afresh.
    fn regrant(self, who: Key, does: &str) -> Option<Offer> {
        let role = self.view.permissions().roster.role(who);
        let role = role.filter(|_| self.is_admin() && who != self.me)?;
        offer(
            Some(&Intention::Grant(Grant::new(who.to_string(), role.into(), None))),
            "Let them stay",
            does,
        )
    }

    /// What an offer to propose again would ask for, as in " to make Dee a trustee".
    fn wish(self, remedy: Option<&Intention>) -> String {
        let Some(Intention::Propose(Propose { trustees, quorum: Some(quorum), .. })) = remedy
        else {
            return String::new();
        };
        let trustees = Vec::from_iter(trustees.iter().filter_map(|it| it.parse().ok()));
        format!(" to {}", self.change(&trustees, *quorum, &[]))
    }

    fn reassurance(self, step: &NextStep, remedy: Option<&Intention>) -> &'static str {
        let is_named = step.awaited.iter().chain(&step.seniors).any(|it| self.is_you(it));
        if remedy.is_some() || is_named { "" } else { " You need do nothing." }
    }

    fn is_admin(self) -> bool {
        self.view.require(self.me, Role::Admin).is_ok()
    }

    fn remedies(&self) -> Remedies<'_> {
        Remedies { view: self.view, me: self.me }
    }
}

#[cfg(test)]
mod tests;
