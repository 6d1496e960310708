//! What an attacker shows at the door.

use tideline_core::{Action, Dossier, Founding, OpId, Permission, Role, Signer};
use tideline_sync::{Hello, Notice};

/// The hellos to try in turn. Whoever has a seat shows a true chain of grants. A stranger shows
/// nothing, a chain of their own making, another's chain, or that chain with a forged last link.
pub(super) fn hellos(signer: &Signer, id: OpId, dossier: &Dossier) -> Vec<Hello> {
    let hello = |credentials| Hello { dossier: id, digest: None, dormant: false, credentials };
    let own = tideline_sync::credentials(dossier, signer.key());
    if dossier.id() == id && !own.is_empty() {
        return vec![hello(own)];
    }
    let signed = |permission: Permission, dossier| Notice {
        proof: signer.prove(permission.id(dossier), 0),
        permission,
    };
    let made_up = Founding::sole(signer.key(), id.0).create().map(|create| signed(create, id));
    let member = dossier.roster().members().map(|(who, _)| who).last();
    let borrowed = member.map(|who| tideline_sync::credentials(dossier, who)).unwrap_or_default();
    let grant = |author| Permission {
        author,
        prev: None,
        basis: vec![id],
        after: None,
        salt: None,
        action: Action::Grant { who: signer.key(), role: Role::Admin, waives: Vec::new() },
    };
    let founder = borrowed.first().map_or(signer.key(), |create| create.permission.author);
    let extended = |author| {
        let chain = borrowed.iter().cloned();
        Vec::from_iter(chain.chain([signed(grant(author), id)]))
    };
    [
        Vec::new(),
        Vec::from_iter(made_up),
        extended(founder),
        extended(signer.key()),
        borrowed.clone(),
    ]
    .map(hello)
    .into()
}
