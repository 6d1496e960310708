//! The muster: an office's record of which stewards have answered for each strike.
//!
//! A roll that lacks the leaver may only be old, and a dossier may have no roll yet. So no report is done until
//! each steward has said, having read the strike, that the office has the present roll of all her dossiers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::Key;
use utoipa::ToSchema;

use super::strikes::Cursor;
use crate::{Service, kept::Text};

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Muster {
    /// The latest round. One begins when a steward answers for keys that nobody has answered for.
    round: u64,
    /// The round in which each struck key was first answered for.
    struck: BTreeMap<Text<Key>, u64>,
    /// The round in which each steward last answered.
    stewards: BTreeMap<Text<Key>, u64>,
    /// Those who have said that they are its stewards no longer.
    resigned: BTreeSet<Text<Key>>,
}

/// Someone whose peer has called an office as a steward.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Steward {
    /// Her name on the office's list of staff.
    pub name: String,
    /// Her key.
    pub key: String,
}

/// Who has answered for some keys, and who has yet to.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Attendance {
    pub heard: BTreeSet<Steward>,
    pub awaited: BTreeSet<Steward>,
}

impl Attendance {
    /// Each of a steward's offices is sent all her rolls, so her answer at one is enough.
    pub fn merge(&mut self, mut other: Self) {
        self.heard.append(&mut other.heard);
        self.awaited.append(&mut other.awaited);
        let heard = BTreeSet::from_iter(self.heard.iter().map(|it| &it.key));
        self.awaited.retain(|it| !heard.contains(&it.key));
    }
}

impl Muster {
    fn note_answer(&mut self, steward: Key, struck: &BTreeSet<Key>) {
        self.struck.retain(|key, _| struck.contains(&key.0));
        self.round += u64::from(self.struck.len() < struck.len());
        for &key in struck {
            self.struck.entry(Text(key)).or_insert(self.round);
        }
        self.stewards.insert(Text(steward), self.round);
    }

    fn has_answered(&self, steward: Key, keys: &[Key]) -> bool {
        let last = self.stewards.get(&Text(steward));
        keys.iter().all(|&key| self.struck.get(&Text(key)).is_some_and(|it| Some(it) <= last))
    }
}

impl Service {
    /// Has reports await one of the staff from now on.
    pub(super) async fn enlist(&self, steward: Key) -> Option<()> {
        let (muster, key) = (self.affairs.muster.get(), Text(steward));
        if muster.stewards.contains_key(&key) {
            return Some(());
        }
        let enlist = move |muster: &mut Muster| {
            muster.resigned.remove(&key);
            muster.stewards.entry(key).or_default();
        };
        self.affairs.muster.revise(enlist).await.ok()
    }

    /// Has them await her no longer. Her rolls stay, so that they miss no dossier.
    pub(super) async fn take_resignation(&self, steward: Key) -> Option<()> {
        self.affairs.office.get().employs(steward).then_some(())?;
        let resign = move |muster: &mut Muster| {
            muster.stewards.remove(&Text(steward));
            muster.resigned.insert(Text(steward));
        };
        self.affairs.muster.revise(resign).await.ok()
    }

    /// Notes that all of a steward's rolls are later than the strikes that she had `read`. If there are more
    /// by now, she is about to read those, and to answer again.
    pub(super) async fn take_answer(&self, steward: Key, read: Cursor) -> Option<()> {
        self.affairs.office.get().employs(steward).then_some(())?;
        let strikes = self.affairs.strikes.get();
        let valid = strikes.valid(&self.clerks());
        if read != Cursor::after(&valid) {
            return Some(());
        }
        let struck = BTreeSet::from_iter(valid.iter().map(|it| it.key()));
        self.affairs.muster.revise(move |it| it.note_answer(steward, &struck)).await.ok()
    }

    /// Which of this office's stewards have answered for `keys`. Whoever is among the `struck`, or is off
    /// the list of staff, is not believed and so is not awaited.
    pub(super) fn attendance(
        &self,
        keys: &[Key],
        struck: &BTreeSet<Key>,
        has_rolls: impl Fn(Key) -> bool,
    ) -> Attendance {
        let (office, muster) = (self.affairs.office.get(), self.affairs.muster.get());
        let mut attendance = Attendance::default();
        for (key, name) in office.staff.iter().filter(|it| !struck.contains(&it.0.0)) {
            let steward = || Steward { name: name.clone(), key: key.0.to_string() };
            if muster.has_answered(key.0, keys) {
                attendance.heard.insert(steward());
            } else if muster.stewards.contains_key(key)
                || has_rolls(key.0) && !muster.resigned.contains(key)
            {
                attendance.awaited.insert(steward());
            }
        }
        attendance
    }
}
