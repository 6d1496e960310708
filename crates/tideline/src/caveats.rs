//! What a copy holds back, or waits for.

use tideline_core::View;
use tideline_node::{Lack, Lacks, Report, Uncollected};

use crate::{Person, terms::list, vouching::Listening};

/// Each thing that the user should know, as a sentence or two.
pub(crate) fn of_copy(view: &View, me: tideline_core::Key, report: &Report) -> Vec<String> {
    let mut caveats = Vec::new();
    if report.damage.is_none() {
        caveats.extend(report.barred.iter().map(|&who| {
            format!(
                "A removal that kept {} out was lost, so this computer sends them nothing new, but \
                 colleagues may. An admin should remove them again; `tideline accept-loss {:.8} \
                 --readmit` lets them back.",
                Person::of(view, who),
                view.ledger().dossier(),
            )
        }));
    }
    if let Some(Listening { heard, unheard }) = Listening::of(view, report) {
        let whom = match (heard.is_empty(), unheard.is_empty()) {
            (true, _) => "two colleagues".into(),
            (false, true) => "another colleague".into(),
            _ => format!("another colleague (it has yet to hear {})", list(&unheard, "and")),
        };
        let who = heard.first().map_or("WHO".into(), |it| format!("{:.12}", it.key));
        caveats.push(format!(
            "This copy may be an old one, so it sends nothing until it has heard from {whom}, or a \
             hub that has lost nothing. One colleague is enough if you know that they are still a \
             member: `tideline sync {:.8} --with {who}` asks you.",
            view.ledger().dossier(),
        ));
    }
    if !report.unheard_trustees.is_empty() && view.roster().trustees().contains(&me) {
        let people = report.unheard_trustees.iter().map(|&who| Person::of(view, who).to_string());
        let people = Vec::from_iter(people).join(", ");
        caveats.push(format!(
            "This copy may have forgotten votes of yours, so you cannot vote until it has synced \
             with {people}."
        ));
    }
    caveats
}

/// What a copy knows that it lacks and still waits for, as a sentence, if there is anything.
pub(crate) fn of_lacks(view: &View, lacks: &Lacks) -> Option<String> {
    awaited(view, lacks).map(|it| format!("This copy is no whole backup while it waits for {it}."))
}

/// The same, for someone who is about to move the dossier.
pub(crate) fn of_move(view: &View, lacks: &Lacks) -> Option<String> {
    awaited(view, lacks).map(|it| {
        format!(
            "This copy still waits for {it}. The new dossier will lack that. Sync first if you can, or \
             copy it over when it has come."
        )
    })
}

fn awaited(view: &View, lacks: &Lacks) -> Option<String> {
    let name = |who| Person::of(view, who).plain();
    let clause = |lack: &Lack| {
        match *lack {
        Lack::RestOfFirstCopy => "the rest of its first copy".into(),
        Lack::FirstMatch => {
            "a sync with a colleague, to show that it is not half a first copy".into()
        }
        Lack::RestOfBackup => {
            "the work that the backup from which it was made awaited, or that a damaged record named".into()
        }
        Lack::Shown(who) => {
            format!("work that {} showed in a sync which did not finish", name(who))
        }
        Lack::Reported(who) => {
            format!("work that {} holds, and that no hub has brought", name(who))
        }
        Lack::Announced(who) => {
            format!("a change of permissions by {}, of which only word has come", name(who))
        }
        Lack::Unfinished(who) => format!("the rest of a large change by {}", name(who)),
        Lack::AtHub(Uncollected::NoSpace) => "work at a hub for which this disk had no room".into(),
        Lack::AtHub(Uncollected::Missed) => "whatever it has missed at a hub".into(),
        Lack::AtHub(Uncollected::MissedAtFormerHub) => {
            "whatever it has missed at a hub that is no longer listed".into()
        }
        Lack::AtHub(_) => "work that a hub has failed to bring".into(),
    }
    };
    let clauses = Vec::from_iter(lacks.awaited.iter().map(clause));
    (!clauses.is_empty()).then(|| crate::list(&clauses, "and"))
}
