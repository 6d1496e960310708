//! Moving the work to a new dossier, which is the way out when a removal can never be final.
//!
//! An admin founds the new dossier, copies into it what counts in the old one, and then signs a
//! pointer in the old one. No peer follows a pointer unasked, since whoever signed it is the most
//! senior admin of what it points to, and chose the people and trustees there.

mod alerts;
mod attempts;
mod company;
mod contents;
mod cut;
mod making;
pub(crate) mod new_keys;
mod pointer;
pub(crate) mod settling;

pub use self::settling::{Settled, Settlement, settle_move};

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Pointer, Role, Setting};
use utoipa::{IntoParams, ToSchema};

pub use self::pointer::Moved;
use self::{contents::Contents, making::Plan};
use crate::{
    Created, Kind, Person, Problem, Service, Signed, Unfinished, permissions::charters::weakness,
    service::Desk,
};

/// Moves the work to a new dossier. People are given by key, the start of one, or name.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// The admins who are to be its trustees, of whom a majority will decide. By default, those of
    /// the present trustees who come along.
    #[serde(default)]
    pub trustees: Vec<String>,
    /// The members who are not to come along.
    #[serde(default)]
    pub without: Vec<String>,
    /// If any are given, nobody else comes along but the mover.
    #[serde(default)]
    pub only: Vec<String>,
    /// Whether to go ahead although an admin has moved the dossier already.
    #[serde(default)]
    pub despite_earlier_move: bool,
    /// Whether to go ahead although the mover has been removed or demoted. The dossier is then copied
    /// as it was before that, and whoever did it stays behind.
    #[serde(default)]
    pub despite_removal: bool,
}

/// What a move would make.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MovePreview {
    /// How many documents would be copied.
    pub documents: usize,
    /// How many comments, not counting replies.
    pub comments: usize,
    /// How many collisions. They stay marked, but the wordings to choose from stay in the old dossier.
    pub collisions: usize,
    /// The large changes of which only a part would be copied.
    pub unfinished: Vec<Unfinished>,
    /// What becomes of the work that damage has stranded, if any has yet to be restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stranded: Option<String>,
    /// What this copy still waits for, and so would not be copied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited: Option<String>,
    /// Who would come along, this person first and then the other admins by seniority.
    pub members: Vec<Person>,
    /// The members who would not, by request or because word of their removal has come.
    pub left_out: Vec<Person>,
    /// The names on the user's open invitations, whose links would lead only to the old dossier.
    pub invitees: Vec<String>,
    /// The new dossier's trustees.
    pub trustees: Vec<Person>,
    /// How many of them carry a motion.
    pub quorum: u32,
    /// What is unsafe about so many trustees.
    pub weakness: Option<String>,
    /// Stands for the people, their roles and the trustees. Given as `shown` with the move, it keeps
    /// anyone else from being let in.
    pub outline: String,
}

/// Joins the dossier that this one has moved to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Follow {
    /// The id that the status gave. If the dossier points elsewhere by now, nothing is joined.
    pub to: String,
    /// Whether to join although that pointer is in doubt. The start of the id is then enough.
    #[serde(default)]
    pub despite_doubt: bool,
}

/// What the person agreed to, if they were asked.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Agreement {
    /// The `outline` of the preview. If the people would now be different, nothing is made.
    pub shown: Option<String>,
}

/// What a move would make.
pub async fn preview_move(
    service: &Service,
    dossier: &str,
    request: Move,
) -> Result<MovePreview, Problem> {
    let Plan { copy: old, company, surveys, .. } = service.plan_move(dossier, request).await?;
    let (queue, invitees) = (service.queues.of(old.id()), service.invitees(old.id()).await?);
    let stranded = service.stranded_by_move(&old.id().to_string()).await?;
    let lacks = |desk: &mut Desk| Ok((desk.open.lacks(), desk.dossier().clone()));
    let (lacks, now) = service.with(&old.id().to_string(), lacks).await?;
    let describe = move || {
        let view = old.now();
        let people = |keys: &[Key]| Vec::from_iter(keys.iter().map(|&it| Person::of(&view, it)));
        let contents = Contents::of(&old, &surveys.places(&old));
        MovePreview {
            documents: contents.documents(),
            comments: contents.comments(),
            collisions: contents.collisions(),
            unfinished: Unfinished::all(&view),
            members: people(&Vec::from_iter(company.members.iter().map(|it| it.key))),
            left_out: people(&company.left_out),
            invitees,
            stranded,
            awaited: crate::caveats::of_move(&now.now(), &lacks(&now)),
            trustees: people(&company.trustees),
            quorum: company.quorum,
            weakness: weakness(company.trustees.len(), company.quorum as usize).map(String::from),
            outline: company.outline(),
        }
    };
    queue.run(describe).await
}

/// Makes a new dossier with the documents, comments, people and hubs of this one, and points the
/// members at it.
pub async fn move_dossier(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    request: Move,
) -> Result<Created, Problem> {
    let old = service.find(dossier).await?;
    let queue = service.queues.of(old);
    let _one_at_a_time = queue.planning.lock().await;
    let new = service.make_move(old, request, agreement.shown).await?;
    Ok(Created { dossier: new.to_string() })
}

/// Fetches a first copy of the dossier that this one has moved to, and answers once it is complete.
pub async fn follow(
    service: &Service,
    dossier: &str,
    Follow { to, despite_doubt }: Follow,
) -> Result<Created, Problem> {
    let old = service.copy(dossier).await?;
    let mut pointers = old.now().pointers();
    pointers.retain(|it| {
        it.to.to_string() == to || despite_doubt && it.to.to_string().starts_with(&to)
    });
    let is_ambiguous = pointers.windows(2).any(|pair| pair[0].to != pair[1].to);
    let best = pointers.into_iter().min_by_key(|it| it.doubt.is_some()).filter(|_| !is_ambiguous);
    let Some(Pointer { op, to: new, doubt }) = best else {
        return Err(Kind::Conflict
            .because("the dossier has not moved there", "`tideline status` says where it points"));
    };
    let mover = old.graph().author(op);
    let is_barred = service.peer.with(old.id(), move |open| open.bars(mover)).await?;
    let objection = doubt.map(alerts::why).or(is_barred.then_some("they are barred here"));
    if let Some(objection) = objection.filter(|_| !despite_doubt) {
        let cause = format!("someone moved the work there, but {objection}");
        return Err(
            Kind::Conflict.because(cause, "nothing was joined; `tideline status` says more")
        );
    }
    if !service.peer.has_complete_copy(new) {
        let ticket = service.peer.ticket_after_move(old.id(), new, mover);
        service.join(&ticket).await?;
        let knows_all = |open: &mut tideline_node::OpenDossier| {
            open.flaw().is_none() && !open.report().must_listen
        };
        if service.peer.with(old.id(), knows_all).await? {
            service.peer.with(new, |open| open.note_origin_known()).await?;
        }
    }
    let from = old.id();
    service.peer.with(new, move |open| open.note_followed(from)).await??;
    service.share_exhibits(from, new).await?;
    Ok(Created { dossier: new.to_string() })
}

/// Stops pointing the members at another dossier, which itself is left as it is.
pub async fn call_off_move(service: &Service, dossier: &str) -> Result<Signed, Problem> {
    let carry_out = |desk: &mut Desk| {
        desk.require(Role::Admin)?;
        let view = desk.dossier().now();
        if view.moved_to().is_none() {
            let hint = "give the id of the old dossier, which `tideline list` shows";
            return Err(Kind::Conflict.because("that dossier has not moved", hint));
        }
        let edit = view.set(Setting::MovedTo(None));
        let op = desk.sign(|author| author.edit(&edit))?;
        Ok(desk.signed(op))
    };
    service.with(dossier, carry_out).await
}
