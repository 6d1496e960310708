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

/// An edit that bears on the audit's document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Document,
    Insert(Anchor, String),
    Delete(CharacterId),
    /// A record of what was seen or a mark, which a peer signs by itself and which changes no text.
    Note,
}

pub fn bytes(id: &str) -> OperationId {
    FromHex::from_hex(id).unwrap_or_default()
}

/// The content of every edit that can be worked out. `listed` begins with the `create`.
pub fn decipher(
    listed: &[&Operation],
    quoted: &HashMap<&str, &Quote>,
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
        let Quote { text, salt, note } =
            quoted.get(edit.id.as_str()).copied().cloned().unwrap_or_default();
        if let Some(encoding) = note.and_then(|it| hex::decode(it).ok())
            && hash(&dossier, &encoding) == bytes(&edit.id)
            && matches!(content_tag(&encoding), Some(6 | 7))
        {
            contents.insert(bytes(&edit.id), Content::Note);
            continue;
        }
        let (text, salt) = (text.unwrap_or_default(), salt.and_then(|it| hex::decode(it).ok()));
        let found = guesses(edit, &text, &contents).into_iter().find(|(_, anchor, body)| {
            let mut heads =
                headers(edit, &seats, *anchor, salt.as_deref().unwrap_or_default()).into_iter();
            heads.any(|head| hash(&dossier, &[&head[..], body].concat()) == bytes(&edit.id))
        });
        contents.extend(found.map(|(content, ..)| (bytes(&edit.id), content)));
    }
    contents
}

/// The byte that follows an edit's author, `prev`, claims and `after`, if it has few claims.
fn content_tag(encoding: &[u8]) -> Option<u8> {
    let mut rest = encoding.get(1 + 32..)?;
    for item_bytes in [32, 32, 32 + 16] {
        let (&count, items) = rest.split_first().filter(|&(&count, _)| count < 0x80)?;
        rest = items.get(usize::from(count) * item_bytes..)?;
    }
    rest.first().copied()
}

/// Everything that the edit might do, each with the link that it would use and its encoding.
fn guesses(
    edit: &Operation,
    text: &str,
    known: &HashMap<OperationId, Content>,
) -> Vec<(Content, Option<OperationId>, Vec<u8>)> {
    let mut guesses = vec![(Content::Document, None, [&[2], &string(DOCUMENT)[..]].concat())];
    for link in edit.after.iter().map(|link| bytes(link)) {
        let mut guess = |content, parts: &[&[u8]]| {
            guesses.push((content, Some(link), parts.concat()));
        };
        let insert = |anchor| Content::Insert(anchor, text.to_owned());
        match known.get(&link) {
            Some(Content::Document) => {
                guess(insert(Anchor::Root), &[&[0], &link, &[0, 1], &string(text)]);
            }
            Some(Content::Insert(_, earlier)) => {
                for offset in 0..earlier.chars().count() {
                    let at = (link, offset as u32);
                    let place = [&link[..], &number(offset)].concat();
                    guess(insert(Anchor::LeftOf(at)), &[&[0], &place, &[0], &string(text)]);
                    guess(insert(Anchor::RightOf(at)), &[&[0], &place, &[1], &string(text)]);
                    guess(Content::Delete(at), &[&[1, 1], &place, &[1]]);
                }
            }
            Some(Content::Delete(_) | Content::Note) | None => {}
        }
    }
    guesses
}

/// Every encoding of what comes before the content. The log's `after` merges the edit's own with
/// its `prev`, claims and anchor, any of which may or may not have been in the edit's own too.
fn headers(
    edit: &Operation,
    seats: &[OperationId],
    anchor: Option<OperationId>,
    salt: &[u8],
) -> Vec<Vec<u8>> {
    let prev = edit.prev.as_deref().map(bytes);
    let mut links: Vec<_> = edit.after.iter().map(|link| bytes(link)).collect();
    links.sort();
    let mut headers = Vec::new();
    for mut claims in subsets(seats) {
        claims.sort();
        let doubtful: Vec<_> = claims.iter().copied().chain(prev).chain(anchor).collect();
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
