//! Who comes along to a new dossier, and with what role and name.

use std::{cmp::Reverse, collections::BTreeMap};

use serde_json::json;
use tideline_core::{
    Author, Deed, Dossier, Edit, Founding, Inheritance, Key, Ouster, Refusal, Role, Setting, View,
    limits,
};

use super::Move;
use crate::{Kind, Person, Problem, lookup, permissions::admission::one_vote_each};

/// The people of a new dossier.
pub(super) struct Company {
    /// The mover first, and then the other admins from senior to junior, the editors and the readers.
    pub members: Vec<Member>,
    pub left_out: Vec<Key>,
    pub trustees: Vec<Key>,
    pub quorum: u32,
    /// What the old dossier knows of those from which it came in turn.
    inheritance: Option<Inheritance>,
}

pub(super) struct Member {
    pub key: Key,
    role: Role,
    name: Option<String>,
}

impl Company {
    /// The members of a dossier, but for those whom the request leaves out or a notice removes.
    /// Someone whom a notice demotes comes with the lower role.
    pub fn of(view: &View, me: Key, request: &Move) -> Result<Self, Problem> {
        Self::with_lowered(view, me, request, &view.own_bars().promoted)
    }

    /// The same, where some come with no more than a `lowered` role.
    fn with_lowered(
        view: &View,
        me: Key,
        request: &Move,
        lowered: &BTreeMap<Key, Role>,
    ) -> Result<Self, Problem> {
        let (ledger, roster) = (view.ledger(), view.roster());
        let find = |typed: &[String]| {
            typed.iter().map(|it| lookup::person(view, it)).collect::<Result<Vec<_>, _>>()
        };
        let all_keys = |typed: &[String]| {
            typed
                .iter()
                .map(|it| lookup::keys(view, it))
                .collect::<Result<Vec<_>, _>>()
                .map(|it| it.concat())
        };
        let (access, unwanted) = (view.permissions().roster, all_keys(&request.without)?);
        let only = all_keys(&request.only)?;
        let is_wanted = |key| !unwanted.contains(&key) && (only.is_empty() || only.contains(&key));
        let (mut left_out, mut coming) = (Vec::new(), vec![(me, Role::Admin)]);
        for (key, role) in roster.members().filter(|&(key, _)| key != me) {
            let role = lowered.get(&key).map_or(role, |&lower| role.min(lower));
            match access.role(key).filter(|_| is_wanted(key)) {
                Some(noticed) => coming.push((key, role.min(noticed))),
                None => left_out.push(key),
            }
        }
        coming.sort_by_cached_key(|&(key, role)| {
            let seats = ledger.seats_of(key).iter();
            let held = seats.filter(|seat| seat.role == role && roster.is_open(ledger, seat));
            (key != me, Reverse(role), held.map(|seat| seat.rank).min())
        });

        let admins = coming.iter().filter(|(_, role)| *role == Role::Admin).map(|&(key, _)| key);
        let admins = Vec::from_iter(admins.take(limits::FOUNDERS));
        let chosen = find(&request.trustees)?;
        if let Some(&unfit) = chosen.iter().find(|key| !admins.contains(key)) {
            let cause = format!("{} cannot be a trustee there", Person::of(view, unfit));
            return Err(Kind::Invalid.because(cause, "choose among the admins who come along"));
        }
        let wanted = if chosen.is_empty() { roster.trustees() } else { &chosen };
        let mut trustees = Vec::from_iter(admins.into_iter().filter(|key| wanted.contains(key)));
        let has_twin =
            |&one: &Key| chosen.iter().any(|&it| it != one && view.are_one_person(one, it));
        if chosen.iter().any(has_twin) {
            return Err(one_vote_each());
        }
        if trustees.is_empty() {
            trustees.push(me);
        }
        let member =
            |(key, role)| Member { key, role, name: view.person_name(key).map(String::from) };
        Ok(Self {
            members: coming.into_iter().map(member).collect(),
            left_out,
            quorum: trustees.len() as u32 / 2 + 1,
            trustees,
            inheritance: None,
        })
    }

    /// Who must stay behind when the dossier is moved as it was `then`, before the mover's `ouster`:
    /// its authors, who could bar her, and unless they are asked for, her earlier removers and anyone
    /// who has been removed by `now`.
    pub fn left_by(
        ouster: &Ouster,
        then: &View,
        now: &View,
        request: &Move,
    ) -> Result<Vec<Key>, Problem> {
        let asked = request.only.iter().map(|it| lookup::person(then, it));
        let asked = asked.collect::<Result<Vec<_>, _>>()?;
        let is_gone = |key| {
            let is_out = now.permissions().roster.role(key).is_none();
            (is_out || ouster.earlier_authors.contains(&key)) && !asked.contains(&key)
        };
        let members = then.roster().members().map(|(key, _)| key);
        Ok(members.filter(|&key| ouster.authors.contains(&key) || is_gone(key)).collect())
    }

    /// These people, less those whom an earlier move left barred, and without the promotions that those
    /// have given. A remover whom this move leaves out bars nobody.
    pub fn without_the_barred(
        self,
        view: &View,
        inheritance: Option<Inheritance>,
        mut request: Move,
    ) -> Result<Self, Problem> {
        let Some(Inheritance { origin, missed, .. }) = &inheritance else { return Ok(self) };
        let (me, comes) = (self.members[0].key, |who| self.members.iter().any(|it| it.key == who));
        let heeded = missed.iter().filter(|it| !self.left_out.contains(&it.author));
        let missed = Vec::from_iter(heeded.cloned());
        let barred = view.bars(origin, &missed);
        if barred.contains(&me) {
            let hint = "another admin must waive it, or its author must stay behind";
            return Err(Kind::Forbidden.because("a removal of you missed the last move", hint));
        }
        let mut lowered = view.own_bars().promoted;
        lowered.extend(view.promoted_by(&origin.carried, &barred));
        request.without.extend(barred.into_iter().filter(|&it| comes(it)).map(|it| it.to_string()));
        Ok(Self { inheritance, ..Self::with_lowered(view, me, &request, &lowered)? })
    }

    /// A digest of all that gives anyone power in the new dossier.
    pub fn outline(&self) -> String {
        let members = self.members.iter().map(|it| format!("{} {}", it.key, it.role));
        let trustees = self.trustees.iter().map(Key::to_string);
        let outline = json!([Vec::from_iter(members), Vec::from_iter(trustees)]);
        blake3::hash(outline.to_string().as_bytes()).to_string()
    }

    /// The admins are the founders, so that they keep their order of seniority after the mover.
    pub fn founding(&self, salt: [u8; 32]) -> Founding {
        let (trustees, quorum) = (self.trustees.clone(), self.quorum);
        Founding { salt, admins: self.founders().collect(), trustees, quorum }
    }

    fn founders(&self) -> impl Iterator<Item = Key> {
        let admins = self.members.iter().filter(|it| it.role == Role::Admin);
        admins.map(|it| it.key).take(limits::FOUNDERS)
    }

    /// Gives those who are not founders their roles, says that they all came from the dossier `old`,
    /// records its permission operations, and gives everyone their names.
    pub fn admit(&self, author: &mut Author, old: &Dossier) -> Result<(), Refusal> {
        for Member { key, role, .. } in self.members.iter().skip(self.founders().count()) {
            author.deed(&Deed::Grant(*key, *role))?;
        }
        author.edit(&Edit::Set { setting: Setting::MovedFrom(old.id()), replaces: None })?;
        let carried = self.members.iter().map(|it| (it.key, it.role)).collect();
        for record in Inheritance::bequest(old, self.inheritance.as_ref(), &carried) {
            author.edit(&record)?;
        }
        for Member { key, name, .. } in &self.members {
            if let Some(name) = name {
                let setting = Setting::PersonName(*key, name.clone());
                author.edit(&Edit::Set { setting, replaces: None })?;
            }
        }
        let (view, mut cards) = (old.now(), Vec::new());
        for card in self.members.iter().filter_map(|it| view.card_of(it.key)) {
            if !cards.contains(&card) {
                cards.push(card);
                author
                    .edit(&Edit::Set { setting: Setting::KeyCard(card.clone()), replaces: None })?;
            }
        }
        Ok(())
    }
}
