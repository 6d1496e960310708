//! Starting a home's peer whenever its user logs in. The system's own entry is the only record of that.

use std::{io, sync::Arc};

use axum::{Extension, Json, extract::State};
use serde::{Deserialize, Serialize};
use tideline_platform::login;
use tideline_store::Home;
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use crate::{Answer, Kind, Problem, Service, entry::not_running};

/// The options of `tideline up` with which the peer that serves the API is running.
#[derive(Clone, Default)]
pub(crate) struct RunningOptions(pub Arc<[String]>);

/// Whether a home's peer starts at login.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Autostart {
    /// Whether it does.
    pub is_on: bool,
}

impl Autostart {
    /// How it is now.
    pub fn of(home: &Home) -> Result<Self, Problem> {
        Ok(Self { is_on: login::is_on(&entry_name(home)).map_err(refused)? })
    }

    /// Makes it so, from the next login on. The peer will be given these `options` of `tideline up`.
    pub fn apply_to(self, home: &Home, options: &[String]) -> Result<(), Problem> {
        let name = entry_name(home);
        if !self.is_on {
            return login::turn_off(&name).map_err(refused);
        }
        let path = home.path().into_os_string().into_string();
        let path = path.map_err(|_| refused(io::Error::other("the home's path is not UTF-8")))?;
        let command = ["--home".into(), path, "launch".into(), "--at-login".into()];
        login::turn_on(&name, &[&command, options].concat()).map_err(refused)
    }
}

/// A user may have several homes, and each has one entry however its path is written.
fn entry_name(home: &Home) -> String {
    // Some of Windows' volumes have no canonical paths.
    let path = home.path().canonicalize().unwrap_or_else(|_| home.path());
    format!("tideline-{:.8}", blake3::hash(path.as_os_str().as_encoded_bytes()).to_hex())
}

fn refused(error: io::Error) -> Problem {
    let cause = format!("this computer's list of what starts at login cannot be used: {error}");
    Kind::Failed.because(cause, "add `tideline launch` to it in the system's own settings")
}

/// Whether this peer starts when its user logs in.
#[utoipa::path(get, path = "/api/autostart", responses((status = OK, body = Autostart)))]
pub(crate) async fn autostart(State(service): State<Service>) -> Answer<Autostart> {
    let read = spawn_blocking(move || Autostart::of(service.home()));
    Ok(Json(read.await.map_err(Problem::unexpected)??))
}

/// Has this peer start when its user logs in, with the options that it has now, or no longer.
#[utoipa::path(post, path = "/api/autostart",
    request_body = Autostart, responses((status = OK, body = Autostart)))]
pub(crate) async fn set_autostart(
    State(service): State<Service>,
    options: Option<Extension<RunningOptions>>,
    Json(wanted): Json<Autostart>,
) -> Answer<Autostart> {
    let Extension(RunningOptions(options)) = options.ok_or_else(not_running)?;
    let set = move || {
        wanted.apply_to(service.home(), &options).and_then(|()| Autostart::of(service.home()))
    };
    Ok(Json(spawn_blocking(set).await.map_err(Problem::unexpected)??))
}
