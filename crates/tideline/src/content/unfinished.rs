//! Large changes that have arrived only in part.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Role, Setting, View};
use utoipa::ToSchema;

use crate::{Kind, Person, Problem, Service, Signed, Viewed, lookup, service::Desk};

/// An import or a paste of which this peer shows only the start.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Unfinished {
    /// Who was making it.
    pub author: Person,
    /// The name of the document in which it stops.
    pub document: String,
    /// Whether the rest would count if it came. It would not once its author may no longer edit.
    pub is_expected: bool,
    /// All this, in words.
    pub message: String,
}

/// Says that an unfinished change has been looked at, and is to stay as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptUnfinished {
    /// Its author: their key, the start of it, or their name.
    pub who: String,
}

impl Unfinished {
    /// Every unfinished change in a version.
    pub(crate) fn all(view: &View) -> Vec<Self> {
        let describe = |change: tideline_core::UnfinishedChange| {
            let author = Person::of(view, change.author);
            let document = view.document_name(change.root).to_owned();
            let is_expected = view.require(change.author, Role::Editor).is_ok();
            let rest = match is_expected {
                true => "The rest comes by itself from a colleague who has it.",
                false => "The rest does not count, since its author may no longer edit.",
            };
            let message = format!(
                "Only part of a large change by {author} is here. It stops in “{document}”, which \
                 may lack new text or still show old. {rest}"
            );
            Self { author, document, is_expected, message }
        };
        view.unfinished_changes().into_iter().map(describe).collect()
    }
}

/// The large changes of which only a part is here.
pub async fn unfinished(
    service: &Service,
    dossier: &str,
) -> Result<Viewed<Vec<Unfinished>>, Problem> {
    service.view(dossier, |dossier: &Dossier| Ok(Unfinished::all(&dossier.now()))).await
}

/// Ends the warning about an unfinished change, for everyone.
pub async fn accept_unfinished(
    service: &Service,
    dossier: &str,
    request: AcceptUnfinished,
) -> Result<Signed, Problem> {
    let plan = move |dossier: &Dossier| {
        let view = dossier.now();
        let who = lookup::person(&view, &request.who)?;
        if view.unfinished_changes().iter().all(|change| change.author != who) {
            let hint = "`tideline status` lists the changes that are here only in part";
            return Err(Kind::NotFound.because("no change of theirs is unfinished", hint));
        }
        Ok(view.set(Setting::Unfinished(who, None)))
    };
    let sign = |desk: &mut Desk, edit| {
        let op = desk.sign(|author| author.edit(&edit))?;
        Ok(desk.signed(op))
    };
    service.plan_and_sign(dossier, plan, sign).await
}
