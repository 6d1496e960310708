//! Routing a request to the handler whose `#[utoipa::path]` names its path and method.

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
        use utoipa::{Path, openapi::path};
        use utoipa_axum::PathItemExt;
        let (mut paths, mut router) = (path::Paths::new(), axum::routing::MethodRouter::new());
        $(
            let (path, methods) =
                utoipa_axum::paste!(([<__path_ $handler>]::path(), [<__path_ $handler>]::methods()));
            for method in &methods {
                router = router.on(method.to_method_filter(), $handler);
            }
            paths.add_path_operation(path, methods, path::Operation::new());
        )+
        (Vec::new(), paths, router)
    }};
}
