//! What each colleague holds, or can collect from one mailbox, as far as this laptop has read.
//!
//! Only labels change it, this laptop's own among them, and every member reads the same labels. So
//! each sees what the others have left, and posts only the rest. These rules keep it true:
//!
//! 1. What people say that they hold themselves stands until their next report replaces it.
//! 2. What a label says that others can collect counts only while its [grounds](Grounds) stand: the
//!    hub has lost no parcel that it builds on, and its poster had read the recipient's last report.
//! 3. It counts only if the recipient knows its poster, since nobody collects from a stranger.
//! 4. It counts only while its poster is a member.
//! 5. It does not count for [the user's new work](crate::own_work), unless it is hers.
//!
//! When a rule fails, coverage goes back to the recipient's own word, or for the fourth, to what it was before that
//! poster's first label. The difference then looks as if it had never been left, and is posted like any other: that is
//! the only repair.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::{Branch, Cut, Graph, Name},
};

use crate::{
    differences::{CutReader, CutWriter},
    gap::Assurance,
    label::{Grounds, Report, encode_keys},
    limits,
    shared_cut::{Merger, SharedCut},
    wire::Serial,
};

const WHAT: &str = "a mailbox's record";

/// Some of a dossier, which someone has or has been left.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holding {
    pub operations: SharedCut,
    /// Whether that is a complete copy, or comes with a parcel which says so.
    pub has_copy: bool,
    /// The digest of the latest permission operations that came ahead of their content.
    pub told: [u8; 32],
    pub question: Question,
}

/// How far someone's report of a [gap](crate::gap) still awaits an answer, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Question {
    /// They have no gap, or someone who has none has answered.
    #[default]
    Settled,
    /// The user has answered, and had a gap too.
    HalfAnswered,
    Open,
}

impl Question {
    /// What an answer of the user's leaves of it.
    pub fn after_answer(assurance: Assurance) -> Self {
        if assurance == Assurance::Gapless { Self::Settled } else { Self::HalfAnswered }
    }
}

/// What one parcel adds to a [`Holding`].
pub(crate) struct Addition {
    pub operations: Merger,
    pub has_copy: bool,
    pub told: Option<[u8; 32]>,
    /// The most that it leaves of their question.
    pub question: Question,
}

impl Holding {
    pub fn add(&mut self, addition: &mut Addition) {
        addition.operations.add_to(&mut self.operations);
        self.has_copy |= addition.has_copy;
        self.told = addition.told.unwrap_or(self.told);
        self.question = self.question.min(addition.question);
    }
}

/// What is known of one recipient.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recipient {
    /// What they hold by their own word.
    pub reported: Holding,
    /// That, and what they will collect at their next visit.
    pub reachable: Holding,
    /// That, and what has been left for them by posters whom they may not know yet.
    pub addressed: Holding,
    /// The serial of their latest report, or 0.
    pub reported_at: Serial,
    /// Whether they have sealed a parcel for the user, and so know the user.
    pub has_addressed_user: bool,
    /// Whether they have ever held or been left a whole copy, whatever they have reported since.
    pub has_had_copy: bool,
    /// Whether they are finally removed, and have been left all that they are owed.
    pub is_finished: bool,
    /// The posters whose labels do not count for them.
    pub doubts: Vec<Key>,
    /// The colleague on whose label it rests that they can collect some of the user's own work.
    pub stand_in: Option<Key>,
    /// The tips of `reachable` that were not loaded when the record was read. It is not saved.
    pub unplaced: Vec<Name>,
}

impl Recipient {
    /// Whether they have posted here, since the hub last lost its disk.
    pub fn is_seen(&self) -> bool {
        self.reported.has_copy || self.reported_at > 0
    }

    /// Goes back to their own word.
    pub fn withdraw(&mut self) {
        (self.reachable, self.addressed) = (self.reported.clone(), self.reported.clone());
        self.stand_in = None;
    }

    /// The same, but for what they can collect within `floor`.
    fn withdraw_above(&mut self, floor: &Cut) {
        let (mut sound, stand_in) = (std::mem::take(&mut self.reachable.operations), self.stand_in);
        sound.intersect(floor);
        self.withdraw();
        self.reachable.operations.merge(&sound);
        self.addressed.operations.merge(&sound);
        self.stand_in = stand_in.filter(|_| !self.reported.operations.covers(&sound));
    }
}

/// What rests on one colleague's labels.
#[derive(Clone, Debug)]
struct Reliance {
    /// The latest of those parcels.
    serial: Serial,
    /// What everyone for whom they have counted could collect without them.
    floor: Cut,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Coverage {
    pub recipients: BTreeMap<Key, Recipient>,
    /// The hub may have lost any parcel up to this one.
    pub lost_through: Serial,
    /// The earliest parcel on which anything beyond the recipients' own word rests.
    pub rests_on: Option<Serial>,
    /// The colleagues whose labels have counted for others.
    relied_on: BTreeMap<Key, Reliance>,
    /// What the user's own latest parcel of notices made known to the members.
    pub announced_by_user: Vec<OpId>,
    /// The latest parcel of notices for all the members, with the digest of what it made known.
    pub stated: Option<(Serial, [u8; 32])>,
}

impl Coverage {
    /// Replaces all that was believed of a report's poster.
    pub fn note_report(&mut self, graph: &Graph, poster: Key, serial: Serial, report: &Report) {
        let recipient = self.recipients.entry(poster).or_default();
        let mut unplaced = Vec::new();
        let mut operations = graph.cut_of_named(report.tips.iter().filter_map(|name| {
            let found = graph.locate(name);
            unplaced.extend(found.is_none().then_some(name));
            Some((name, found?))
        }));
        // A tip that is not here may be on a fork, so of its log only their earlier word is known.
        let earlier = &recipient.reported.operations;
        for branch in earlier.branches() {
            let Branch { author, log, .. } = graph.branch(branch);
            let goes_beyond = |tip: &&Name| {
                author.0.starts_with(&tip.author)
                    && tip.log == *log
                    && tip.seq >= earlier.end(branch)
            };
            if unplaced.iter().any(goes_beyond) {
                earlier.last(graph, branch).inspect(|&last| operations.insert(graph, last));
            }
        }
        let question = if report.has_gap { Question::Open } else { Question::Settled };
        let operations = operations.into();
        *recipient = Recipient {
            reported: Holding { operations, has_copy: report.is_complete, told: [0; 32], question },
            reported_at: serial,
            has_addressed_user: true,
            has_had_copy: recipient.has_had_copy || report.is_complete,
            doubts: report.doubts.clone(),
            ..Recipient::default()
        };
        recipient.withdraw();
    }

    /// Notes how far the hub has lost parcels, and says whether any of them was relied on.
    pub fn note_loss(&mut self, lost_through: Serial) -> bool {
        self.lost_through = lost_through;
        let has_lapsed = self.rests_on.is_some_and(|serial| serial <= lost_through);
        if has_lapsed {
            self.recipients.values_mut().for_each(Recipient::withdraw);
            self.rests_on = None;
            self.relied_on.clear();
            self.announced_by_user.clear();
        }
        has_lapsed
    }

    /// Forgets all that was believed to be at the hub. The records stay, since they say which former
    /// members have used this mailbox, and who knows the user.
    pub fn forget(&mut self) {
        let blank = |(&key, &Recipient { has_addressed_user, .. })| {
            (key, Recipient { has_addressed_user, ..Recipient::default() })
        };
        *self = Self { recipients: self.recipients.iter().map(blank).collect(), ..Self::default() };
    }

    /// Whether the hub still has the parcel with this serial, and all that its label builds on.
    pub fn is_standing(&self, serial: Serial, grounds: &Grounds) -> bool {
        serial.min(grounds.rests_on) > self.lost_through && grounds.read_through < serial
    }

    /// Whether the hub still has word of the announcements with this digest.
    pub fn is_stated(&self, digest: [u8; 32]) -> bool {
        self.stated.is_some_and(|(serial, told)| serial > self.lost_through && told == digest)
    }

    /// Notes that the label of this parcel has counted for some, who could all collect `floor` before.
    pub fn rely_on(
        &mut self,
        colleague: Option<Key>,
        serial: Serial,
        grounds: &Grounds,
        mut floor: Cut,
    ) {
        let earliest = serial.min(grounds.rests_on);
        self.rests_on = Some(self.rests_on.map_or(earliest, |it| it.min(earliest)));
        if let Some(key) = colleague {
            self.relied_on.get(&key).inspect(|it| floor.intersect(&it.floor));
            self.relied_on.insert(key, Reliance { serial, floor });
        }
    }

    /// The latest parcel that was relied on and whose poster is no longer a member, or 0.
    pub fn last_from_former_member(&self, is_member: impl Fn(Key) -> bool) -> Serial {
        let former = self.relied_on.iter().filter(|&(&key, _)| !is_member(key));
        former.map(|(_, it)| it.serial).max().unwrap_or(0)
    }

    /// Takes back what rests on the word of those who are no longer members.
    pub fn withdraw_former_members(&mut self, is_member: impl Fn(Key) -> bool) {
        for (key, Reliance { serial, floor }) in
            self.relied_on.extract_if(.., |&key, _| !is_member(key))
        {
            for recipient in self.recipients.values_mut().filter(|it| it.reported_at < serial) {
                recipient.withdraw_above(&floor);
                recipient.stand_in.take_if(|it| *it == key);
            }
        }
    }

    /// Appends the encoding. In the order of their reports, each recipient is covered nearly as the last is.
    pub fn encode(&self, graph: &Graph, out: &mut Vec<u8>) {
        let mut writers: [CutWriter; 3] = Default::default();
        let mut recipients = Vec::from_iter(&self.recipients);
        recipients.sort_by_key(|(_, it)| it.reported_at);
        out.put_list(&recipients, |&(key, recipient), out| {
            out.put(&key.0);
            let holdings = [&recipient.reported, &recipient.reachable, &recipient.addressed];
            for (holding, writer) in holdings.into_iter().zip(&mut writers) {
                writer.put(graph, &holding.operations, out);
                out.put_byte(u8::from(holding.has_copy) | (holding.question as u8) << 1);
                out.put(&holding.told);
            }
            out.put_number(recipient.reported_at);
            let Recipient { has_addressed_user, has_had_copy, is_finished, .. } = *recipient;
            out.put(&[has_addressed_user, has_had_copy, is_finished].map(u8::from));
            encode_keys(&recipient.doubts, out);
        });
        out.put_number(self.lost_through);
        out.put_option(self.rests_on, |serial, out| out.put_number(serial));
        let (mut relied_on, mut writer) = (Vec::from_iter(&self.relied_on), CutWriter::default());
        relied_on.sort_by_cached_key(|(_, it)| it.floor.count(graph));
        out.put_list(&relied_on, |&(key, reliance), out| {
            out.put(&key.0);
            out.put_number(reliance.serial);
            writer.put(graph, &reliance.floor, out);
        });
        out.put_list(&self.announced_by_user, |id, out| out.put(&id.0));
    }

    /// Reads what [`Coverage::encode`] wrote, or unless it `has_differences`, what an older program did. An
    /// operation that is no longer here is not covered.
    pub fn decode(
        graph: &Graph,
        has_differences: bool,
        from: &mut Reader,
    ) -> Result<Self, Malformed> {
        let (mut readers, mut cuts) = (<[CutReader; 3]>::default(), Vec::new());
        let mut holding = |nth: usize, from: &mut Reader| {
            let (operations, unplaced) = match has_differences {
                true => readers[nth].next(graph, from)?,
                false => decode_numbered_cut(graph, &mut cuts, from)?,
            };
            let (flags, told) = (from.byte()?, from.array()?);
            let question = match flags >> 1 {
                0 => Question::Settled,
                1 => Question::HalfAnswered,
                _ => Question::Open,
            };
            let has_copy = flags & 1 == 1;
            Ok::<_, Malformed>((Holding { operations, has_copy, told, question }, unplaced))
        };
        let recipients = from.list(usize::MAX, WHAT, |from| {
            let key = Key::decode(from)?;
            let ((reported, _), (reachable, unplaced)) = (holding(0, from)?, holding(1, from)?);
            let recipient = Recipient {
                reported,
                reachable,
                unplaced,
                addressed: holding(2, from)?.0,
                reported_at: from.number()?,
                has_addressed_user: from.flag()?,
                has_had_copy: from.flag()?,
                is_finished: from.flag()?,
                doubts: from.list(limits::DOUBTS, WHAT, Key::decode)?,
                stand_in: None,
            };
            Ok::<_, Malformed>((key, recipient))
        })?;
        let mut floors = CutReader::default();
        let relied = |from: &mut Reader| {
            let (key, serial) = (Key::decode(from)?, from.number()?);
            let floor = if has_differences {
                Cut::clone(&floors.next(graph, from)?.0)
            } else {
                Cut::default()
            };
            Ok::<_, Malformed>((key, Reliance { serial, floor }))
        };
        Ok(Self {
            recipients: recipients.into_iter().collect(),
            lost_through: from.number()?,
            rests_on: from.option(Reader::number)?,
            relied_on: from.list(usize::MAX, WHAT, relied)?.into_iter().collect(),
            announced_by_user: from.list(limits::REMOVALS, WHAT, OpId::decode)?,
            stated: None,
        })
    }

    /// Appends what a record of format 7 did not have.
    pub fn encode_additions(&self, out: &mut Vec<u8>) {
        for recipient in self.recipients.values() {
            out.put_option(recipient.stand_in, |key, out| out.put(&key.0));
        }
        out.put_option(self.stated, |(serial, digest), out| {
            out.put_number(serial);
            out.put(&digest);
        });
    }

    pub fn decode_additions(&mut self, from: &mut Reader) -> Result<(), Malformed> {
        for recipient in self.recipients.values_mut() {
            recipient.stand_in = from.option(Key::decode)?;
        }
        self.stated = from.option(|from| Ok::<_, Malformed>((from.number()?, from.array()?)))?;
        Ok(())
    }
}

/// Reads a cut of an older record, which names each distinct one in full, and after that by its number.
fn decode_numbered_cut(
    graph: &Graph,
    cuts: &mut Vec<(SharedCut, Vec<Name>)>,
    from: &mut Reader,
) -> Result<(SharedCut, Vec<Name>), Malformed> {
    let index = from.count(cuts.len(), WHAT)?;
    if index == cuts.len() {
        let mut names = from.list(usize::MAX, WHAT, Name::decode)?;
        let cut = graph.cut_of(names.iter().filter_map(|it| graph.locate(it)));
        names.retain(|it| graph.locate(it).is_none());
        cuts.push((cut.into(), names));
    }
    Ok(cuts[index].clone())
}
