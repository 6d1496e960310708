//! `tideline status`: what is saved, who holds it, and what needs attention.

use tideline_api::{
    Alert, Concern, HubStatus, Isolation, Means, Offer, Partner, Review, Status, SyncState,
    Unfinished, count,
};

use super::{Context, Outcome, acts::command_for, moving};
use crate::client::within;

impl Context {
    pub async fn status(&self, dossier: &str, review: bool) -> Outcome {
        let path = format!("status?review={}", review || !self.console.json);
        let status = self.client.get(&within(dossier, &path)).await?;
        self.console.report(&status, |status| {
            [saved(status), peers(status), moving::notice(status), alerts(status)].concat()
        })
    }
}

fn saved(status: &Status) -> Vec<String> {
    let standing =
        status.standing.map_or("not a member".into(), |it| it.in_words(status.may_lapse));
    let mut lines = vec![
        format!(
            "Dossier  {} ({:.12})",
            status.name.as_deref().unwrap_or("unnamed"),
            status.dossier
        ),
        format!("You      {standing}"),
        format!("Saved    {}, {} excluded", count(status.operations, "operation"), status.excluded),
    ];
    lines.extend(status.digest.iter().map(|digest| format!("Digest   {digest}")));
    lines.extend(status.review.iter().flat_map(review));
    if status.set_aside > 0 {
        let set_aside = count(status.set_aside, "excluded operation");
        lines.push(format!("Aside    {set_aside}, loaded only to be read or restored"));
    }
    if status.held > 0 {
        let held = count(status.held, "operation");
        lines.push(format!("Held     {held}, not applied until missing ancestors arrive"));
    }
    if status.extract {
        lines.push("Copy     as a file gave it, to be read; any later work is not here".into());
    } else if !status.complete {
        lines.push("Copy     incomplete, so you cannot edit; sync with any member".into());
    }
    if status.disk_full {
        lines.push("Disk     full, so nothing more can be saved; free some space".into());
    }
    for Unfinished { author, message, .. } in &status.unfinished {
        lines.push(format!("Partial  {message}"));
        let command = format!("tideline accept-part {:.12} {:.16}", status.dossier, author.key);
        lines.push(format!("         To keep it as it is and end this warning: {command}"));
    }
    lines.extend(status.damage.iter().map(|it| format!("Damage   {}", it.message)));
    lines.extend(
        status.caveats.iter().chain(&status.stale).map(|caveat| format!("Copy     {caveat}")),
    );
    if status.awaits_hubs {
        lines.push("Sending  nothing until a hub has said whether anyone has been removed".into());
    }
    if let Some(awaited) = &status.awaited {
        lines.push(format!("Awaited  {awaited}"));
        lines.push(format!(
            "         If that will never come: tideline accept-loss {:.12}",
            status.dossier
        ));
    }
    lines
}

fn review(&Review { collisions, excluded_passages }: &Review) -> Vec<String> {
    let waiting = [
        (collisions.unwrap_or(0), "collision", "to settle; see `tideline collisions`"),
        (excluded_passages, "excluded passage", "to restore or dismiss; see `tideline excluded`"),
    ];
    let waiting = waiting.into_iter().filter(|&(number, ..)| number > 0);
    let waiting = waiting.map(|(number, noun, hint)| format!("{} {hint}", count(number, noun)));
    let unknown = collisions
        .is_none()
        .then(|| "collisions are not counted yet; see `tideline collisions`".into());
    waiting.chain(unknown).map(|line| format!("Review   {line}")).collect()
}

fn peers(status: &Status) -> Vec<String> {
    // Stranded work is saved, and reaches nobody until it is restored.
    let may_strand =
        status.damage.is_some() || status.review.is_none_or(|it| it.excluded_passages > 0);
    let line = |it| format!("Peer     {}", partner(it, may_strand));
    let mut lines = Vec::from_iter(status.peers.iter().map(line));
    if let Some(Isolation { message, hint, .. }) = &status.isolation {
        lines.extend([format!("Peers    none. {message}"), format!("         {hint}")]);
    }
    lines.extend(status.other_programs.iter().map(|it| format!("Version  {}", it.message)));
    lines.extend(status.hubs.iter().map(|it| format!("Hub      {}", hub(it))));
    lines
}

fn hub(
    HubStatus { place, connected, problem, detail, unposted, shortfall, receipt, .. }: &HubStatus,
) -> String {
    let link = if *connected { "is connected" } else { "is not connected" };
    let mailbox = match unposted {
        None => String::new(),
        Some(0) => "; all that counts is left there for your colleagues".into(),
        Some(number) => format!("; {} not yet left there", count(*number, "operation")),
    };
    let problem = problem.as_ref().map(|why| format!("; {why}")).unwrap_or_default();
    let shortfall = shortfall.as_ref().map(|who| format!(": {who}")).unwrap_or_default();
    let detail = detail.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
    let receipt = receipt.as_ref().filter(|_| *unposted == Some(0)).map(|it| format!(". {it}"));
    format!("{place} {link}{mailbox}{shortfall}{problem}{detail}{}", receipt.unwrap_or_default())
}

fn partner(
    Partner { person, state, relayed, lacks, expected, stuck, .. }: &Partner,
    may_strand: bool,
) -> String {
    let state = match (state, lacks) {
        (SyncState::Removed, _) => "is no member, and is sent nothing new".into(),
        (SyncState::Unwelcome, _) => "does not take you for a member".into(),
        (_, 0) if may_strand => "holds all that counts".into(),
        (_, 0) => "holds all that you have saved".into(),
        (SyncState::InSync, _) => "holds all that counts".into(),
        (SyncState::Syncing, lacks) => format!("lacks {}", count(*lacks, "operation")),
    };
    let to_come = if *expected > 0 { format!("; {expected} to come") } else { String::new() };
    let stuck = stuck.as_ref().map(|why| format!("; stuck because {why}")).unwrap_or_default();
    let path = if *relayed { "relayed" } else { "direct" };
    format!("{person} {state}{to_come}{stuck} ({path})")
}

fn alerts(status: &Status) -> Vec<String> {
    let lines = |Alert { concern, message, hint, remedy, card, .. }: &Alert| {
        let dossier = format!("{:.12}", status.dossier);
        let step = remedy.as_ref().map(|act| {
            // Nobody should drop a decision at another's request merely by following the steps.
            let drops_at_request =
                *concern == Concern::Proposal && !act.named_motions().0.is_empty();
            let label = if drops_at_request { "only if you agree" } else { "your step" };
            format!("  {label}: {}", command_for(&dossier, act))
        });
        let own = remedy.as_ref().map(|act| command_for(&dossier, act));
        let other = |Offer { label, means, .. }: &Offer| {
            let command = match means {
                Means::Act(act) => command_for(&dossier, act),
                Means::Move => format!("tideline move {dossier}"),
                Means::ChooseRole | Means::VouchForBackups => return None,
            };
            (Some(&command) != own.as_ref()).then(|| format!("  {label}: {command}"))
        };
        let others = Vec::from_iter(card.offers.iter().filter_map(other));
        [String::new(), format!("! {message}"), format!("  {hint}")]
            .into_iter()
            .chain(step)
            .chain(others)
    };
    let more = "There may be more like these, which are listed as these are settled.";
    let more = status.may_have_more_alerts.then(|| [String::new(), more.into()]);
    status.alerts.iter().flat_map(lines).chain(more.into_iter().flatten()).collect()
}
