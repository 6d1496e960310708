//! The routes, a file for each subject. Each takes a request apart, and hands it to the function of the
//! same name in [`tideline`].

mod changes;
mod content;
mod damage;
mod dossiers;
mod editor;
mod exhibits;
mod history;
mod hubs;
mod live;
mod moving;
mod network;
mod permissions;
mod sealing;
mod status;
mod viewed;

pub(crate) use exhibits::STREAMED;
use tideline::Service;
use utoipa_axum::router::OpenApiRouter;

pub(crate) fn all() -> OpenApiRouter<Service> {
    OpenApiRouter::new()
        .routes(routes!(changes::changes))
        .routes(routes!(live::live))
        .merge(content::routes())
        .merge(damage::routes())
        .merge(dossiers::routes())
        .merge(editor::routes())
        .merge(exhibits::routes())
        .merge(history::routes())
        .merge(hubs::routes())
        .merge(moving::routes())
        .merge(network::routes())
        .merge(permissions::routes())
        .merge(sealing::routes())
        .merge(status::routes())
}
