//! A record, arranged for the questions that the checks ask of it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use tideline_model::{
    graph::{Graph, Malformed},
    rule,
    scenario::{Act, History, Operation},
    text::{Format, OperationId, Text},
};

use super::content::{Content, LINK, bytes, decipher};
use crate::record::{Entry, Event, Fault, Quote, Reading, Request, Roster, short};

pub struct Evidence<'a> {
    pub entries: &'a [Entry],
    /// Every operation that any peer ever listed, ancestors first.
    pub listed: Vec<&'a Operation>,
    /// The same, by short id.
    pub operations: HashMap<&'a str, &'a Operation>,
    pub quoted: HashMap<&'a str, &'a Quote>,
    pub contents: HashMap<OperationId, Content>,
    /// The keys that ran a real peer.
    pub honest: BTreeSet<&'a str>,
    pub readings: Vec<(&'a Entry, &'a Reading)>,
}

/// What a peer must show, according to the naive model.
pub struct State {
    pub text: String,
    pub links: Vec<(usize, String)>,
    pub roster: Roster,
    pub charter: String,
    /// Short ids.
    pub excluded: BTreeSet<String>,
}

impl<'a> Evidence<'a> {
    pub fn gather(entries: &'a [Entry]) -> Result<Self> {
        let mut listed = Vec::new();
        let mut readings = Vec::new();
        let mut honest = BTreeSet::new();
        let (mut operations, mut quoted) = (HashMap::new(), HashMap::new());
        let mut addresses = BTreeSet::new();
        for entry in entries {
            match &entry.event {
                Event::Started => honest.extend([entry.peer.as_str()]),
                Event::Read(reading) => readings.push((entry, reading)),
                Event::Asked(Request::Link(.., address)) => {
                    addresses.insert((entry.peer.as_str(), address.as_str()));
                }
                // A choice between rival links signs one of them again, which may be a colleague's.
                Event::Asked(Request::Choose(_)) => {
                    let so_far = Vec::from_iter(addresses.iter().map(|&(_, address)| address));
                    addresses.extend(so_far.into_iter().map(|it| (entry.peer.as_str(), it)));
                }
                Event::Quoted(id, quote) => quoted.extend([(id.as_str(), quote)]),
                Event::Listed(operation) if !operations.contains_key(short(&operation.id)) => {
                    operations.insert(short(&operation.id), operation);
                    listed.push(operation);
                }
                _ => {}
            }
        }
        let mut ids = readings.iter().flat_map(|(_, reading)| &reading.log);
        ensure!(ids.all(|id| operations.contains_key(id.as_str())), "the record is not whole");
        let contents = decipher(&listed, &quoted, &Vec::from_iter(addresses));
        Ok(Self { entries, listed, operations, quoted, contents, honest, readings })
    }

    /// The peer and the time of an entry, by which it can be found in the record.
    pub fn who(&self, entry: &Entry) -> String {
        format!("{} at {}", short(&entry.peer), entry.to)
    }

    pub fn log(&self, reading: &'a Reading) -> impl Iterator<Item = &'a Operation> {
        reading.log.iter().map(|id| self.operations[id.as_str()])
    }

    pub fn content(&self, edit: &Operation) -> Option<&Content> {
        self.contents.get(&bytes(&edit.id))
    }

    /// One peer's readings, in order of ending.
    pub fn readings_of(
        &self,
        peer: &str,
    ) -> impl DoubleEndedIterator<Item = (&'a Entry, &'a Reading)> {
        self.readings.iter().copied().filter(move |(entry, _)| entry.peer == peer)
    }

    /// The faults that could take something off a peer's disk, in order.
    pub fn harms(&self, peer: &str) -> impl Iterator<Item = (&'a Entry, Fault)> {
        self.entries.iter().filter_map(move |entry| match entry.event {
            Event::Fault(fault) if entry.peer == peer && fault.harms_disk() => Some((entry, fault)),
            _ => None,
        })
    }

    /// Each honest peer's last word: a reading, or that it has no copy.
    pub fn last_words(&self) -> BTreeMap<&'a str, (&'a Entry, Option<&'a Reading>)> {
        let words = self.entries.iter().filter_map(|entry| match &entry.event {
            Event::Read(reading) => Some((entry.peer.as_str(), (entry, Some(reading)))),
            Event::NoCopy => Some((entry.peer.as_str(), (entry, None))),
            _ => None,
        });
        words.collect()
    }

    pub fn history(&self, ids: impl IntoIterator<Item = &'a String>) -> History {
        let operations = ids.into_iter().map(|id| self.operations[short(id)].clone());
        History { name: String::new(), operations: operations.collect() }
    }

    /// The history that these readings have between them.
    pub fn union(&self, readings: impl Iterator<Item = &'a Reading>) -> History {
        let held: HashSet<_> = readings.flat_map(|it| &it.log).map(String::as_str).collect();
        self.history(self.listed.iter().map(|it| &it.id).filter(|id| held.contains(short(id))))
    }

    /// All that any honest peer holds in the end.
    pub fn final_history(&self) -> History {
        self.union(self.last_words().into_values().filter_map(|(_, reading)| reading))
    }

    pub fn model(&self, history: &History) -> Result<State, Malformed> {
        let outcome = rule::decide(&Graph::well_formed(history)?).outcome();
        let mut text = Text::default();
        for edit in history.operations.iter().filter(|operation| operation.act == Act::Edit) {
            match self.content(edit) {
                Some(Content::Insert(anchor, typed)) => {
                    text.insert(bytes(&edit.id), *anchor, typed)
                }
                Some(&Content::Delete((insertion, first), count)) => {
                    (first..first + count)
                        .for_each(|it| text.delete(bytes(&edit.id), (insertion, it)));
                }
                Some(Content::Link(link)) => text.format(Format {
                    operation: bytes(&edit.id),
                    chain: link.chain,
                    attribute: LINK,
                    value: link.address.clone(),
                    first: Some(link.first),
                    last: Some(link.last),
                    is_for_heads: false,
                    grows: false,
                    until: None,
                }),
                Some(Content::Document | Content::Note | Content::GivenUp(_)) | None => {}
            }
        }
        let uncounted: HashSet<_> = outcome.excluded.iter().map(|id| bytes(id)).collect();
        let counts = |id: &OperationId| !uncounted.contains(id);
        let of_characters = text.attributes(counts).into_iter().skip(1).enumerate();
        let links = of_characters.filter_map(|(at, it)| Some((at, (*it.get(&LINK)?).to_owned())));
        Ok(State {
            text: text.render(counts),
            links: links.collect(),
            roster: Roster { members: outcome.members, removed: outcome.removed },
            charter: outcome.charter,
            excluded: outcome.excluded.iter().map(|id| short(id).to_owned()).collect(),
        })
    }
}
