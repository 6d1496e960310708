//! Works out `openapi.json` from the routes, and checks the stored file. `make types` rewrites that.

use utoipa::{
    Modify, OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use crate::{
    DESCRIPTION, Problem,
    server::{entry_routes, open_routes, routes, sealed_routes},
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tideline", description = "The local API of one peer."),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct Description;

/// What is true of every request: it needs the token, and fails with a [`Problem`].
struct Conventions;

impl Modify for Conventions {
    fn modify(&self, description: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("token", bearer);
        let problem = ResponseBuilder::new()
            .description("Why it failed, and what to try")
            .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))))
            .build();
        let items = description.paths.paths.values_mut();
        for operation in items.flat_map(|item| item.get.iter_mut().chain(&mut item.post)) {
            operation.responses.responses.insert("default".into(), problem.clone().into());
        }
    }
}

#[test]
fn the_stored_description_is_that_of_the_routes() -> Result<(), Box<dyn std::error::Error>> {
    let mut description = Description::openapi();
    description.merge(routes().merge(entry_routes()).merge(open_routes()).into_openapi());
    description.merge(sealed_routes().into_openapi());
    Conventions.modify(&mut description);
    let json = description.to_json()? + "\n";
    if std::env::var_os("REWRITE_OPENAPI").is_some() {
        return Ok(std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/openapi.json"), json)?);
    }
    assert!(json == DESCRIPTION, "openapi.json is out of date: run `make types`");
    Ok(())
}
