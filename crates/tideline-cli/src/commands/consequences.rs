//! What an act would change, in sentences.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use indicatif::HumanDuration;
use tideline_api::{
    Change, Charter, Consequences, Effects, IdentityCheck, LastSeen, Removal, Standing, Work,
    count, list,
};

pub fn describe(consequences: &Consequences) -> Vec<String> {
    let Consequences {
        subjects,
        charter,
        at_once,
        after_votes,
        revoked,
        missing_steps,
        cautions,
        notes,
        ..
    } = consequences;
    let mut lines = Vec::from_iter(subjects.iter().flat_map(identify));
    if let Some(charter) = charter {
        lines.push(format!("The charter, by {}:", charter.author));
        lines.extend(terms(charter));
    }
    lines.extend(effects(at_once));
    if at_once.excluded.is_empty()
        && after_votes.iter().all(|it| it.excluded.is_empty())
        && !revoked.is_empty()
    {
        lines.push("No edit that you hold will be excluded.".into());
    }
    lines.extend(revoked.iter().map(unseen));
    lines.extend(missing_steps.iter().cloned());
    if let Some(after_votes) = after_votes {
        lines.push("Only once the trustees have carried this, and seen that they have:".into());
        lines.extend(effects(after_votes).map(|line| format!("  {line}")));
    }
    lines.extend(notes.iter().chain(cautions).map(|caution| format!("Beware: {caution}")));
    lines
}

/// What a charter says, indented.
pub fn terms(Charter { deciders, leaves_out, upholds, weakness, .. }: &Charter) -> Vec<String> {
    let mut lines = vec![format!("  It gives the last word to {deciders}.")];
    if !leaves_out.is_empty() {
        lines.push(format!("  It leaves out {}.", list(leaves_out, "and")));
    }
    if !upholds.is_empty() {
        lines.push(format!("  It upholds {}.", list(upholds, "and")));
    }
    lines.extend(weakness.iter().map(|weakness| format!("  {weakness}")));
    lines
}

fn effects(Effects { people, excluded, restored }: &Effects) -> impl Iterator<Item = String> {
    let excluded = excluded.iter().map(|it| work(it, "will be excluded"));
    let restored = restored.iter().map(|it| work(it, "will count again"));
    people.iter().map(change).chain(excluded).chain(restored)
}

/// Says who is meant, in a way that can be checked with them.
pub fn identify(
    IdentityCheck { person, former_name, fingerprint, similar }: &IdentityCheck,
) -> Vec<String> {
    let until_now = former_name.as_ref().map(|name| format!(", until now called “{name}”,"));
    let mut lines = vec![
        format!("{person}{} has the fingerprint:", until_now.unwrap_or_default()),
        format!("  {fingerprint}"),
    ];
    lines.extend(similar.iter().map(|other| format!("They could be mistaken for {other}.")));
    lines
}

fn change(Change { person, is_you, before, after }: &Change) -> String {
    let who = if *is_you { "You".into() } else { person.to_string() };
    let verb = if before == after { "stay" } else { "be" };
    match after {
        Some(Standing::Member(role)) => format!("{who} will {verb} a member, as {role}."),
        Some(Standing::Removed(Removal::Final)) => {
            format!("{who} will {verb} removed. That is final: nothing they sign can undo it.")
        }
        Some(Standing::Removed(Removal::Contestable)) => {
            format!("{who} will {verb} removed, but can contest that.")
        }
        None => format!("{who} will have no seat."),
    }
}

fn work(Work { author, words, excerpt, .. }: &Work, fate: &str) -> String {
    let excerpt = excerpt.as_ref().map_or(".".into(), |excerpt| format!(": {excerpt}"));
    let amount = if *words > 0 { count(*words, "word") } else { "Changes".into() };
    format!("{amount} by {author} {fate}{excerpt}")
}

fn unseen(LastSeen { person, last_edit_at_s }: &LastSeen) -> String {
    let age = |at_s: u32| {
        let then = UNIX_EPOCH + Duration::from_secs(at_s.into());
        HumanDuration(SystemTime::now().duration_since(then).unwrap_or_default())
    };
    let latest = match last_edit_at_s {
        Some(at_s) => {
            format!("The last edit that you hold by {person} is dated {} ago", age(*at_s))
        }
        None => format!("You hold no edit by {person}"),
    };
    format!("{latest}. Any that you have not received will be excluded; to keep them, sync first.")
}
