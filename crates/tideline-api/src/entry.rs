//! Letting a browser in without showing the token to anyone else on this machine.
//!
//! Every user can read every process's arguments, so no address that a browser is started with may
//! hold a secret, not even one that works only once: the other user might get there first. The
//! browser is given the path of a page in the home instead, which only its owner can read. That page
//! leads on to the editor with an entry code, and the editor trades the code for the token. All
//! that the browser's history keeps is a code that is spent.

use std::{
    io::Write,
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use axum::{Extension, Json, extract::State};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tideline::random_bytes;
use tideline_core::OpId;
use tideline_platform::private;
use tideline_store::Home;
use utoipa::ToSchema;

use crate::{Access, Answer, Kind, Problem, Service, reentry::Pass};

const PAGE_FILE: &str = "editor.html";
/// Short enough to copy by hand, and far too long to guess within its lifetime.
const CODE_BYTES: usize = 10;
const CODE_LIFETIME: Duration = Duration::from_secs(600);

/// The codes that are not yet spent, each with the time at which it was issued.
#[derive(Default)]
pub(crate) struct EntryCodes(Mutex<Vec<(String, Instant)>>);

/// Where a browser is to begin.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Destination {
    /// A dossier to open, in place of the list of them.
    pub dossier: Option<String>,
}

/// Two ways to let a browser in. Each works once, within ten minutes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Entry {
    /// The editor's address, which is no secret.
    pub editor: String,
    /// A file for the browser to open, which only this user can read. A full disk may prevent it.
    #[schema(value_type = Option<String>)]
    pub page: Option<PathBuf>,
    /// What to type into the editor if it asks. Never put it in an address.
    pub code: String,
}

/// An entry code, as it was typed.
#[derive(Deserialize, ToSchema)]
pub(crate) struct EntryCode {
    code: String,
}

/// Prepares to let a browser in.
#[utoipa::path(post, path = "/api/entry",
    request_body = Destination, responses((status = OK, body = Entry)))]
pub(crate) async fn offer_entry(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    codes: Option<Extension<Arc<EntryCodes>>>,
    Json(Destination { dossier }): Json<Destination>,
) -> Answer<Entry> {
    let (Extension(access), Extension(codes)) = access.zip(codes).ok_or_else(not_running)?;
    let dossier = match dossier {
        Some(dossier) => Some(service.find(&dossier).await?),
        None => None,
    };
    Ok(Json(codes.offer(service.home(), &access, dossier)?))
}

/// Trades an entry code for the token.
#[utoipa::path(post, path = "/api/enter", security(()),
    request_body = EntryCode, responses((status = OK, body = Pass)))]
pub(crate) async fn enter(
    State(service): State<Service>,
    access: Option<Extension<Arc<Access>>>,
    codes: Option<Extension<Arc<EntryCodes>>>,
    Json(EntryCode { code }): Json<EntryCode>,
) -> Answer<Pass> {
    let (Extension(access), Extension(codes)) = access.zip(codes).ok_or_else(not_running)?;
    if !codes.spend(&code) {
        let cause = "that code is wrong, already used, or more than ten minutes old";
        return Err(Kind::Unauthenticated.because(cause, "`tideline open` makes another").into());
    }
    Ok(Json(Pass::new(service.home(), &access.token)?))
}

impl EntryCodes {
    /// Prepares to let a browser in to the API that listens at `access`.
    pub fn offer(
        &self,
        home: &Home,
        access: &Access,
        dossier: Option<OpId>,
    ) -> Result<Entry, Problem> {
        let editor = format!("http://{}/", access.address);
        let route = dossier.map(|id| format!("/{id}/write")).unwrap_or_default();
        let onward = format!("{editor}#code={}{route}", self.issue()?);
        let html = format!(
            "<!doctype html><html lang=en><title>Tideline</title>\
            <meta http-equiv=refresh content=\"0;url={onward}\"><p>Opening Tideline.\n"
        );
        let path = home.folder().join(PAGE_FILE);
        let file = path.open_with(private::file().truncate(true));
        let page =
            file.and_then(|mut it| it.write_all(html.as_bytes())).ok().map(|()| path.shown());
        Ok(Entry { editor, page, code: self.issue()? })
    }

    fn issue(&self) -> Result<String, Problem> {
        let code = hex::encode(&random_bytes()?[..CODE_BYTES]);
        let mut codes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        codes.retain(|(_, issued)| issued.elapsed() < CODE_LIFETIME);
        codes.push((code.clone(), Instant::now()));
        Ok(code)
    }

    /// Says whether the code was good. It never is again.
    fn spend(&self, typed: &str) -> bool {
        let mut codes = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let index = codes
            .iter()
            .position(|(code, _)| code.as_bytes().ct_eq(typed.trim().as_bytes()).into());
        index.is_some_and(|index| codes.swap_remove(index).1.elapsed() < CODE_LIFETIME)
    }
}

pub(crate) fn not_running() -> Problem {
    Kind::Conflict.because("no peer is running on this home", "start one with `tideline up`")
}
