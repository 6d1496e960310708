//! The short cuts that a large dossier takes give the answers of the long way.

use anyhow::Result;
use tideline_core::{
    Dossier, Founding, Key, Op, Pack, Restore, Role, Survey, VerifiedPack, graph::Cut,
};
use tideline_lab::world::{self, Bulk, Spot, World};

/// A world in which eight people have taken turns, with the packs of each turn. One is removed in mid-edit.
fn turns(seed: u64) -> Result<(World, Vec<Vec<Vec<u8>>>)> {
    let secrets = Vec::from_iter((0..8).map(|number| world::secret(seed, &format!("p{number}"))));
    let mut world = World::create(Founding::sole(world::key(secrets[0]), [1; 32]), secrets[0])?;
    let mut people: Vec<Key> = secrets.into_iter().map(|secret| world.enrol(secret)).collect();
    for &editor in &people[1..] {
        world.grant(people[0], editor, Role::Editor)?;
    }
    let (mut sent, mut turns, mut stale) = (Cut::default(), Vec::new(), Cut::default());
    for (turn, ops) in [40_000, 600, 3000, 600, 0, 600].into_iter().enumerate() {
        world.pool(&people);
        if turn == 3 {
            stale = world.graph().whole();
        } else if ops == 0 {
            let (admin, removed) = (people[0], people.remove(1));
            world.act(admin, Some(&stale), |view| view.plan_removal(admin, removed, None))?;
        }
        let seed = seed << 8 | turn as u64;
        world.bulk(
            &people,
            &Bulk { ops, seed, spot: Spot::Uniform, merge_every: 400, ..Bulk::default() },
        )?;
        let whole = world.graph().whole();
        turns.push(world.packs(&std::mem::replace(&mut sent, whole.clone()), &whole)?);
    }
    assert!(world.dossier().now().excluded_count() > 0);
    Ok((world, turns))
}

fn verified(pack: &[u8]) -> Result<VerifiedPack> {
    Ok(Pack::decode(pack)?.verify()?)
}

fn restarted(dossier: &Dossier, blocks: &[Vec<u8>]) -> Result<Dossier> {
    let mut restore = Restore::begin(dossier.id(), dossier.snapshot())?;
    blocks.iter().try_for_each(|block| restore.feed(block).map(drop))?;
    Ok(restore.finish()?)
}

#[test]
fn a_dossier_that_leaves_its_tables_and_its_survey_in_snapshots_reads_as_one_that_never_has()
-> Result<()> {
    let (world, turns) = turns(1)?;
    let (root, mut plain) = (world.root(), Dossier::new(world.dossier().id()));
    let (mut shelved, mut blocks) = (Dossier::new(plain.id()), Vec::new());
    for (turn, packs) in turns.iter().enumerate() {
        let (version, text) = (plain.graph().whole(), (turn > 0).then(|| plain.now().text(root)));
        for pack in packs {
            plain.receive(pack)?;
            let batch = shelved.stage(&verified(pack)?)?;
            blocks.extend(batch.blocks().map(|it| it.1.pack));
            batch.commit();
        }
        let mut survey = shelved.kept_survey().on_threads(3);
        assert_eq!(survey.try_update(&shelved), turn > 0, "turn {turn}");
        survey.update(&shelved);
        assert!(survey.places().eq(Survey::of(&plain).places()), "turn {turn}");
        shelved.keep_survey(&survey);
        assert_eq!((turn > 0).then(|| shelved.at(version).text(root)), text);

        if turn % 2 == 0 {
            shelved = restarted(&shelved, &blocks)?;
        } else {
            let shelving = shelved.shelved_in(shelved.snapshot()).expect("it is sound");
            shelved.reshelve(shelving);
        }
        assert_eq!(shelved.now().digest(), plain.now().digest(), "turn {turn}");
        for op in (0..plain.graph().end().0).step_by(997).map(Op) {
            assert_eq!(shelved.graph().find(plain.graph().id(op)), Some(op));
        }
    }
    let mut places = Vec::from_iter(shelved.kept_survey().places());
    places.sort_by_key(|&it| plain.position_of(it));
    let described = Vec::from_iter(plain.collisions_at(places.iter().copied()));
    assert!(described.len() > 20);
    assert_eq!(Vec::from_iter(shelved.collisions_on_threads_at(3, places)), described);
    Ok(())
}

#[test]
fn a_snapshot_is_not_taken_up_by_a_dossier_that_has_moved_on() -> Result<()> {
    let (world, turns) = turns(2)?;
    let mut dossier = Dossier::new(world.dossier().id());
    for pack in turns.concat() {
        let shelving = dossier.shelved_in(dossier.snapshot());
        dossier.receive(&pack)?;
        shelving.map(|it| dossier.reshelve(it));
    }
    assert_eq!(dossier.now().digest(), world.dossier().now().digest());
    Ok(())
}
