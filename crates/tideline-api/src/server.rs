//! The routes, and the socket on loopback that serves them.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Extension, Router,
    body::to_bytes,
    extract::{DefaultBodyLimit, MatchedPath, Request},
    http::header,
    middleware::{from_fn_with_state, map_request, map_response},
    response::IntoResponse,
    routing::get,
};
use futures_util::FutureExt;
use tideline::random_bytes;
use tideline_store::Home;
use tokio::{net::TcpListener, sync::Notify, time::sleep};

use crate::{
    Access, DESCRIPTION, Kind, Problem, Service, assets,
    autostart::{self, RunningOptions},
    detour,
    entry::{self, Entry, EntryCodes},
    failure::{self, Failure},
    guard,
    lobby::{Lobby, Place},
    metrics::{self, Metrics},
    reentry, routes,
    routing::Routes,
    stamp::{Stamp, Stamper, require_stamp},
    unlocking::{self, Unlocking},
};

/// Room for a bundle of the largest dossier, many times over.
const BODY_BYTES: usize = 2 << 30;
/// How long the passphrase's screen goes on answering once the home is unlocked. Anyone can leave a
/// request to it unfinished.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

pub(crate) fn routes() -> Routes<Service> {
    Routes::new()
        .merge(routes::all())
        .routes(routes!(metrics::metrics))
        .routes(routes!(autostart::autostart, autostart::set_autostart))
        .routes(routes!(entry::offer_entry))
        .routes(routes!(reentry::pass))
}

/// What can be asked without the token.
pub(crate) fn open_routes() -> Routes<Service> {
    Routes::new()
        .routes(routes!(reentry::challenge, reentry::reenter))
        .routes(routes!(reentry::prove))
}

/// What only a stamped page can ask, or a program of this user's.
pub(crate) fn entry_routes() -> Routes<Service> {
    Routes::new().routes(routes!(entry::enter))
}

/// What can be asked while the home is sealed.
pub(crate) fn sealed_routes() -> Routes<Unlocking> {
    Routes::new().routes(routes!(unlocking::unlock))
}

async fn description_as_json() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], DESCRIPTION)
}

/// The API with no guard on it, for a caller in the same process.
pub fn router(service: Service) -> Router {
    let metrics = Metrics::default();
    Router::from(routes())
        .layer(DefaultBodyLimit::max(BODY_BYTES))
        .layer(map_response(failure::explain_rejection))
        .layer(from_fn_with_state(metrics.clone(), metrics::measure))
        .layer(Extension(metrics))
        .with_state(service)
}

/// A socket that is bound, and does not answer yet.
pub struct Server {
    /// That of the API, and the second, which is for commands and for the [`detour`].
    listeners: [std::net::TcpListener; 2],
    address: SocketAddr,
    /// It is new for each run, since an open editor sends it to whoever has the port next.
    token: String,
    stamper: Stamper,
    entry_codes: Arc<EntryCodes>,
    options: RunningOptions,
}

impl Server {
    /// Binds an address, which must be on loopback.
    pub async fn bind(address: SocketAddr) -> Result<Self, Problem> {
        if !address.ip().is_loopback() {
            let cause = format!("the API would be open to other machines at {address}");
            return Err(Kind::Invalid.because(cause, "give --api an address on 127.0.0.1 or [::1]"));
        }
        let listener = TcpListener::bind(address).await.map_err(|error| {
            let is_busy = error.kind() == io::ErrorKind::AddrInUse;
            let kind = if is_busy { Kind::Conflict } else { Kind::Failed };
            let cause = format!("the API cannot listen on {address}: {error}");
            kind.because(cause, "give --api another port; port 0 picks a free one")
        })?;
        let address = listener.local_addr().map_err(Problem::unexpected)?;
        let token = hex::encode(random_bytes()?);
        let second = TcpListener::bind((address.ip(), 0)).await.map_err(Problem::unexpected)?;
        let detour = second.local_addr().map_err(Problem::unexpected)?;
        let stamper = Stamper { stamp: Stamp::of(&token), detour, trusts_other_users: false };
        let [first, second] =
            [listener, second].map(|it| it.into_std().map_err(Problem::unexpected));
        Ok(Self {
            listeners: [first?, second?],
            address,
            token,
            stamper,
            entry_codes: Arc::default(),
            options: RunningOptions::default(),
        })
    }

    /// Lets in a browser with a code, though the system does not say that it is this user's own.
    pub fn trust_other_users(&mut self) {
        self.stamper.trusts_other_users = true;
    }

    /// Says which options of `tideline up` the peer is to have again, if it is told to start at login.
    pub fn note_options(&mut self, options: Vec<String>) {
        self.options = RunningOptions(options.into());
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What a client needs in order to use this server.
    pub fn access(&self) -> Access {
        let for_commands = Some(self.stamper.detour);
        Access {
            address: self.address,
            for_commands,
            token: self.token.clone(),
            version: Some(Access::VERSION.into()),
        }
    }

    /// Prepares to let a browser in to this server, which serves `home`.
    pub fn offer_entry(&self, home: &Home) -> Result<Entry, Problem> {
        self.entry_codes.offer(home, &self.access(), None)
    }

    /// Serves only the editor's screen that asks for the passphrase, until that has been given.
    pub async fn await_passphrase(&self, home: &Home) -> Result<(), Problem> {
        let (path, unlocked) = (home.path(), Arc::new(Notify::new()));
        let unlocking = Unlocking {
            home: Arc::new(home.clone().into()),
            unlocked: unlocked.clone(),
            token: self.token.clone(),
        };
        let api = Router::from(sealed_routes())
            .route_layer(from_fn_with_state(self.stamper.clone(), require_stamp))
            .layer(map_response(failure::explain_rejection))
            .fallback(async move || Failure::from(tideline_store::Error::Sealed(path)))
            .with_state(unlocking);
        let closing = Arc::new(Notify::new());
        let routes = assets::pages(self.stamper.clone()).merge(api);
        let serving = self.answer(routes, closing.clone().notified_owned());
        let last_answers = async {
            unlocked.notified().await;
            closing.notify_one();
            sleep(LAST_ANSWERS).await;
        };
        tokio::select! {
            outcome = serving => outcome,
            () = last_answers => Ok(()),
        }
    }

    /// Answers until the future is dropped.
    pub async fn serve(self, service: Service, access: Access) -> Result<(), Problem> {
        let access = Arc::new(access);
        let open = Router::from(entry_routes())
            .route_layer(from_fn_with_state(self.stamper.clone(), require_stamp))
            .merge(open_routes())
            .layer(map_response(failure::explain_rejection));
        let open = assets::pages(self.stamper.clone()).merge(open.with_state(service.clone()));
        let home = service.home().clone();
        let require_home = move |request: Request| {
            std::future::ready(home.require_in_place().map(|()| request).map_err(Failure::from))
        };
        let api = router(service)
            .layer(map_request(require_home))
            .layer(map_request(read_body))
            .layer(from_fn_with_state(access.clone(), guard::require_token))
            .route("/openapi.json", get(description_as_json));
        // In this order, it is the API that answers for an unknown path.
        let routes = as_one(open.merge(api))
            .layer(Extension(access))
            .layer(Extension(self.entry_codes.clone()))
            .layer(Extension(self.options.clone()));
        self.answer(routes, std::future::pending()).await
    }

    /// Guards the routes, and serves them at both sockets, which stay bound afterwards.
    async fn answer(
        &self,
        routes: Router,
        closing: impl Future<Output = ()> + Send + 'static,
    ) -> Result<(), Problem> {
        let guarded = routes
            .layer(from_fn_with_state(self.address, guard::refuse_foreigners))
            .layer(from_fn_with_state([self.address, self.stamper.detour], detour::send_back))
            .into_make_service_with_connect_info::<Place>();
        let [first, second] = self
            .listeners
            .each_ref()
            .map(|it| it.try_clone().and_then(TcpListener::from_std).map_err(Problem::unexpected));
        let closing = closing.shared();
        let serve =
            |lobby| axum::serve(lobby, guarded.clone()).with_graceful_shutdown(closing.clone());
        let (editor, commands) = (Lobby::for_editor(first?), Lobby::for_commands(second?));
        tokio::try_join!(serve(editor), serve(commands)).map(drop).map_err(Problem::unexpected)
    }
}

/// The same routes behind a single one. A layer is copied for each route under it, which adds up at a start.
fn as_one(routes: Router) -> Router {
    Router::new().fallback_service(routes.with_state(()))
}

/// A connection is closed without warning if its answer is ready before its request's body has come,
/// and the client's next request then fails. So every body is read, even where a route needs none.
/// Exhibits do not fit in memory, and the routes that take them read them.
async fn read_body(request: Request) -> Result<Request, Failure> {
    if request
        .extensions()
        .get::<MatchedPath>()
        .is_some_and(|it| routes::STREAMED.contains(&it.as_str()))
    {
        return Ok(request);
    }
    let (head, body) = request.into_parts();
    let bytes = to_bytes(body, BODY_BYTES).await.map_err(|error| {
        let cause = format!("the request could not be read: {error}");
        Kind::Invalid.because(cause, "send the whole of it, and less than 2 GiB")
    })?;
    Ok(Request::from_parts(head, bytes.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_description_is_worked_out_once_however_often_it_is_asked_for() {
        let ask = async || {
            let body = description_as_json().await.into_response().into_body();
            to_bytes(body, usize::MAX).await.unwrap()
        };
        let (first, second) = (ask().await, ask().await);
        assert!(!first.is_empty() && first.as_ptr() == second.as_ptr());
    }
}
