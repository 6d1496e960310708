//! The routes, a file for each subject. Each takes a request apart, and hands it to the function of the
//! same name in [`tideline`].

mod backup;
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
mod news;
mod people;
mod permissions;
mod sealing;
mod search;
mod status;
mod suggestions;
mod viewed;

pub(crate) use exhibits::STREAMED;
use tideline::Service;

use crate::routing::Routes;

pub(crate) fn all() -> Routes<Service> {
    Routes::new()
        .routes(routes!(changes::changes))
        .routes(routes!(live::live))
        .merge(backup::routes())
        .merge(content::routes())
        .merge(damage::routes())
        .merge(dossiers::routes())
        .merge(editor::routes())
        .merge(exhibits::routes())
        .merge(history::routes())
        .merge(hubs::routes())
        .merge(moving::routes())
        .merge(network::routes())
        .merge(people::routes())
        .merge(news::routes())
        .merge(permissions::routes())
        .merge(sealing::routes())
        .merge(search::routes())
        .merge(status::routes())
        .merge(suggestions::routes())
}
