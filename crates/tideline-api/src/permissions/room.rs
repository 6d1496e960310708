//! How much each editor may add to a dossier, and giving them more.

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Role, Setting};
use tideline_node::{ROOM_BYTES, RoomUse};
use utoipa::ToSchema;

use super::alerts::Alerts;
use crate::{Alert, Answer, Kind, Person, Problem, Service, Signed, lookup, service::Desk};

const MIB: u64 = 1 << 20;

/// How much of their room one editor or admin has used.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Room {
    /// Who.
    pub person: Person,
    /// What their edits take, as far as this peer holds them. For an admin, only forks count.
    pub used_mib: u64,
    /// What colleagues will take from them in all.
    pub room_mib: u64,
}

/// Gives someone more room.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RoomRequest {
    /// Their key, the start of it, or their name.
    pub who: String,
    /// How much to add to what they have. By default, as much again as everyone starts with.
    pub more_mib: Option<u32>,
}

/// The outcome of giving room.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RoomGiven {
    /// The edit that gave it.
    #[serde(flatten)]
    pub signed: Signed,
    /// To whom.
    pub person: Person,
    /// What they now have in all.
    pub room_mib: u32,
}

/// The room of everyone who may edit, the fullest first.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/room",
    responses((status = OK, body = Vec<Room>)))]
pub(crate) async fn room(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Problem> {
    let list = |dossier: &Dossier| {
        let mut uses = Vec::from_iter(room_uses(dossier));
        uses.sort_by_key(|(_, it)| std::cmp::Reverse(it.used_bytes * 1000 / it.room_bytes));
        let describe = |(who, room_use): (Key, RoomUse)| Room {
            person: Person::of(&dossier.now(), who),
            used_mib: room_use.used_bytes.div_ceil(MIB),
            room_mib: room_use.room_bytes / MIB,
        };
        Ok(Json(Vec::from_iter(uses.into_iter().map(describe))))
    };
    service.view(&dossier, list).await
}

/// Gives someone more room. Only an admin can.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/room",
    request_body = RoomRequest, responses((status = OK, body = RoomGiven)))]
pub(crate) async fn give_room(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<RoomRequest>,
) -> Answer<RoomGiven> {
    let carry_out = move |desk: &mut Desk| {
        desk.require(Role::Admin)?;
        let view = desk.dossier().now();
        let who = lookup::person(&view, &request.who)?;
        let person = Person::of(&view, who);
        if view.roster().role(who) < Some(Role::Editor) {
            let cause = format!("{person} may not write here, and so needs no room");
            return Err(
                Kind::Conflict.because(cause, "`tideline room DOSSIER` lists those who may")
            );
        }
        let standard_mib = (ROOM_BYTES / MIB) as u32;
        let present_mib = view.room_given(who).map_or(0, |(_, mib)| mib).max(standard_mib);
        let mib = present_mib.saturating_add(request.more_mib.unwrap_or(standard_mib));
        let edit = view.set(Setting::Room(who, mib));
        let op = desk.sign(|author| author.edit(&edit))?;
        Ok(Json(RoomGiven { signed: desk.signed(op), person, room_mib: mib }))
    };
    service.with(&dossier, carry_out).await
}

/// Tells the admins, and the author, when someone is running out of room.
pub(crate) fn alerts(dossier: &Dossier, me: Key) -> Vec<Alert> {
    let is_admin = dossier.roster().role(me) == Some(Role::Admin);
    room_uses(dossier)
        .filter(|&(who, room_use)| room_use.is_running_out() && (is_admin || who == me))
        .map(|(who, it)| {
            Alerts { view: &dossier.now(), me }.little_room(who, it.used_bytes >= it.room_bytes)
        })
        .collect()
}

fn room_uses(dossier: &Dossier) -> impl Iterator<Item = (Key, RoomUse)> {
    dossier.roster().members().filter_map(|(who, _)| Some((who, RoomUse::of(dossier, who)?)))
}
