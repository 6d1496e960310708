//! Routing a request to the handler whose `#[utoipa::path]` names its path and method.

#[cfg(not(test))]
use axum::{Router, routing::MethodRouter};
#[cfg(test)]
pub(crate) use utoipa_axum::router::OpenApiRouter as Routes;

/// Paths and their handlers. They are only listed until the end, since merging routers parses every path again.
#[cfg(not(test))]
pub(crate) struct Routes<S>(Vec<(String, MethodRouter<S>)>);

#[cfg(not(test))]
impl<S> Routes<S> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn routes(mut self, route: (String, MethodRouter<S>)) -> Self {
        self.0.push(route);
        self
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }
}

#[cfg(not(test))]
impl<S: Clone + Send + Sync + 'static> From<Routes<S>> for Router<S> {
    fn from(Routes(routes): Routes<S>) -> Self {
        routes.into_iter().fold(Self::new(), |router, (path, route)| router.route(&path, route))
    }
}

/// The routes of some handlers that share a path. Only tests also have their descriptions, since the
/// code that builds those would add a megabyte to the program.
macro_rules! routes {
    ($($handler:tt)+) => {{
        #[cfg(test)]
        let routes = utoipa_axum::routes!($($handler)+);
        #[cfg(not(test))]
        let routes = undescribed!($($handler)+);
        routes
    }};
}

#[cfg(not(test))]
macro_rules! undescribed {
    ($($module:ident :: $handler:ident),+) => {
        utoipa_axum::paste!({
            $(use $module::{[<__path_ $handler>], $handler};)+
            undescribed!($($handler),+)
        })
    };
    ($($handler:ident),+) => {{
        use utoipa::Path;
        use utoipa_axum::PathItemExt;
        let mut router = axum::routing::MethodRouter::new();
        $(
            for method in utoipa_axum::paste!([<__path_ $handler>]::methods()) {
                router = router.on(method.to_method_filter(), $handler);
            }
        )+
        let [path, ..] = [$(utoipa_axum::paste!([<__path_ $handler>]::path())),+];
        (path, router)
    }};
}
