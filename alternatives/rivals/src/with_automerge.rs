//! Automerge: one change a turn, and its own sync protocol.

use anyhow::{Context, Result, ensure};
use automerge::{
    ActorId, Automerge as Document, ChangeHash, ObjId, ObjType, ROOT, ReadDoc,
    sync::{Message, State, SyncDoc},
    transaction::Transactable,
};
use testbed::worked;
use tideline_lab::world::DOCUMENT;

use crate::{
    rival::{KEYSTROKE, Rival, Wire, replay_sides},
    script::{Script, Turn},
};

const MOST_FLIGHTS: u32 = 100;
const HAVE_MET: &str = "sync, having met";
const BUNDLES: &str = "bundles, having met";

pub struct Automerge(Document);

impl Rival for Automerge {
    const NAME: &str = "automerge";
    const WAYS: &[&str] = &["sync, never met", HAVE_MET, BUNDLES];

    fn replay(script: &Script) -> Result<[Vec<u8>; 2]> {
        let mut document = Document::new();
        let mut transaction = document.transaction();
        transaction.put_object(ROOT, DOCUMENT, ObjType::Text)?;
        transaction.commit();
        replay_sides(script, document, play, |it| Ok(it.fork()), |it| Ok(it.save()))
    }

    fn load(saved: &[u8]) -> Result<Self> {
        Ok(Self(Document::load_unverified_heads(saved)?))
    }

    fn text(&self) -> Result<String> {
        Ok(self.0.text(text_in(&self.0)?)?)
    }

    fn type_at(&mut self, position: usize) -> Result<()> {
        let text = text_in(&self.0)?;
        let mut transaction = self.0.transaction();
        transaction.splice_text(&text, position, 0, KEYSTROKE)?;
        transaction.commit();
        Ok(())
    }

    fn catch_up(sides: &mut [Self; 2], way: &str, wire: &mut Wire) -> Result<()> {
        let mut state = State::new();
        if [HAVE_MET, BUNDLES].contains(&way) {
            state.shared_heads = worked(&mut wire.excused, || where_they_parted(sides))?;
        }
        if way == BUNDLES {
            return swap_bundles(sides, &state.shared_heads, wire);
        }
        let mut states = [state.clone(), state];
        while sides[0].0.get_heads() != sides[1].0.get_heads() {
            ensure!(wire.flights < MOST_FLIGHTS, "no agreement after {MOST_FLIGHTS} flights");
            let (from, to) = (wire.flights as usize % 2, 1 - wire.flights as usize % 2);
            if let Some(message) = sides[from].0.generate_sync_message(&mut states[from]) {
                let message = Message::decode(&wire.carry(message.encode()))?;
                sides[to].0.receive_sync_message(&mut states[to], message)?;
            }
            wire.flights += 1;
        }
        Ok(())
    }
}

/// The heads that two peers would remember, had they last synced just before the difference.
fn where_they_parted([here, there]: &[Automerge; 2]) -> Result<Vec<ChangeHash>> {
    let first_new =
        here.0.get_changes_added(&there.0).into_iter().min_by_key(|change| change.start_op());
    Ok(first_new.context("the sides do not differ")?.deps().into())
}

/// The least that Automerge can do: no protocol, only all since the last meeting, by columns.
fn swap_bundles(sides: &mut [Automerge; 2], since: &[ChangeHash], wire: &mut Wire) -> Result<()> {
    let bundle = |side: &Automerge| -> Result<_> {
        let hashes = side.0.get_changes_meta(since).into_iter().map(|change| change.hash);
        Ok(side.0.bundle(hashes)?.bytes().to_vec())
    };
    let bundles = [bundle(&sides[1])?, bundle(&sides[0])?];
    for (side, bundle) in sides.iter_mut().zip(bundles) {
        side.0.load_incremental(&wire.carry(bundle))?;
    }
    wire.flights = 2;
    Ok(())
}

fn text_in(document: &Document) -> Result<ObjId> {
    Ok(document.get(ROOT, DOCUMENT)?.context("the document has no text")?.1)
}

fn play(document: &mut Document, turn: &Turn) -> Result<()> {
    let text = text_in(document)?;
    let mut transaction =
        document.set_actor(ActorId::from(&turn.author.to_le_bytes()[..4])).transaction();
    for stroke in &turn.strokes {
        match &stroke.text {
            Some(typed) => transaction.splice_text(&text, stroke.at, 0, typed)?,
            None => transaction.splice_text(&text, stroke.at, stroke.places.len() as isize, "")?,
        }
    }
    transaction.commit();
    Ok(())
}
