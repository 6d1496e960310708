//! Moving the work to a new dossier, which is the way out when a removal can never be final.
//!
//! An admin founds the new dossier, copies into it what counts in the old one, and then signs a
//! pointer in the old one. No peer follows a pointer unasked, since whoever signed it is the most
//! senior admin of what it points to, and chose the people and trustees there.

mod attempts;
mod company;
mod contents;
mod pointer;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Op, Role, Setting};
use utoipa::{IntoParams, ToSchema};

pub use self::pointer::Moved;
use self::{attempts::Destination, company::Company, contents::Contents, pointer::Pointer};
use crate::{
    Answer, Created, Kind, Person, Problem, Service, Signed, permissions::charters::weakness,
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
}

/// What a move would make.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MovePreview {
    /// How many documents would be copied.
    pub documents: usize,
    /// How many comments, not counting replies.
    pub comments: usize,
    /// Who would come along, this person first and then the other admins by seniority.
    pub members: Vec<Person>,
    /// The members who would not, by request or because word of their removal has come.
    pub left_out: Vec<Person>,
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
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Agreement {
    /// The `outline` of the preview. If the people would now be different, nothing is made.
    shown: Option<String>,
}

/// What a move would make. Nothing is signed.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/preview-move",
    request_body = Move, responses((status = OK, body = MovePreview)))]
pub(crate) async fn preview_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Move>,
) -> Answer<MovePreview> {
    let (old, company) = service.plan_move(&dossier, request).await?;
    let describe = move || {
        let view = old.now();
        let people = |keys: &[Key]| Vec::from_iter(keys.iter().map(|&it| Person::of(&view, it)));
        let contents = Contents::of(&old);
        Json(MovePreview {
            documents: contents.documents(),
            comments: contents.comments(),
            members: people(&Vec::from_iter(company.members.iter().map(|it| it.key))),
            left_out: people(&company.left_out),
            trustees: people(&company.trustees),
            quorum: company.quorum,
            weakness: weakness(company.trustees.len(), company.quorum as usize).map(String::from),
            outline: company.outline(),
        })
    };
    service.aside(describe).await
}

/// Makes a new dossier with the documents, comments, people and hubs of this one, and points the
/// members at it. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/move",
    params(("dossier" = String, Path), Agreement),
    request_body = Move, responses((status = OK, body = Created)))]
pub(crate) async fn move_dossier(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(agreement): Query<Agreement>,
    Json(request): Json<Move>,
) -> Answer<Created> {
    let queue = service.queues.of(service.find(&dossier).await?);
    let _one_at_a_time = queue.planning.lock().await;
    let (old, company) = service.plan_move(&dossier, request).await?;
    if agreement.shown.is_some_and(|shown| shown != company.outline()) {
        return Err(Kind::Conflict.because(
            "the people have changed, and this would no longer do what you were shown",
            "nothing was made; ask again to see anew",
        ));
    }
    let (old_id, records) = (old.id(), service.peer.home().dossier_records(&old.id().0));
    let prepare = {
        let records = records.clone();
        move || {
            let source = format!("{} {}", company.outline(), old.now().digest());
            let destination = attempts::begin(&records, &company, source)?;
            Ok::<_, Problem>((destination, company, Contents::of(&old), Pointer::of(&old)))
        }
    };
    let (Destination { founding, id: new, outdated }, company, contents, pointer) =
        service.aside(prepare).await??;

    // Each step leaves alone what an interrupted attempt has done. The pointer comes last, so that
    // nobody hears of a dossier that is unfinished.
    service.peer.create(founding, Vec::new()).await?;
    let attachments = contents.attachments();
    let fill = move |desk: &mut Desk| {
        if desk.dossier().graph().end() > Op(1) {
            return Ok(());
        }
        desk.sign(|author| company.admit(author).and_then(|()| contents.write(author)))
    };
    service.with(&new.to_string(), fill).await?;
    for id in outdated.into_iter().filter(|id| service.peer.dossiers().contains(id)) {
        let point = move |desk: &mut Desk| Pointer::of(desk.dossier()).sign(desk, new);
        service.with(&id.to_string(), point).await?;
    }
    service.with(&old_id.to_string(), move |desk| pointer.sign(desk, new)).await?;
    service.peer.availability(new, attachments).await?;
    service.aside(move || attempts::finish(&records)).await??;
    Ok(Json(Created { dossier: new.to_string() }))
}

/// Fetches a first copy of the dossier that this one has moved to, and answers once it is complete.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/follow",
    request_body = Follow, responses((status = OK, body = Created)))]
pub(crate) async fn follow(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(Follow { to }): Json<Follow>,
) -> Answer<Created> {
    let old = service.copy(&dossier).await?;
    let Some((pointer, new)) = old.now().moved_to().filter(|(_, new)| new.to_string() == to) else {
        return Err(Kind::Conflict
            .because("the dossier has not moved there", "`tideline status` says where it points"));
    };
    if !service.peer.has_complete_copy(new) {
        let ticket = service.peer.ticket_after_move(old.id(), new, old.graph().author(pointer));
        service.join(&ticket).await?;
    }
    // Only the files that the new dossier lists go along, since its members may be other people.
    let copy = service.copy(&to).await?;
    let listed = move || copy.now().exhibits().into_iter().map(|it| it.attachment).collect();
    service.peer.availability(new, service.aside(listed).await?).await?;
    Ok(Json(Created { dossier: to }))
}

/// Stops pointing the members at another dossier, which itself is left as it is. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/call-off-move",
    responses((status = OK, body = Signed)))]
pub(crate) async fn call_off_move(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Answer<Signed> {
    let carry_out = |desk: &mut Desk| {
        desk.require(Role::Admin)?;
        let view = desk.dossier().now();
        if view.moved_to().is_none() {
            let hint = "give the id of the old dossier, which `tideline list` shows";
            return Err(Kind::Conflict.because("that dossier has not moved", hint));
        }
        let edit = view.set(Setting::MovedTo(None));
        let op = desk.sign(|author| author.edit(&edit))?;
        Ok(Json(desk.signed(op)))
    };
    service.with(&dossier, carry_out).await
}

impl Service {
    /// A copy of the dossier that is to be moved, and who would come along.
    async fn plan_move(&self, dossier: &str, request: Move) -> Result<(Dossier, Company), Problem> {
        let observe = |desk: &mut Desk| {
            desk.require(Role::Admin)?;
            // A second copy would lack all that was written in the first, and split the members.
            if desk.dossier().now().moved_to().is_some() {
                let hint = "join the new one with `tideline follow`, or first undo that move with \
                            `tideline move --call-off`";
                return Err(Kind::Conflict.because("that dossier has moved already", hint));
            }
            Ok(desk.dossier().clone())
        };
        let old = self.with(dossier, observe).await?;
        let me = self.peer.key();
        let plan = move || Company::of(&old.now(), me, &request).map(|it| (old, it));
        self.aside(plan).await?
    }
}
