//! The exhibits as folders, a part at a time. Slashes in their names make the folders.

use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, OpId};
use tideline_node::{ExhibitTag, blob_id};
use tideline_store::blobs::Stock;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};
use utoipa::{IntoParams, ToSchema};

use super::listing::{Exhibit, with_lookalikes};
use crate::{Problem, Service, sharing::share_out};

/// How many folders, and how many files, are listed unless the request says otherwise.
const LISTED: usize = 200;

/// Which part of the tree to list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Branching {
    /// The path of a folder, with its last slash. By default, the top.
    pub folder: Option<String>,
    /// Lists no folders, but every file within whose path has all these words, whatever their case and accents.
    pub filter: Option<String>,
    /// Lists no folders, but the deleted exhibits in place of the others.
    pub deleted: Option<bool>,
    /// Lists only the exhibit with this id or name, deleted or not.
    pub exhibit: Option<String>,
    /// At most so many folders and so many files, shared out among their authors. By default, 200.
    pub limit: Option<usize>,
    /// Whether to ask the connected members first which of the files they hold.
    pub ask: Option<bool>,
}

/// What is directly in a folder, or what a filter has found. Numbers in names sort by their value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    /// The folders.
    pub folders: Vec<ExhibitFolder>,
    /// The files.
    pub exhibits: Vec<Exhibit>,
    /// How many more of those two there are, beyond the limit.
    pub more: usize,
    /// All the files that were selected, at any depth.
    pub total: Tally,
    /// How many exhibits of the dossier are deleted.
    pub deleted: usize,
    /// Whether this peer fetches every exhibit by itself, for use offline.
    pub keeps_all: bool,
}

/// A folder of exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExhibitFolder {
    /// How the names of its exhibits begin.
    pub path: String,
    /// Those, at any depth.
    pub total: Tally,
}

/// Some exhibits in numbers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// How many they are.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// How many are on this laptop.
    pub files_here: u64,
    /// The size of those.
    pub bytes_here: u64,
}

impl Tally {
    fn of(entries: &[&Entry], stock: &Stock) -> Self {
        let mut tally = Self { files: entries.len() as u64, ..Self::default() };
        for blob in entries.iter().map(|it| blob_id(&it.exhibit.attachment)) {
            tally.bytes += blob.size_bytes;
            if stock.whole.contains(&blob) {
                tally.files_here += 1;
                tally.bytes_here += blob.size_bytes;
            }
        }
        tally
    }
}

pub(super) struct Entry {
    pub tag: ExhibitTag,
    pub exhibit: tideline_core::Exhibit,
    has_lookalike: bool,
    pub author: Key,
    /// Where it comes in the [natural] order.
    place: u32,
    /// Its name, as a filter sees it.
    plain: String,
}

/// A dossier's id and [stamp](tideline_core::View::exhibits_stamp), and its exhibits then, by name.
type Sorted = ((OpId, u128), Arc<[Entry]>);

/// The exhibits of the dossier that was last listed. Sorting 50,000 takes a large part of a second.
#[derive(Clone, Default)]
pub(crate) struct LastTree(Arc<Mutex<Option<Sorted>>>);

impl LastTree {
    pub(super) fn of(&self, dossier: &Dossier) -> Arc<[Entry]> {
        let (view, lock) =
            (dossier.now(), || self.0.lock().unwrap_or_else(PoisonError::into_inner));
        let stamp = (dossier.id(), view.exhibits_stamp());
        if let Some((_, entries)) = lock().as_ref().filter(|it| it.0 == stamp) {
            return entries.clone();
        }
        let entry = |(exhibit, has_lookalike): (tideline_core::Exhibit, bool)| Entry {
            author: dossier.graph().author(exhibit.attached),
            place: 0,
            tag: ExhibitTag::of(dossier.id(), exhibit.id),
            plain: plain(&exhibit.name),
            exhibit,
            has_lookalike,
        };
        let mut entries = Vec::from_iter(with_lookalikes(view.exhibits()).into_iter().map(entry));
        entries.sort_by_cached_key(|it| natural(&it.plain));
        (0..).zip(&mut entries).for_each(|(place, it)| it.place = place);
        // A folder's files must lie together.
        entries.sort_by(|one, other| one.exhibit.name.cmp(&other.exhibit.name));
        lock().insert((stamp, entries.into())).1.clone()
    }
}

/// One part of the tree of exhibits.
pub async fn exhibit_tree(
    service: &Service,
    dossier: &str,
    asked: Branching,
) -> Result<Branch, Problem> {
    let (copy, may_ask) = (service.copy(dossier).await?, asked.ask == Some(true));
    let (peer, last) = (service.peer.clone(), service.last_tree.clone());
    let select = move || {
        let (entries, stock) = (last.of(&copy), peer.stock(copy.id()));
        let (mut branch, files) = select(&entries, &stock, asked);
        branch.keeps_all = peer.keeps_exhibits(copy.id());
        // Loading a dossier afresh can change the handles of its operations.
        let renew = |it: &Entry| {
            let exhibit = copy.now().exhibit(it.exhibit.id)?;
            Some((
                tideline_core::Exhibit { name: it.exhibit.name.clone(), ..exhibit },
                it.has_lookalike,
            ))
        };
        let files = Vec::from_iter(files.into_iter().filter_map(renew));
        (branch, files, copy)
    };
    let (branch, files, copy) = service.aside(select).await?;
    Ok(Branch { exhibits: service.describe_exhibits(copy, files, may_ask).await?, ..branch })
}

/// A branch, and apart from it the files that it is to list.
fn select<'a>(entries: &'a [Entry], stock: &Stock, asked: Branching) -> (Branch, Vec<&'a Entry>) {
    let (folder, limit) = (asked.folder.unwrap_or_default(), asked.limit.unwrap_or(LISTED));
    let (filter, is_deleted) =
        (plain(&asked.filter.unwrap_or_default()), asked.deleted == Some(true));
    let (words, id) =
        (Vec::from_iter(filter.split_whitespace()), asked.exhibit.map(|it| (it.parse().ok(), it)));
    let is_selected = |Entry { exhibit, plain, .. }: &&Entry| match &id {
        Some((id, name)) => *id == Some(exhibit.id) || *name == exhibit.name,
        None => {
            exhibit.is_deleted == is_deleted
                && exhibit.name.starts_with(&folder)
                && words.iter().all(|word| plain.contains(word))
        }
    };
    let selected = Vec::from_iter(entries.iter().filter(is_selected));
    let is_flat = is_deleted || !words.is_empty() || id.is_some();
    let subfolder = |entry: &'a Entry| {
        let name = (!is_flat).then_some(&entry.exhibit.name)?;
        // A name that ends in a slash, or has two together, is not cut there.
        let (inner, rest) = name[folder.len()..].split_once('/')?;
        (!inner.is_empty() && !rest.is_empty()).then(|| &name[..folder.len() + inner.len() + 1])
    };
    let (mut files, within): (Vec<&Entry>, Vec<&Entry>) =
        selected.iter().partition(|it| subfolder(it).is_none());
    let mut folders =
        Vec::from_iter(within.chunk_by(|one, next| subfolder(one) == subfolder(next)));
    let found = files.len() + folders.len();
    files.sort_unstable_by_key(|it| it.place);
    folders.sort_unstable_by_key(|it| it[0].place);
    files = share_out(files, limit, |it| (it.author, it.place));
    folders = share_out(folders, limit, |it| (it[0].author, it[0].place));
    let describe = |within: &[&'a Entry]| ExhibitFolder {
        path: subfolder(within[0]).unwrap_or_default().into(),
        total: Tally::of(within, stock),
    };
    let folders = Vec::from_iter(folders.into_iter().map(describe));
    let branch = Branch {
        more: found - files.len() - folders.len(),
        folders,
        exhibits: Vec::new(),
        total: Tally::of(&selected, stock),
        deleted: entries.iter().filter(|it| it.exhibit.is_deleted).count(),
        keeps_all: false,
    };
    (branch, files)
}

/// A name without its case and accents.
fn plain(name: &str) -> String {
    match name.is_ascii() {
        true => name.to_ascii_lowercase(),
        false => {
            name.nfkd().filter(|&it| !is_combining_mark(it)).flat_map(char::to_lowercase).collect()
        }
    }
}

/// What to sort a name by, so that `scan 9` comes before `scan 10`.
fn natural(name: &str) -> Vec<u8> {
    let runs = name.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    let spell = |run: &[u8]| match run[0].is_ascii_digit() {
        true => {
            let digits = &run[run.iter().take_while(|&&it| it == b'0').count()..];
            [&[b'0', digits.len().min(u8::MAX.into()) as u8], digits].concat()
        }
        false => run.iter().map(|&it| if it == b'/' { 0 } else { it }).collect(),
    };
    runs.flat_map(spell).collect()
}
