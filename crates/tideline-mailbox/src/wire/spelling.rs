//! Audiences as differences. Those of one mailbox differ by a few people, and each has 32 bytes for every member.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};

use super::Audience;
use crate::limits;

/// An audience, as it differs from one that the reader has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spelling {
    /// The id of that one. With none, everybody is `added`.
    base: Option<[u8; 32]>,
    /// The places in it of those who are not in this one, in ascending order.
    dropped: Vec<u32>,
    added: Vec<Key>,
}

impl Spelling {
    /// The shorter way to spell an `audience`: from a `base`, or from nothing.
    pub fn of(audience: &Audience, base: Option<&Audience>) -> Self {
        let whole = Self { base: None, dropped: Vec::new(), added: audience.keys().into() };
        let Some(base) = base else { return whole };
        let dropped = (0..).zip(base.keys()).filter(|(_, key)| audience.position(**key).is_none());
        let difference = Self {
            base: Some(base.id()),
            dropped: dropped.map(|(place, _)| place).collect(),
            added: audience
                .keys()
                .iter()
                .copied()
                .filter(|&it| base.position(it).is_none())
                .collect(),
        };
        std::cmp::min_by_key(whole, difference, Self::size_bytes)
    }

    /// About the length of its encoding.
    pub fn size_bytes(&self) -> usize {
        size_of::<Key>() * (self.added.len() + usize::from(self.base.is_some()))
            + 2 * self.dropped.len()
    }

    /// The audiences of a page, for a reader who has said that she has the `known` one. They end at any
    /// whose base she lacks, and where they come to more people than an honest page has.
    pub fn read_all(spellings: &[Self], known: &Audience) -> Vec<Audience> {
        let (mut audiences, mut people) = (vec![known.clone()], 0);
        for Self { base, dropped, added } in spellings {
            let base = base.map(|id| audiences.iter().rfind(|it| it.id() == id));
            let base = match base {
                Some(Some(base)) if people < limits::PAGE_PEOPLE => base.keys(),
                None => &[],
                Some(_) => break,
            };
            let kept = (0..).zip(base).filter(|(place, _)| dropped.binary_search(place).is_err());
            let audience = Audience::new(kept.map(|(_, &key)| key).chain(added.iter().copied()));
            people += audience.keys().len();
            audiences.push(audience);
        }
        audiences
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put_option(self.base, |id, out| out.put(&id));
        out.put_list(&self.dropped, |&place, out| out.put_number(place));
        out.put_list(&self.added, |key, out| out.put(&key.0));
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            base: from.option(Reader::array)?,
            dropped: from.list(limits::RECIPIENTS, "an audience", Reader::number)?,
            added: from.list(limits::RECIPIENTS, "an audience", Key::decode)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn people(numbers: impl Iterator<Item = u16>) -> Audience {
        Audience::new(numbers.map(|it| Key([it.to_be_bytes(); 16].concat().try_into().unwrap())))
    }

    #[test]
    fn an_audience_is_spelled_from_a_like_one_and_a_small_one_from_nothing() {
        let [known, later, pair] = [people(0..300), people(2..301), people(0..2)];
        let spellings = [&later, &pair].map(|it| Spelling::of(it, Some(&known)));
        assert_eq!(spellings.each_ref().map(Spelling::size_bytes), [68, 64]);
        assert_eq!(Spelling::read_all(&spellings, &known), [known, later, pair.clone()]);
        assert_eq!(Spelling::read_all(&spellings, &pair), [pair]);
    }

    #[test]
    fn a_short_page_cannot_spell_people_without_end() {
        let known = people(0..8000);
        let audiences = Spelling::read_all(&vec![Spelling::of(&known, Some(&known)); 4000], &known);
        assert!(audiences.len() * 8000 <= limits::PAGE_PEOPLE + 2 * 8000);
    }
}
