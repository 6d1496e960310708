//! [Stranded](super::stranded) formats and settings. Each is given again in place, over nothing but what
//! its author had seen. The rest are listed, with the reason.

use std::ops::Range;

use tideline_core::{
    Attribute, Char, Dossier, Edit, Format, FormatAgain, Growth, Key, Op, Outlook, Role, Setting,
    Side, View, graph::Graph,
};

use super::stranded::{StrandedKind, StrandedPassage};
use crate::{Person, hubs::place_of, taken_names::TakenNames};

/// A change that leaves every document's words as they are.
#[derive(Clone, Debug)]
pub(super) struct Change {
    /// What it is known by once it has been made again: a hash of it, and the id of its document or dossier.
    pub record: [[u8; 32]; 2],
    pub deed: Deed,
}

#[derive(Clone, Debug)]
pub(super) enum Deed {
    /// Some formats of the document with this root.
    Formats(Char, Vec<Format>),
    Setting(Setting),
    /// It is withheld.
    Nothing,
}

/// Judges one person's stranded changes, for someone to sign.
pub(super) struct Judge<'a> {
    pub view: &'a View<'a>,
    pub dossier: &'a Dossier,
    pub author: Key,
    pub signer: Key,
}

impl Judge<'_> {
    /// A format between two places, unless it covers nothing there, or has been given since. `plan` is [`Dossier::plan_formats_again`].
    pub fn format(
        &self,
        [from, to]: [(Char, Side); 2],
        format: Format,
        plan: impl FnOnce(&Format) -> FormatAgain,
    ) -> Option<StrandedPassage> {
        let (dossier, graph) = (self.dossier, self.dossier.graph());
        let (format, root) = (placed(dossier, from, to, format)?, dossier.root_of(from.0));
        let FormatAgain { parts, overtaken_by } = plan(&format);
        if parts.is_empty() && overtaken_by.is_none() {
            return None;
        }
        let extent = if parts.is_empty() { "it" } else { "some of it" };
        let record = [hash_of_format(graph, &format), graph.id(graph.origin(root).0).0];
        let deed = if parts.is_empty() { Deed::Nothing } else { Deed::Formats(root, parts) };
        let name = self.view.document_name(root).to_owned();
        let words = text_between(dossier, from, to).unwrap_or_default();
        Some(StrandedPassage {
            how: Some(super::excluded::describe(format.attribute, &format.value)),
            withheld: overtaken_by
                .map(|it| format!("{} has formatted {extent} otherwise", self.who(it))),
            change: Some(Change { record, deed }),
            ..StrandedKind::Formatted.passage(Some(name), words)
        })
    }

    /// A setting, unless it holds already.
    pub fn setting(&self, setting: Setting, outlook: &Outlook) -> Option<StrandedPassage> {
        let in_force = self.view.setting_in_force(&setting);
        if in_force.map_or_else(|| self.is_default(&setting), |it| *it.1 == setting) {
            return None;
        }
        let passage = self.describe(&setting)?;
        let role = if setting.needs_admin() { Role::Admin } else { Role::Editor };
        let newer = in_force.filter(|it| !self.dossier.was_in_outlook(outlook, it.0));
        let withheld = match (&setting, newer) {
            (Setting::Version(_, true) | Setting::ProvenVersion(_), _) => {
                Some("that version had the lost work in it".into())
            }
            (Setting::MovedTo(_) | Setting::Waived(..) | Setting::RemovalLost(..), _) => {
                Some("it bears on who is sent the dossier, so an admin must decide afresh".into())
            }
            (_, Some((op, _))) => Some(format!("{} has set it otherwise", self.who(op))),
            // Nothing that is stranded has been judged, so someone who is removed must not act by it.
            _ if self.view.require(self.author, role).is_err() => {
                Some("its author may not do that now".into())
            }
            _ => self
                .view
                .require(self.signer, role)
                .err()
                .map(|_| "your role does not allow it".into()),
        };
        let (graph, dossier) = (self.dossier.graph(), self.dossier.id());
        let record = match setting {
            Setting::DocumentName(op, ref name) => {
                [blake3::hash(name.as_bytes()).into(), graph.id(op).0]
            }
            Setting::DocumentDeleted(op, is) | Setting::Resolved(op, is) => {
                [blake3::hash(&[is.into()]).into(), graph.id(op).0]
            }
            Setting::Hub(ref text, is) | Setting::Version(ref text, is) => {
                [blake3::keyed_hash(&[is.into(); 32], text.as_bytes()).into(), dossier.0]
            }
            Setting::PersonName(who, _) | Setting::HubOnLink(who, ..) => {
                [blake3::hash(passage.text.as_bytes()).into(), who.0]
            }
            _ => [blake3::hash(passage.text.as_bytes()).into(), dossier.0],
        };
        let deed = if withheld.is_none() { Deed::Setting(setting) } else { Deed::Nothing };
        Some(StrandedPassage { withheld, change: Some(Change { record, deed }), ..passage })
    }

    /// Whether it is what holds while nobody has set anything.
    fn is_default(&self, setting: &Setting) -> bool {
        match *setting {
            Setting::DocumentName(op, ref name) => self.name_of(op).is_none_or(|it| it == *name),
            Setting::DocumentDeleted(_, is)
            | Setting::Resolved(_, is)
            | Setting::Version(_, is)
            | Setting::RemovalLost(_, is) => !is,
            Setting::MovedTo(new) => new.is_none(),
            _ => false,
        }
    }

    /// A guess at a link can be wrong, so this gives nothing unless its subject is of the right kind.
    fn describe(&self, setting: &Setting) -> Option<StrandedPassage> {
        let person = |who| Person::of(self.view, who).plain();
        let words = match *setting {
            Setting::DocumentName(op, ref name) => {
                return Some(StrandedKind::Renamed.passage(Some(self.name_of(op)?), name.clone()));
            }
            Setting::DocumentDeleted(op, true) => {
                format!("Deleted the document {:?}", self.name_of(op)?)
            }
            Setting::DocumentDeleted(op, _) => {
                format!("Recovered the document {:?}", self.name_of(op)?)
            }
            Setting::Resolved(op, is_resolved) => {
                let thread = self.view.thread_with_id(self.dossier.graph().id(op))?;
                let verb = if is_resolved { "Resolved" } else { "Reopened" };
                format!("{verb} the comment {:?}", thread.remarks.first()?.text)
            }
            Setting::Title(ref name) => format!("Named the dossier {name:?}"),
            Setting::PersonName(who, ref name) => format!("Gave {who:.8} the name {name:?}"),
            Setting::Hub(ref hub, true) => format!("Listed the hub at {}", place_of(hub)),
            Setting::Hub(ref hub, _) => format!("Dropped the hub at {}", place_of(hub)),
            Setting::HubOnLink(who, ref hub, is_named) => {
                let verb = if is_named { "names" } else { "lacks" };
                format!("Noted that the link of {who:.8} {verb} the hub at {}", place_of(hub))
            }
            Setting::Version(ref name, false) => format!("Took the name {name:?} from its version"),
            Setting::Version(ref name, _) | Setting::ProvenVersion(ref name) => {
                format!("Named a version {name:?}")
            }
            Setting::Exhibit { ref name, is_deleted: true, .. } => {
                format!("Took the exhibit {name:?} off the list")
            }
            Setting::Exhibit { ref name, .. } => format!("Listed an exhibit as {name:?}"),
            Setting::MovedTo(Some(new)) => format!("Pointed the members at the dossier {new:.12}"),
            Setting::MovedTo(None) => "Called off a move".into(),
            Setting::Waived(who, _) => {
                format!("Lifted an earlier dossier's bar on {}", person(who))
            }
            Setting::RemovalLost(who, true) => {
                format!("Said that a removal of {} was lost", person(who))
            }
            Setting::RemovalLost(who, _) => format!("Readmitted {}", person(who)),
            _ => return None,
        };
        Some(StrandedKind::Set.passage(None, words))
    }

    /// The name of the document that an operation made, if it made one.
    fn name_of(&self, op: Op) -> Option<String> {
        let root = self.dossier.graph().chars_of(op).next()?;
        (self.dossier.root_of(root) == root).then(|| self.view.document_name(root).to_owned())
    }

    fn who(&self, op: Op) -> String {
        Person::of(self.view, self.dossier.graph().author(op)).plain()
    }
}

/// The edits that give some settings again. Whatever comes to be listed takes a name that is free.
pub(super) fn plan_settings(view: &View, settings: &[&Setting]) -> Vec<Edit> {
    if settings.is_empty() {
        return Vec::new();
    }
    let (mut documents, mut exhibits) =
        (TakenNames::of_documents(view), TakenNames::of_exhibits(view));
    let name_of = |op| view.document_name(view.graph().chars_of(op).start);
    let is_renamed =
        |op| settings.iter().any(|it| matches!(it, Setting::DocumentName(its, _) if *its == op));
    for &setting in settings {
        if let &Setting::DocumentName(op, _) | &Setting::DocumentDeleted(op, true) = setting
            && view.document(name_of(op)).is_some_and(|it| it.op == op)
        {
            documents.free(name_of(op));
        }
    }
    let mut plan = |setting: &Setting| match *setting {
        Setting::DocumentName(op, ref name) => {
            vec![view.set(Setting::DocumentName(op, documents.take(name)))]
        }
        Setting::DocumentDeleted(op, false) if !is_renamed(op) => {
            let name = Some(documents.take(name_of(op))).filter(|it| it != name_of(op));
            let renaming = name.map(|name| Setting::DocumentName(op, name));
            renaming.into_iter().chain([setting.clone()]).map(|it| view.set(it)).collect()
        }
        Setting::Exhibit { ref attachment, ref name, is_deleted } => {
            let name = if is_deleted { name.clone() } else { exhibits.take(name) };
            view.plan_exhibit(**attachment, &name, is_deleted)
        }
        _ => vec![view.set(setting.clone())],
    };
    settings.iter().flat_map(|it| plan(it)).collect()
}

/// A hash of a format that is the same after any restart.
fn hash_of_format(
    graph: &Graph,
    Format { first, last, attribute, value, .. }: &Format,
) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for char in [*first, *last] {
        let (op, chars) = graph.origin(char);
        hasher.update(&graph.id(op).0).update(&(char - chars.start).to_le_bytes());
    }
    hasher.update(&[attribute.number()]).update(value.as_bytes()).finalize().into()
}

/// `format` with only links that the graph holds, if it covers anything between these places.
fn placed(
    dossier: &Dossier,
    from: (Char, Side),
    to: (Char, Side),
    format: Format,
) -> Option<Format> {
    let (root, is_held) = (dossier.root_of(from.0), |char| char < dossier.graph().char_count());
    let growth = match format.growth {
        Growth::Until(next) if !is_held(next) => Growth::None,
        growth => growth,
    };
    // A line's style is on the character before it, which for the first line does not show.
    if format.attribute == Attribute::PARAGRAPH && format.first == format.last {
        return is_held(format.first).then_some(Format { growth, ..format });
    }
    let positions = positions_between(dossier, from, to)?;
    let held =
        |char, position| if is_held(char) { Some(char) } else { dossier.char_at(root, position) };
    let (first, last) =
        (held(format.first, positions.start)?, held(format.last, positions.end - 1)?);
    let growth = if last == format.last || growth == Growth::Heads { growth } else { Growth::None };
    Some(Format { first, last, growth, ..format })
}

/// What shows between two places, each at one side of a character, if anything does.
pub(super) fn text_between(
    dossier: &Dossier,
    from: (Char, Side),
    to: (Char, Side),
) -> Option<String> {
    positions_between(dossier, from, to).map(|it| dossier.text_at(dossier.root_of(from.0), it))
}

fn positions_between(
    dossier: &Dossier,
    from: (Char, Side),
    to: (Char, Side),
) -> Option<Range<u32>> {
    let (view, root) = (dossier.now(), dossier.root_of(from.0));
    let [start, end] = [from, to].map(|(char, side)| {
        dossier.position_of(char) + u32::from(side == Side::After && view.shows(char))
    });
    (start < end && root == dossier.root_of(to.0)).then_some(start..end)
}
