//! What else may be going on when a laptop returns. Each adds to an ordinary difference.

use anyhow::Result;
use rand::Rng;
use serde::Serialize;
use tideline_core::{Key, Op, Role, graph::Cut};

use crate::{
    bench::{
        newsroom::{Filling, Newsroom},
        peers::{
            difference::{Difference, Divergence},
            laptops::{HERE, THERE},
        },
    },
    world::Bulk,
};

/// The other members who are online in a crowd, besides the colleague.
const CROWD: usize = 5;
const NEWCOMERS: usize = 3;
/// What the user typed while away, in a crowd.
const OWN_KEYSTROKES: usize = 50_000;
/// A week's work is this many times the ordinary difference, and the user's is a tenth of that.
const WEEK: usize = 2;
/// What someone types before they leave.
const PARTING_KEYSTROKES: usize = 20;

/// The circumstances of one return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Circumstance {
    /// Nothing else is going on
    Plain,
    /// Three newcomers are fetching first copies from the colleague
    Newcomers,
    /// The colleague has imported 20 MB, and is sending it to someone else
    Import,
    /// The laptop holds 20 MB from someone whom the colleague knows to be removed
    Junk,
    /// The colleague was invited while the laptop was away
    Stranger,
    /// The laptop was restored from a week-old backup, and its user has typed on since
    Backup,
    /// Two admins have removed each other, and each side has heard from one
    Duel,
    /// The laptop has 50,000 keystrokes of its own, and chooses among six connected members
    Crowd,
}

/// The people whom the circumstances need, besides the newsroom's.
pub struct Cast {
    admins: [Key; 2],
    /// Editors who have written nothing.
    extras: Vec<Key>,
}

/// One return, ready to be played. The world has each person's view.
pub struct Scene {
    pub circumstance: Circumstance,
    /// Whose laptops run: the one that returns, its colleague, and then any others.
    pub people: Vec<Key>,
    /// What the laptop and its colleague must exchange. They may hold more, which is not waited for.
    pub difference: Difference,
}

impl Cast {
    /// Adds the cast to a newsroom, after so many people have come, typed a little and been removed.
    pub fn enlist(newsroom: &mut Newsroom, departed: usize) -> Result<Self> {
        let founder = newsroom.founder();
        let invite = |newsroom: &mut Newsroom, name: &str, role| -> Result<Key> {
            let key = newsroom.recruit(name);
            newsroom.world.grant(founder, key, role)?;
            newsroom.world.pool(&[founder, key]);
            Ok(key)
        };
        for nth in 0..departed {
            let key = invite(newsroom, &format!("departed {nth}"), Role::Editor)?;
            let text = "x".repeat(PARTING_KEYSTROKES);
            let anchor = tideline_core::Anchor::after(newsroom.world.root());
            newsroom.world.sign(key, None, |author| author.insert(anchor, &text))?;
            newsroom.world.pool(&[founder, key]);
            newsroom.world.revoke(founder, key)?;
        }
        let admins =
            [invite(newsroom, "admin 0", Role::Admin)?, invite(newsroom, "admin 1", Role::Admin)?];
        let extras = (0..CROWD).map(|nth| invite(newsroom, &format!("extra {nth}"), Role::Editor));
        let cast = Self { admins, extras: extras.collect::<Result<_>>()? };
        newsroom.share();
        Ok(cast)
    }

    /// Writes a difference, and whatever the circumstances add to it.
    pub fn stage(
        &self,
        circumstance: Circumstance,
        newsroom: &mut Newsroom,
        divergence: &Divergence,
        random: &mut impl Rng,
    ) -> Result<Scene> {
        let mut people = Vec::from(newsroom.laptops);
        let (start, typing) = (newsroom.world.graph().whole(), newsroom.typing);
        newsroom.world.deliver(&start, &[&self.admins[..], &self.extras].concat());
        if circumstance == Circumstance::Backup {
            let week = WEEK * divergence.different;
            newsroom.write(&[people[HERE]], Bulk { ops: week / 10, ..typing })?;
            newsroom.share();
            newsroom.write(&newsroom.authors.clone(), Bulk { ops: week, ..typing })?;
        }
        let mut difference = divergence.write(newsroom, random)?;
        let Difference { common, views } = &mut difference;
        // What each side holds that the other need not wait for.
        let mut besides = [Cut::default(), Cut::default()];
        let (world, [admin, rival]) = (&mut newsroom.world, self.admins);
        match circumstance {
            Circumstance::Plain => {}
            Circumstance::Newcomers => {
                people.extend(&self.extras[..NEWCOMERS]);
                people[2..].iter().for_each(|&key| world.set_view(key, Cut::default()));
            }
            Circumstance::Import => {
                newsroom.write_heavily(people[THERE], Filling::Pastes)?;
                besides[THERE] = newsroom.world.view(people[THERE]).clone();
                people.push(self.extras[0]);
            }
            Circumstance::Junk => {
                let litterer = self.extras[0];
                let removal = world.revoke(admin, litterer)?;
                views[THERE].insert(world.graph(), removal);
                newsroom.write_heavily(litterer, Filling::Pastes)?;
                besides[HERE] = newsroom.world.view(litterer).clone();
            }
            Circumstance::Stranger => {
                people[THERE] = newsroom.recruit("stranger");
                let grant = newsroom.world.grant(admin, people[THERE], Role::Editor)?;
                views[THERE].insert(newsroom.world.graph(), grant);
            }
            Circumstance::Backup => {
                let lost = std::mem::take(&mut views[HERE]);
                views[THERE].merge(&lost);
                world.set_view(people[HERE], start.clone());
                newsroom
                    .write(&[people[HERE]], Bulk { ops: divergence.different / 20, ..typing })?;
                (*common, views[HERE]) = (start, newsroom.world.view(people[HERE]).clone());
            }
            Circumstance::Duel => {
                let removals: [Op; 2] = [world.revoke(admin, rival)?, world.revoke(rival, admin)?];
                views.iter_mut().zip(removals).for_each(|(it, op)| it.insert(world.graph(), op));
            }
            Circumstance::Crowd => {
                let theirs = std::mem::take(&mut views[HERE]);
                views[THERE].merge(&theirs);
                newsroom.write(&[people[HERE]], Bulk { ops: OWN_KEYSTROKES, ..typing })?;
                views[HERE] = newsroom.world.view(people[HERE]).clone();
                newsroom.world.deliver(&views[THERE], &self.extras);
                people.extend(&self.extras);
            }
        }
        for (side, mut view) in besides.into_iter().enumerate() {
            view.merge(&views[side]);
            newsroom.world.set_view(people[side], view);
        }
        Ok(Scene { circumstance, people, difference })
    }
}
