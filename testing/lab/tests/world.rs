//! A made-up world holds what real peers would.

use anyhow::Result;
use tideline_core::{Dossier, Founding, Key, Op, Pack, Role, graph::Cut, limits};
use tideline_lab::world::{self, Bulk, Prose, Spot, World};

const SPOTS: [Spot; 4] = [Spot::Zipf, Spot::Uniform, Spot::Front, Spot::Follow];

/// A founder and five editors, who all hold everything.
fn newsroom() -> Result<(World, Vec<Key>)> {
    let secrets = Vec::from_iter((0..6).map(|number| world::secret(1, &format!("p{number}"))));
    let mut world = World::create(Founding::sole(world::key(secrets[0]), [1; 32]), secrets[0])?;
    let people = Vec::from_iter(secrets.into_iter().map(|secret| world.enrol(secret)));
    for &editor in &people[1..] {
        world.grant(people[0], editor, Role::Editor)?;
    }
    world.pool(&people);
    Ok((world, people))
}

fn assert_a_real_peer_agrees(world: &mut World, who: Key) -> Result<()> {
    let view = world.view(who).clone();
    let mut verifying = Dossier::new(world.dossier().id());
    let mut loading = Dossier::new(world.dossier().id());
    for block in world.blocks(&Cut::default(), &view)? {
        verifying.receive(&block.pack)?;
        loading.stage_stored(&block.pack)?.commit();
    }
    assert!(verifying.graph().ids().eq(loading.graph().ids()));
    assert_eq!(verifying.graph().ids().len(), view.count(world.graph()));
    assert_eq!(verifying.now().digest(), world.seen(&view).digest());
    Ok(())
}

#[test]
fn every_view_can_be_proven_to_a_real_peer_however_it_was_typed() -> Result<()> {
    for (spot, (run, merge_every)) in
        SPOTS.into_iter().flat_map(|spot| [(1, 1), (1, 0), (7, 50), (900, 70)].map(|it| (spot, it)))
    {
        let (mut world, people) = newsroom()?;
        let bulk = Bulk { ops: 2003, spot, run, merge_every, deletes: 0.3, ..Bulk::default() };
        let before = world.graph().end().0;
        world.bulk(&people, &bulk)?;
        world.bulk(&people[..3], &Bulk { seed: 1, paste_share: 0.01, paste_chars: 90, ..bulk })?;
        world.revoke(people[0], people[4])?;
        world.bulk(&people[3..], &Bulk { seed: 2, ..bulk })?;
        let added = world.graph().pieces(Op(before)..world.graph().end());
        let asked_for = added.filter(|piece| !piece.is_note()).map(|piece| piece.count());
        assert_eq!(asked_for.sum::<u32>(), 3 * 2003 + 1);
        for &who in &people {
            assert_a_real_peer_agrees(&mut world, who)?;
        }
    }
    Ok(())
}

#[test]
fn a_long_history_is_stored_in_several_full_blocks() -> Result<()> {
    let (mut world, people) = newsroom()?;
    world.bulk(&people, &Bulk { ops: 200_000, ..Bulk::default() })?;
    let blocks = world.blocks(&Cut::default(), &world.graph().whole())?;
    // The first holds the founding, which was signed before the bulk began.
    assert!(blocks.len() >= 4);
    for block in &blocks[1..blocks.len() - 1] {
        assert!(Pack::decode(&block.pack)?.work() > limits::PACK_WORK / 10 * 9);
    }
    assert_a_real_peer_agrees(&mut world, people[2])
}

#[test]
fn bulk_edits_link_what_honest_peers_do_and_nothing_unseen() -> Result<()> {
    let (mut world, people) = newsroom()?;
    let start = world.graph().end().0;
    world.bulk(&people, &Bulk { ops: 600, run: 2, merge_every: 20, ..Bulk::default() })?;
    let (mut pooled_at, mut keystrokes) = (Op(start), 0);
    for op in (start..world.graph().end().0).map(Op) {
        let graph = world.graph();
        let (author, piece, id) = (graph.author(op), graph.piece(op), graph.id(op));
        let mut known = graph.before(pooled_at);
        if !piece.is_note() {
            keystrokes += 1;
            pooled_at = if keystrokes % 20 == 0 { Op(op.0 + 1) } else { pooled_at };
        }
        if let Some(prev) = graph.prev(op) {
            known.insert(graph, prev);
        }
        assert!(known.covers(&graph.past(op)), "{op:?}");
        let edit = piece.edit().expect("bulk writes only edits");
        let signed = world.sign(author, Some(&known), |author| author.edit(&edit))?;
        assert_eq!(world.graph().id(signed), id);
    }
    Ok(())
}

#[test]
fn tokens_are_never_deleted_or_split() -> Result<()> {
    for (spot, merge_every) in SPOTS.into_iter().flat_map(|spot| [(spot, 0), (spot, 9)]) {
        let (mut world, people) = newsroom()?;
        let token = world.insert(people[1], None, "[a token]", |_| Ok(0))?;
        world.protect(token);
        world.pool(&people);
        let bulk = Bulk { ops: 3000, run: 4, deletes: 0.5, spot, merge_every, ..Bulk::default() };
        world.bulk(&people, &bulk)?;
        assert!(world.text(&world.graph().whole()).contains("[a token]"));
    }
    Ok(())
}

#[test]
fn following_continues_the_text_and_the_front_precedes_it() -> Result<()> {
    let typed = |spot, run| -> Result<String> {
        let (mut world, people) = newsroom()?;
        let bulk = Bulk { ops: 400, spot, run, deletes: 0.0, merge_every: 1, ..Bulk::default() };
        world.bulk(&people, &bulk)?;
        Ok(world.text(&world.graph().whole()))
    };
    let in_one_go = typed(Spot::Uniform, 400)?;
    assert_eq!(typed(Spot::Follow, 3)?, in_one_go);
    assert_eq!(typed(Spot::Front, 1)?, String::from_iter(in_one_go.chars().rev()));
    Ok(())
}

#[test]
fn prose_compresses_about_three_to_one_and_no_better() -> Result<()> {
    let text = Prose::new(1).take(1 << 20);
    let ratio = text.len() as f64 / zstd::encode_all(text.as_bytes(), 3)?.len() as f64;
    assert!((2.5..=3.0).contains(&ratio), "{ratio}");
    assert!(text.is_ascii() && !text.contains('<'));
    Ok(())
}
