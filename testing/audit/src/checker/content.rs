//! What each edit does. The log gives only an edit's links, but its id is the hash of its content,
//! laid out as `docs/FORMAT.md` says. So the content is found by trying every way in which the
//! links could have been used until the hash agrees, and no peer has to be believed.

use std::collections::HashMap;

use hex::FromHex;
use tideline_model::{
    scenario::{Act, Operation},
    text::{Anchor, CharacterId, OperationId},
};

use crate::record::{DOCUMENT, Quote};

const SET_KEY: &[u8; 32] = b"tideline 1: a set of operations.";

/// The number of the attribute that holds a link.
pub const LINK: u8 = 6;

/// An edit that bears on the audit's document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Document,
    Insert(Anchor, String),
    /// So many characters of one insertion, from this one on.
    Delete(CharacterId, u32),
    Link(Link),
    /// A record of what was seen, a mark or a note of a move. A peer signs these by itself, and they
    /// change no text.
    Note,
    /// That its author has accepted the loss of this permission operation.
    GivenUp(OperationId),
}

/// A format that makes a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    pub first: CharacterId,
    pub last: CharacterId,
    pub address: String,
    /// How many formats its chain of replacements has.
    pub chain: usize,
}

/// What an edit might do, the links that it would use for that, and the encoding.
type Guess = (Content, Vec<OperationId>, Vec<u8>);

pub fn bytes(id: &str) -> OperationId {
    FromHex::from_hex(id).unwrap_or_default()
}

/// The content of every edit that can be worked out. `listed` begins with the `create`, and
/// `addresses` has each address that anyone asked to link to, after their key.
pub fn decipher(
    listed: &[&Operation],
    quoted: &HashMap<&str, &Quote>,
    addresses: &[(&str, &str)],
) -> HashMap<OperationId, Content> {
    let Some(dossier) = listed.first().map(|create| bytes(&create.id)) else {
        return HashMap::new();
    };
    let acts: HashMap<_, _> = listed.iter().map(|it| (it.id.as_str(), &it.act)).collect();
    let mut contents = HashMap::new();
    for edit in listed.iter().filter(|operation| operation.act == Act::Edit) {
        let is_seat = |link: &&String| match acts.get(link.as_str()) {
            Some(Act::Grant { who, .. }) => *who == edit.by,
            other => matches!(other, Some(Act::Create(_))),
        };
        let seats: Vec<_> = edit.after.iter().filter(is_seat).map(|link| bytes(link)).collect();
        let Quote { text, salt, note, ballast } =
            quoted.get(edit.id.as_str()).copied().cloned().unwrap_or_default();
        if let Some(encoding) = note.and_then(|it| hex::decode(it).ok())
            && hash(&dossier, &encoding) == bytes(&edit.id)
            && let Some(content) = unasked(&encoding)
        {
            contents.insert(bytes(&edit.id), content);
            continue;
        }
        let (text, salt) = (text.unwrap_or_default(), salt.and_then(|it| hex::decode(it).ok()));
        let as_signed =
            Operation { after: [&edit.after[..], &ballast].concat(), ..(*edit).clone() };
        let mut heads = HashMap::new();
        let mut is_right = |(_, used, body): &Guess| {
            let salt = salt.as_deref().unwrap_or_default();
            let heads = heads
                .entry(used.clone())
                .or_insert_with(|| headers(&as_signed, &seats, used, salt));
            heads.iter().any(|head| hash(&dossier, &[&head[..], body].concat()) == bytes(&edit.id))
        };
        let mut own_addresses = addresses.iter().filter(|(asker, _)| *asker == edit.by);
        let found = changes(edit, &text, &contents).into_iter().find(&mut is_right).or_else(|| {
            own_addresses
                .find_map(|it| links(edit, it.1, &contents).into_iter().find(&mut is_right))
        });
        contents.extend(found.map(|(content, ..)| (bytes(&edit.id), content)));
    }
    contents
}

/// What follows an edit's author, `prev`, claims and `after`, if it has few claims and a peer may sign it unasked.
fn unasked(encoding: &[u8]) -> Option<Content> {
    let mut rest = encoding.get(1 + 32..)?;
    for item_bytes in [32, 32, 32 + 16] {
        let (&count, items) = rest.split_first().filter(|&(&count, _)| count < 0x80)?;
        rest = items.get(usize::from(count) * item_bytes..)?;
    }
    match rest {
        [6..=8, ..] => Some(Content::Note),
        [5, 21, lost @ .., 0] => lost.try_into().ok().map(Content::GivenUp),
        _ => None,
    }
}

/// Everything that the edit might do to the text.
fn changes(edit: &Operation, text: &str, known: &HashMap<OperationId, Content>) -> Vec<Guess> {
    let mut guesses = vec![(Content::Document, Vec::new(), [&[2], &string(DOCUMENT)[..]].concat())];
    for link in edit.after.iter().map(|link| bytes(link)) {
        let mut guess = |content, parts: &[&[u8]]| {
            guesses.push((content, vec![link], parts.concat()));
        };
        let insert = |anchor| Content::Insert(anchor, text.to_owned());
        match known.get(&link) {
            Some(Content::Document) => {
                guess(insert(Anchor::Root), &[&[0], &link, &[0, 1], &string(text)]);
            }
            Some(Content::Insert(_, earlier)) => {
                let length = earlier.chars().count();
                for offset in 0..length {
                    let at = (link, offset as u32);
                    let place = [&link[..], &number(offset)].concat();
                    guess(insert(Anchor::LeftOf(at)), &[&[0], &place, &[0], &string(text)]);
                    guess(insert(Anchor::RightOf(at)), &[&[0], &place, &[1], &string(text)]);
                    for count in 1..=length - offset {
                        guess(
                            Content::Delete(at, count as u32),
                            &[&[1, 1], &place, &number(count)],
                        );
                    }
                }
            }
            _ => {}
        }
    }
    guesses
}

/// Every way in which the edit might link some text to an address.
fn links(edit: &Operation, address: &str, known: &HashMap<OperationId, Content>) -> Vec<Guess> {
    let (mut characters, mut replaced) = (Vec::new(), vec![(None, 0)]);
    for link in edit.after.iter().map(|link| bytes(link)) {
        match known.get(&link) {
            Some(Content::Insert(_, text)) => {
                characters.extend((0..text.chars().count() as u32).map(|offset| (link, offset)));
            }
            Some(Content::Link(earlier)) => replaced.push((Some(link), earlier.chain)),
            _ => {}
        }
    }
    let place =
        |(insertion, offset): CharacterId| [&insertion[..], &number(offset as usize)].concat();
    let mut guesses = Vec::new();
    for (replaces, chain) in replaced {
        let rest = [&[0, LINK], &string(address)[..], &option(replaces)].concat();
        for &first in &characters {
            for &last in &characters {
                let link = Link { first, last, address: address.to_owned(), chain: chain + 1 };
                let used = [first.0, last.0].into_iter().chain(replaces).collect();
                let body = [&[9], &place(first)[..], &place(last), &rest].concat();
                guesses.push((Content::Link(link), used, body));
            }
        }
    }
    guesses
}

/// Every encoding of what comes before the content. The log's `after` merges the edit's own with
/// its `prev`, claims and the links that its content `used`, any of which may or may not have been in the edit's own too.
fn headers(
    edit: &Operation,
    seats: &[OperationId],
    used: &[OperationId],
    salt: &[u8],
) -> Vec<Vec<u8>> {
    let prev = edit.prev.as_deref().map(bytes);
    let mut links: Vec<_> = edit.after.iter().map(|link| bytes(link)).collect();
    links.sort();
    let mut headers = Vec::new();
    for mut claims in subsets(seats) {
        claims.sort();
        let doubtful: Vec<_> = claims.iter().chain(used).copied().chain(prev).collect();
        for absent in subsets(&doubtful) {
            let after: Vec<_> = links.iter().filter(|it| !absent.contains(it)).copied().collect();
            let digest = (!after.is_empty()).then(|| hash(SET_KEY, after.as_flattened()));
            let claims = [&number(claims.len()), claims.as_flattened()].concat();
            let author = bytes(&edit.by);
            headers
                .push([&[0], &author[..], &option(prev), &claims, &option(digest), salt].concat());
        }
    }
    headers
}

fn subsets(items: &[OperationId]) -> Vec<Vec<OperationId>> {
    items.iter().fold(vec![Vec::new()], |without, &item| {
        let with = without.iter().map(|subset| [&subset[..], &[item]].concat());
        with.chain(without.iter().cloned()).collect()
    })
}

fn hash(key: &[u8; 32], encoding: &[u8]) -> OperationId {
    blake3::keyed_hash(key, encoding).into()
}

fn number(value: usize) -> Vec<u8> {
    if value < 0x80 {
        vec![value as u8]
    } else {
        [vec![value as u8 | 0x80], number(value >> 7)].concat()
    }
}

fn string(text: &str) -> Vec<u8> {
    [&number(text.len()), text.as_bytes()].concat()
}

fn option(id: Option<OperationId>) -> Vec<u8> {
    id.map_or(vec![0], |id| [&[1], &id[..]].concat())
}
