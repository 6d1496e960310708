//! What an act would change, in sentences.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use indicatif::HumanDuration;
use tideline_api::{
    Change, Charter, Consequences, Effects, IdentityCheck, LastSeen, Person, Removal, Standing,
    Stint, Work, count, list,
};

/// What "final" leaves open, where a removal has only a junior's authority.
pub const MAY_LAPSE: &str = "They cannot undo that. But until the trustees confirm it, it lapses if \
    a more senior admin removes its author before hearing of it, or if the trustees do.";

/// What is true now, what saying yes will do, whose step is next, and what follows from that step.
pub fn describe(consequences: &Consequences) -> Vec<String> {
    let Consequences {
        subjects,
        after_votes,
        missing_steps,
        cautions,
        notes,
        shown_to,
        freed,
        readmitted,
        ..
    } = consequences;
    let mut lines = Vec::from_iter(subjects.iter().flat_map(identify));
    for (heading, sentences) in [
        ("Now:", present_state(consequences)),
        ("If you say yes:", immediate_effects(consequences)),
        ("These acts will be undone:", moments(&consequences.acts.undone)),
        ("These acts will still count:", moments(&consequences.acts.kept)),
        ("Next:", missing_steps.clone()),
        ("After that:", after_votes.iter().flat_map(effects).collect()),
    ] {
        lines.extend((!sentences.is_empty()).then(|| heading.to_owned()));
        lines.extend(sentences.iter().map(|sentence| format!("  {sentence}")));
    }
    let cautions = notes.iter().chain(cautions).chain(&consequences.vote_doubt);
    lines.extend(cautions.map(|caution| format!("Beware: {caution}")));
    let options = [
        ("To agree to that", "show-to", shown_to),
        ("To keep one", "keep", freed),
        ("To let that key back in", "readmit", readmitted),
    ];
    for (purpose, option, people) in options.into_iter().filter(|it| !it.2.is_empty()) {
        let options = Vec::from_iter(people.iter().map(|it| format!("--{option} {:.16}", it.key)));
        lines.push(format!("{purpose}, the command needs: {}", options.join(" ")));
    }
    lines
}

/// Some acts, each with the id that `--since` takes.
pub fn moments(stints: &[Stint]) -> Vec<String> {
    let line = |Stint { op, author, summary, .. }: &Stint| {
        format!("{op:.16}  {} {summary}", author.plain())
    };
    let rest = stints.last().filter(|it| it.follows_unlisted);
    let rest = rest.map(|_| "There are more, which `tideline moments --limit N` lists.".to_owned());
    stints.iter().map(line).chain(rest).collect()
}

fn present_state(
    Consequences { at_once, charter, deciders_now, .. }: &Consequences,
) -> Vec<String> {
    let standing = |Change { person, is_you, before, .. }: &Change| {
        let who = if *is_you { "You are".into() } else { format!("{} is", person.plain()) };
        Some(match (*before)? {
            Standing::Member(role) => format!("{who} a member, as {role}."),
            Standing::Removed(Removal::Final) => format!("{who} removed, and cannot contest that."),
            Standing::Removed(Removal::Announced) => {
                format!("{who} sent nothing new, but only word of the removal has come.")
            }
            Standing::Removed(Removal::Contestable) => {
                format!("{who} removed, but not yet for good.")
            }
        })
    };
    let trustees = format!("The trustees settle disputes: {deciders_now}.");
    at_once.people.iter().filter_map(standing).chain(charter.as_ref().map(|_| trustees)).collect()
}

fn immediate_effects(consequences: &Consequences) -> Vec<String> {
    let Consequences { charter, rewrites, at_once, after_votes, revoked, .. } = consequences;
    let mut lines = Vec::from_iter(effects(at_once));
    let excludes_work = after_votes.iter().chain([at_once]).any(|it| !it.excluded.is_empty());
    if !excludes_work && !revoked.is_empty() {
        lines.push("No edit that you hold will be excluded.".into());
    }
    lines.extend(super::collisions::summary(&consequences.collisions, "will read"));
    lines.extend(revoked.iter().map(unseen));
    if let Some(charter) = charter {
        lines.push(match rewrites {
            true => "You make a new proposal, which joins this with your earlier votes:".into(),
            false => format!("You support this proposal by {}:", charter.author.plain()),
        });
        lines.extend(terms(charter));
    }
    lines
}

/// What a charter says, indented.
pub fn terms(
    Charter { deciders, leaves_out, upholds, drops, weakness, .. }: &Charter,
) -> Vec<String> {
    let leaves_out = Vec::from_iter(leaves_out.iter().map(Person::plain));
    let lists = [
        ("It leaves out", &leaves_out),
        ("It gives the trustees' backing to", upholds),
        ("It withdraws their backing for", drops),
    ];
    let lists = lists.into_iter().filter(|(_, items)| !items.is_empty());
    let mut lines = vec![format!("  It gives the last word to {deciders}.")];
    lines.extend(lists.map(|(start, items)| format!("  {start} {}.", list(items, "and"))));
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

fn change(Change { person, is_you, before, after, may_lapse, .. }: &Change) -> String {
    let who = if *is_you { "You".into() } else { person.plain() };
    let verb = if before == after { "stay" } else { "be" };
    match after {
        Some(Standing::Member(role)) => format!("{who} will {verb} a member, as {role}."),
        Some(Standing::Removed(Removal::Final)) if *may_lapse => {
            format!("{who} will {verb} removed, and cannot contest that.")
        }
        Some(Standing::Removed(Removal::Final)) => {
            format!("{who} will {verb} removed. That is final: nothing they sign can undo it.")
        }
        Some(Standing::Removed(Removal::Contestable)) => {
            format!("{who} will {verb} removed, but can contest that.")
        }
        Some(Standing::Removed(Removal::Announced)) => format!(
            "{who} will be sent nothing new, but can change the text until the whole removal has come."
        ),
        None => format!("{who} will have no seat."),
    }
}

fn work(Work { author, words, excerpt, .. }: &Work, fate: &str) -> String {
    let excerpt = excerpt.as_ref().map_or(".".into(), |excerpt| format!(": {excerpt}"));
    let amount = if *words > 0 { count(*words, "word") } else { "Changes".into() };
    format!("{amount} by {author} {fate}{excerpt}")
}

fn unseen(LastSeen { person, last_edit_at_s }: &LastSeen) -> String {
    let person = person.plain();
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
