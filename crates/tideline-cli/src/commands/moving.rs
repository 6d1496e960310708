//! `tideline move` and `tideline follow`: taking the work to a new dossier, and joining it there.

use tideline_api::{
    self as api, Concern, Created, Follow, Kind, MovePreview, Moved, Settled, Settlement, Signed,
    Status, Work, count, list,
};

use super::{Context, Outcome};
use crate::{
    arguments::{Consent, Move},
    client::{Client, within},
};

impl Context {
    pub async fn move_dossier(&mut self, arguments: Move) -> Outcome {
        let Move {
            dossier,
            trustees,
            without,
            only,
            despite_earlier_move,
            despite_removal,
            call_off,
            waive,
            copy_missed,
            trust_mover,
            dismiss,
            consent,
        } = arguments;
        let settlement = (waive.map(Settlement::Waive))
            .or(copy_missed.then_some(Settlement::CopyMissed))
            .or(trust_mover.then_some(Settlement::TrustMover))
            .or(dismiss.then_some(Settlement::Dismiss));
        if call_off {
            return self.call_off_move(&dossier).await;
        } else if let Some(settlement) = settlement {
            return self.settle_move(&dossier, settlement).await;
        }
        self.refresh(&dossier).await?;
        let request = api::Move { trustees, without, only, despite_earlier_move, despite_removal };
        let old = self.brief_status(&dossier).await?.dossier;
        let preview: MovePreview =
            self.client.post(&within(&old, "preview-move"), &request).await?;
        self.console.say(describe(&preview))?;
        self.ask_to_sign(consent).await?;
        let path = within(&old, &format!("move?shown={}", preview.outline));
        let created = self.client.post(&path, &request).await?;
        self.console.report(&created, |Created { dossier }| {
            let made = format!("Made {dossier}. The old dossier is still here, as {old:.12}.");
            // The pointer of someone who has been removed counts for nothing.
            let step = match despite_removal {
                true => format!("joined with a ticket from `tideline ticket {dossier:.12}`"),
                false => "run `tideline follow`".into(),
            };
            vec![made, format!("Keep `tideline up` running until the others have {step}.")]
        })
    }

    pub async fn follow(
        &mut self,
        dossier: &str,
        despite_doubt: Option<String>,
        consent: Consent,
    ) -> Outcome {
        let status = self.brief_status(dossier).await?;
        let doubts = status.alerts.iter().filter(|it| it.concern == Concern::DoubtfulMove);
        let doubts = Vec::from_iter(doubts.map(|it| it.message.clone()));
        let moved = status.moved.as_ref().filter(|_| despite_doubt.is_none());
        let follow = match (despite_doubt, moved) {
            (Some(to), _) => Follow { to, despite_doubt: true },
            (None, Some(moved)) => Follow { to: moved.to.clone(), despite_doubt: false },
            (None, None) => return Err(unmoved(&doubts)),
        };
        self.console.say(doubts)?;
        if let Some(moved) = moved {
            self.console.say([
                format!("{} has moved the work to a new dossier, {:.12}.", moved.by, moved.to),
                "They chose its people and trustees, so follow only if you expected this of them."
                    .into(),
            ])?;
            self.console.say(missed_removals(moved))?;
        }
        self.ask("Join it?", "nothing was joined", consent).await?;
        let path = within(&status.dossier, "follow");
        let join = async |client: &Client| {
            client.with_progress("Fetching the dossier", client.post(&path, &follow)).await
        };
        let joined = self.request_online(join).await?;
        self.console.report(&joined, |Created { dossier }| {
            let joined =
                format!("Joined {dossier}. The old dossier stays, as {:.12}.", status.dossier);
            [joined].into_iter().chain(moved.into_iter().flat_map(differences)).collect()
        })
    }

    async fn settle_move(&self, dossier: &str, settlement: Settlement) -> Outcome {
        let settled = self.client.post(&within(dossier, "settle-move"), &settlement).await?;
        self.console.report(&settled, |Settled { copied, freed }| match settlement {
            Settlement::Waive(_) if freed.is_empty() => {
                vec!["That removal bars them no more.".into()]
            }
            Settlement::Waive(_) => vec![format!(
                "That removal bars them no more. That also ends the bar on {}.",
                list(freed, "and")
            )],
            Settlement::TrustMover => vec!["Your files and later removals there follow it.".into()],
            Settlement::Dismiss => vec!["Those alerts are dismissed, until they change.".into()],
            Settlement::CopyMissed if copied.is_empty() => vec!["Nothing is left to copy.".into()],
            Settlement::CopyMissed => copied.iter().map(|it| format!("Copied {it:?}.")).collect(),
        })
    }

    /// Says so if a dossier that has just been joined is given nothing of the one that it claims to follow.
    pub(super) async fn warn_of_untrusted_mover(&self, dossier: &str) {
        let alerts = self.brief_status(dossier).await.into_iter().flat_map(|it| it.alerts);
        for alert in alerts.filter(|it| it.concern == Concern::UntrustedMover) {
            self.console.warn(&format!("{} {}", alert.message, alert.hint));
        }
    }

    async fn call_off_move(&self, dossier: &str) -> Outcome {
        let signed: Signed = self.client.post(&within(dossier, "call-off-move"), &()).await?;
        self.console.report(&signed, |_| vec!["The members are pointed elsewhere no more.".into()])
    }

    async fn brief_status(&self, dossier: &str) -> Result<Status, api::Problem> {
        self.client.get(&within(dossier, "status?digest=false")).await
    }
}

/// What `tideline status` says of a dossier that has moved.
pub fn notice(Status { moved, dossier, .. }: &Status) -> Vec<String> {
    let Some(moved) = moved else { return Vec::new() };
    let mut lines = vec![
        String::new(),
        format!("! {} has moved the work to a new dossier, {:.12}.", moved.by, moved.to),
        "  What is written here does not go there.".into(),
    ];
    lines.extend(differences(moved).chain(missed_removals(moved)).map(|line| format!("  {line}")));
    lines.extend((!moved.is_joined).then(|| format!("  your step: tideline follow {dossier:.12}")));
    lines
}

fn unmoved(doubts: &[String]) -> api::Problem {
    let hint = match doubts.first() {
        Some(doubt) => format!("{doubt} Nothing was joined; `tideline status` says more"),
        None => "if it should have, sync it; if you have followed already, there is no more to do"
            .into(),
    };
    Kind::Conflict.because("that dossier has not moved", hint)
}

fn differences(moved: &Moved) -> impl Iterator<Item = String> {
    let quote = |lead: &'static str| {
        move |Work { author, edits, excerpt, .. }: &Work| {
            let excerpt = excerpt.as_ref().map_or(".".into(), |it| format!(": {it}"));
            format!("{lead} {} by {author}{excerpt}", count(*edits, "edit"))
        }
    };
    let withdrawn = moved.withdrawn.iter().map(quote("Excluded here, but copied there:"));
    moved.left_behind.iter().map(quote("Only the old dossier has")).chain(withdrawn)
}

fn missed_removals(moved: &Moved) -> Option<String> {
    (!moved.missed_removals.is_empty()).then(|| {
        format!(
            "The removal or demotion of {} missed the move. An admin must repeat or waive it in \
             the new dossier.",
            list(&moved.missed_removals, "and")
        )
    })
}

fn describe(preview: &MovePreview) -> Vec<String> {
    let MovePreview { documents, comments, members, left_out, trustees, quorum, .. } = preview;
    let mut lines = vec![
        format!(
            "This copies {} and {} to a new dossier, as your work. Their history stays here.",
            count(*documents, "document"),
            count(*comments, "comment")
        ),
        format!("These keep their roles, with you the most senior: {}.", list(members, "and")),
        format!("Its trustees are {}, of whom {quorum} must agree.", list(trustees, "and")),
    ];
    lines.extend(
        (!left_out.is_empty()).then(|| format!("It leaves out {}.", list(left_out, "and"))),
    );
    lines.extend((!preview.invitees.is_empty()).then(|| {
        format!("You will have to make a new link for {}.", list(&preview.invitees, "and"))
    }));
    lines.extend((preview.collisions > 0).then(|| {
        let collisions = count(preview.collisions, "collision");
        format!("{collisions} will stay marked there, but the wordings to choose from stay here.")
    }));
    lines.extend(preview.unfinished.iter().map(|it| it.message.clone()));
    lines.extend(preview.stranded.clone());
    lines.extend(preview.awaited.clone());
    lines.extend(preview.weakness.clone());
    lines
}
