//! A revocation travels with a signature for each operation in its `after`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use testbed::worked;
use tideline_core::{Dossier, Pack, Role};
use tideline_lab::{
    bench::{Newsroom, milliseconds},
    report,
    world::Bulk,
};

use crate::each::frame_bytes;

/// Prints what a revocation and a grant cost a peer that holds all the rest, after ordinary typing and
/// after everyone has written without seeing the others.
pub fn price(newsroom: &Newsroom, caught_up: &Dossier) -> Result<()> {
    let apart = newsroom.authors.len() * 200;
    for (after, ops) in [("ordinary typing", 0), ("everyone typed apart", apart)] {
        let (mut room, mut replica) = (newsroom.clone(), caught_up.clone());
        let shared = room.world.graph().whole();
        let bulk = Bulk { ops, merge_every: 0, author_skew: 0.0, ..room.typing };
        room.write(&room.authors.clone(), bulk)?;
        room.share();
        let typed = room.world.graph().whole();
        for pack in room.world.packs(&shared, &typed)? {
            replica.receive(&pack)?;
        }
        let founder = room.founder();
        let removed = room.authors[5];
        let invited = room.recruit("new");
        for deed in ["grant", "revocation"] {
            let (mut world, mut replica) = (room.world.clone(), replica.clone());
            match deed {
                "grant" => world.grant(founder, invited, Role::Editor)?,
                _ => world.revoke(founder, removed)?,
            };
            let block = world.blocks(&typed, &world.graph().whole())?.pop().context("no pack")?;
            let pack = Pack::decode(&block.pack)?;
            let mut verifying = Duration::ZERO;
            let pack = worked(&mut verifying, || pack.verify())?;
            ensure!(replica.stage(&pack)?.commit().permissions, "the {deed} was not taken");
            report! {
                "what": deed,
                "after": after,
                "signatures": pack.signatures(),
                "wire_bytes": frame_bytes(block),
                "verifying_ms": milliseconds(verifying),
            }?;
        }
    }
    Ok(())
}
