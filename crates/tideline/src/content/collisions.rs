//! Sentences that read as nobody who changed them ever saw them: listing them, and choosing.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_core::{
    self as core, Answering, Author, Char, Choice, Dossier, Op, Refusal, Reversal, Revision, Ruling,
};
use utoipa::{IntoParams, ToSchema};

use super::{
    diff,
    misplaced::{Layout, Mending, Misplacement},
    opposite_answers::AnswerDispute,
    repeats::{Pruning, Repeat},
    rival_formats::FormatDispute,
    struck,
    surveys::{Place, Surveys, threads_for},
};
use crate::{
    Kind, Person, Problem, Service, Signed, Viewed, lookup, service::Desk, timeline::Timeline,
};

/// A list ends after so many collisions, or once its texts are so long. Choosing brings up the rest.
const LISTED: usize = 200;
const LISTED_BYTES: usize = 1 << 20;
/// A [brief](Scope::brief) list quotes so many.
const LISTED_BRIEFLY: usize = 10;
/// So much of its line is quoted on each side of a [`Remnant`].
const NEAR_CHARS: u32 = 100;
/// An id begins with so many digits that depend on its place alone, so that choosing need not work
/// out the wordings of every collision to find one.
const PLACE_DIGITS: usize = 6;

/// The collisions that are waiting for someone to choose.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Collisions {
    /// How many there are.
    pub total: usize,
    /// The first of them, in an order that is the same on every peer.
    pub listed: Vec<Collision>,
}

/// A sentence that a merge or an exclusion has left as nobody who changed it ever saw it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Collision {
    /// The same on every peer. It changes if the text or the wordings do, so nobody chooses unseen.
    pub id: String,
    /// The id of its document.
    pub document: String,
    /// That document's name.
    pub document_name: String,
    /// Its position in the present text.
    pub at: u32,
    /// How it reads now.
    pub text: String,
    /// The start and end of each stretch of `text` that is struck out, in code points.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck: Vec<[u32; 2]>,
    /// Whether someone changed it after seeing an edit that no longer counts.
    pub follows_exclusion: bool,
    /// Whether someone moved it here while another changed it where it was.
    pub follows_move: bool,
    /// What they typed there that still shows, if that is in the same document.
    pub left_behind: Vec<Remnant>,
    /// The other passages that one choice settles with it, in any document.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub elsewhere: Vec<Elsewhere>,
    /// What is wrong, if it is the place or the formatting of its words. Only formats then have authors.
    pub misplacement: Option<Misplacement>,
    /// What can be chosen in place of `text`.
    pub wordings: Vec<Wording>,
}

/// Whole lines that are part of a collision, away from its `text`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Elsewhere {
    /// The id of their document.
    pub document: String,
    /// That document's name.
    pub document_name: String,
    /// Their position in its present text.
    pub at: u32,
    /// How they read.
    pub text: String,
    /// The start and end of each stretch of `text` that is struck out, in code points.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck: Vec<[u32; 2]>,
}

/// Words at the place from which their line was moved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Remnant {
    /// Their position in the present text.
    pub at: u32,
    /// How they read.
    pub text: String,
    /// The line in which they now stand, as far as it is near them.
    pub line: String,
}

/// The whole sentence as someone left it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wording {
    /// Who. There are several if they left it the same.
    pub authors: Vec<Person>,
    /// The text, which is blank if they deleted the sentence.
    pub text: String,
    /// The start and end of each stretch of `text` that is struck out, in code points.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck: Vec<[u32; 2]>,
    /// How they had each of the collision's passages `elsewhere`, in the same order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub elsewhere: Vec<Elsewhere>,
}

/// Which collisions to list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Scope {
    /// The id of the one document whose collisions are wanted.
    pub document: Option<String>,
    /// Whether a few are enough, as for a warning, if there are too many to list them all. They then have no wordings.
    #[serde(default)]
    pub brief: bool,
}

/// Which version's collisions to list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AsOf {
    /// An earlier version, which is replayed to find them. They cannot be chosen.
    pub version: Option<String>,
}

/// How a collision is to read. With neither a wording nor a text, it stays as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Choose {
    /// The collision's id, or a unique start of it.
    pub collision: String,
    /// The id of its document, if it was in that document's own list.
    pub document: Option<String>,
    /// An index into its wordings.
    pub wording: Option<usize>,
    /// A text of one's own.
    pub text: Option<String>,
}

/// Which choice to take back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unchoose {
    /// The `op` that choosing returned.
    pub choice: String,
}

pub(super) enum Settling {
    Choice(Box<Choice>),
    /// An edit of the text or its formatting.
    Mending(Mending),
    /// The removal of a second copy, or the record that it is wanted.
    Pruning(Pruning),
    /// The last word on a suggestion.
    Answer(Answering),
}

/// The collisions in the documents that are not deleted.
pub async fn collisions(
    service: &Service,
    dossier: &str,
    scope: Scope,
    AsOf { version }: AsOf,
) -> Result<Viewed<Collisions>, Problem> {
    if let Some(version) = version {
        let find = move |past: &Timeline| Ok((past.dossier.clone(), past.find(&version)?));
        let Viewed { value: (copy, version), flaw } = service.view_past(dossier, find).await?;
        let survey = move || {
            let then =
                if version.covers(&copy.graph().whole()) { copy } else { copy.only(&version)? };
            Ok(Viewed { value: scope.list(&then, &Surveys::default()), flaw })
        };
        return service.aside(survey).await?;
    }
    let surveys = service.surveys.clone();
    let list = move |dossier: &Dossier| Ok(scope.list(dossier, &surveys));
    service.view(dossier, list).await
}

/// Settles a collision for everyone.
pub async fn choose(service: &Service, dossier: &str, request: Choose) -> Result<Signed, Problem> {
    let surveys = service.surveys.clone();
    let plan = move |dossier: &Dossier| request.settling(dossier, &surveys);
    let sign = |desk: &mut Desk, settling: Settling| {
        let op = desk.sign(|author| settling.sign(author))?;
        Ok(desk.signed(op))
    };
    service.plan_and_sign(dossier, plan, sign).await
}

/// Takes back a choice of one's own, and nothing else.
pub async fn unchoose(
    service: &Service,
    dossier: &str,
    request: Unchoose,
) -> Result<Signed, Problem> {
    let me = service.peer.key();
    let plan = move |dossier: &Dossier| {
        let choice = lookup::operation(dossier.graph(), &request.choice)?;
        dossier.plan_reversal(me, choice).ok_or_else(|| {
            let cause = "that is not your latest choice for its sentence";
            Kind::Conflict.because(cause, "edit the sentence instead")
        })
    };
    let sign = |desk: &mut Desk, reversal: Reversal| {
        let op = desk.sign(|author| author.reverse(&reversal))?;
        Ok(desk.signed(op))
    };
    service.plan_and_sign(dossier, plan, sign).await
}

impl Scope {
    pub(super) fn list(&self, dossier: &Dossier, surveys: &Surveys) -> Collisions {
        let document = self.document.as_deref();
        let places = match document {
            Some(id) => surveys.places_in(dossier, id),
            None => surveys.places(dossier),
        };
        let mut collisions = match self.brief && places.len() > LISTED {
            true => Collisions::quoted(dossier, &places),
            false => Collisions::at(dossier, &places),
        };
        Layout::all(dossier, document).for_each(|it| collisions.add(it.marks()));
        collisions.add(FormatDispute::all(dossier, document).iter().map(FormatDispute::describe));
        collisions.add(AnswerDispute::all(dossier, document).iter().map(AnswerDispute::describe));
        collisions.add(Repeat::all(dossier, document, &places).iter().map(Repeat::describe));
        collisions
    }
}

impl Settling {
    pub(super) fn sign(self, author: &mut Author) -> Result<Op, Refusal> {
        let first = author.graph().end();
        match self {
            Self::Choice(choice) => author.choose(&choice),
            Self::Answer(answer) => Ok(author.answer(&[answer])?.unwrap_or(first)),
            Self::Mending(Mending { sentence, rewrite }) => {
                sentence.iter().try_for_each(|it| author.choose(it).map(drop))?;
                author.revise(&[Revision::Rewrite(rewrite)]).map(|()| first)
            }
            Self::Pruning(Pruning { rewrite, filing }) => {
                author.revise(&[Revision::Rewrite(rewrite)])?;
                filing.iter().try_for_each(|it| author.edit(it).map(drop)).map(|()| first)
            }
        }
    }
}

impl Choose {
    pub(super) fn settling(
        &self,
        dossier: &Dossier,
        surveys: &Surveys,
    ) -> Result<Settling, Problem> {
        let (document, is_named) = (self.document.as_deref(), self.collision.len() >= PLACE_DIGITS);
        let disputes = FormatDispute::all(dossier, document);
        if let Some(format) = FormatDispute::plan(&disputes, self).filter(|_| is_named) {
            return format.map(|rewrite| Settling::Mending(Mending { sentence: None, rewrite }));
        }
        let answers = AnswerDispute::all(dossier, document);
        if let Some(answer) = AnswerDispute::plan(&answers, self).filter(|_| is_named) {
            return answer.map(Settling::Answer);
        }
        let mut layouts = Layout::all(dossier, document);
        if let Some(mending) = is_named.then(|| layouts.find_map(|it| it.plan(self))).flatten() {
            return mending.map(Settling::Mending);
        }
        let places = surveys.places(dossier);
        match Repeat::plan(&Repeat::all(dossier, document, &places), self).filter(|_| is_named) {
            Some(pruning) => pruning.map(Settling::Pruning),
            None => self.plan(dossier, places).map(Box::new).map(Settling::Choice),
        }
    }

    fn plan(&self, dossier: &Dossier, places: Vec<Place>) -> Result<Choice, Problem> {
        let mut places = within(places, self.document.as_deref());
        let start = self.collision.get(..PLACE_DIGITS).unwrap_or(&self.collision);
        places.retain(|place| place_id(dossier, place).starts_with(start));
        let hint = "`tideline collisions` lists them as they are now";
        let several = || Kind::Invalid.because("several collisions begin that way", hint);
        if places.len() > 1 && start == self.collision {
            return Err(several());
        }
        let found = collisions_at(dossier, &places[..places.len().min(LISTED)]);
        let described = found.map(|(index, it)| (describe(dossier, &places[index], &it), it));
        let mut matches = described.filter(|it| it.0.id.starts_with(&self.collision));
        let (shown, collision) = match (matches.next(), matches.next()) {
            (Some(found), Some(other)) if found.0.id != other.0.id => return Err(several()),
            (Some(found), _) => found,
            (None, _) => {
                let cause = "that collision has been settled, or its text has changed";
                return Err(Kind::NotFound.because(cause, hint));
            }
        };
        let missing = || Kind::Invalid.because("that collision has no such wording", hint);
        let text = self.text.as_ref().unwrap_or(&shown.text);
        let hunks = diff::changed_words(&shown.text, text).into_iter();
        let changes = Vec::from_iter(
            hunks.map(|it| struck::narrowed(&shown.text, &shown.struck, (it.old, &text[it.new]))),
        );
        let ruling = match (self.wording, &self.text) {
            (None, _) => Ruling::Changed(&changes),
            (Some(at), None) => Ruling::Wording(collision.wordings.get(at).ok_or_else(missing)?),
            (Some(_), Some(_)) => {
                return Err(Kind::Invalid.because("both a wording and a text", "give only one"));
            }
        };
        Ok(dossier.plan_choice(&collision, ruling)?)
    }
}

impl Collisions {
    /// Counts some more, and lists as many as there is room for.
    pub(crate) fn add(&mut self, mut more: impl ExactSizeIterator<Item = Collision>) {
        self.total += more.len();
        let size = |it: &Collision| it.text.len() * (1 + it.wordings.len());
        let mut bytes: usize = self.listed.iter().map(size).sum();
        while self.listed.len() < LISTED
            && bytes <= LISTED_BYTES
            && let Some(next) = more.next()
        {
            bytes += size(&next);
            self.listed.push(next);
        }
    }

    /// Quotes the first few, which takes no reading of their history.
    fn quoted(dossier: &Dossier, places: &[Place]) -> Self {
        let quote = |place: &Place| {
            let (root, at) = (place.document.root, dossier.position_of(place.first));
            let sentence = || {
                let positions = dossier.sentences_around(root, at..at);
                let mut collision = core::Collision::default();
                (collision.root, collision.positions) = (root, at..positions.end);
                collision
            };
            let mut quoted =
                describe(dossier, place, &place.lines.clone().unwrap_or_else(sentence));
            quoted.id.truncate(PLACE_DIGITS);
            quoted
        };
        Self {
            total: places.len(),
            listed: places.iter().take(LISTED_BRIEFLY).map(quote).collect(),
        }
    }

    pub(crate) fn at(dossier: &Dossier, places: &[Place]) -> Self {
        let (mut listed, mut bytes) = (Vec::<Collision>::new(), 0);
        let mut unlisted = places.len();
        for (index, found) in collisions_at(dossier, places) {
            let is_within = |it: &&Place| {
                it.document.root == found.root
                    && dossier.position_of(it.first) < found.positions.end.max(1)
            };
            let later = places[index + 1..].iter().take_while(is_within);
            unlisted -=
                1 + later.filter(|it| it.lines.is_none() && places[index].lines.is_none()).count();
            let described = describe(dossier, &places[index], &found);
            bytes += described.text.len();
            let others =
                described.wordings.iter().flat_map(|it| &it.elsewhere).chain(&described.elsewhere);
            bytes += others.map(|it| it.text.len()).sum::<usize>();
            bytes += described.left_behind.iter().map(|it| it.text.len()).sum::<usize>();
            bytes += described.wordings.iter().map(|wording| wording.text.len()).sum::<usize>();
            listed.push(described);
            if listed.len() == LISTED || bytes > LISTED_BYTES {
                break;
            }
        }
        Self { total: listed.len() + unlisted, listed }
    }
}

/// The collisions at some places, in order. Several may be one, which comes with the index of the first.
fn collisions_at<'a>(
    dossier: &'a Dossier,
    places: &'a [Place],
) -> impl Iterator<Item = (usize, core::Collision)> + 'a {
    let sentences = Vec::from_iter((0..places.len()).filter(|&it| places[it].lines.is_none()));
    let firsts = sentences.iter().map(|&it| places[it].first).collect();
    let found = dossier.collisions_on_threads_at(threads_for(dossier), firsts);
    let mut found = found.map(move |(nth, it)| (sentences[nth], it)).peekable();
    places.iter().enumerate().filter_map(move |(index, place)| match &place.lines {
        Some(lines) => Some((index, lines.clone())),
        None => found.next_if(|it| it.0 == index),
    })
}

fn within(mut places: Vec<Place>, document: Option<&str>) -> Vec<Place> {
    places.retain(|place| document.is_none_or(|id| place.document.id.to_string() == id));
    places
}

/// A hash of the name that every peer has for a collision's first character.
fn place_id(dossier: &Dossier, place: &Place) -> String {
    let (insertion, chars) = dossier.graph().origin(place.first);
    let name = format!("{} {}", dossier.graph().id(insertion), place.first - chars.start);
    blake3::hash(name.as_bytes()).to_string()
}

fn describe(dossier: &Dossier, place: &Place, collision: &core::Collision) -> Collision {
    let (view, striking) = (dossier.now(), dossier.striking(collision.root));
    let chars = dossier.chars_at(collision.root, collision.positions.clone());
    let documents = if collision.elsewhere.is_empty() { Vec::new() } else { view.documents() };
    let passage = |&(root, ref positions): &(Char, Range<u32>), chars: &[Char]| {
        let document = documents.iter().find(|it| it.root == root);
        Elsewhere {
            document: document.map(|it| it.id.to_string()).unwrap_or_default(),
            document_name: document.map(|it| it.name.clone()).unwrap_or_default(),
            at: positions.start,
            text: dossier.spell_with_heads(chars),
            struck: struck::stretches(chars.iter().copied(), dossier.striking(root).as_ref()),
        }
    };
    let present = |it: &(Char, Range<u32>)| {
        passage(it, &Vec::from_iter(dossier.chars_at(it.0, it.1.clone())))
    };
    let elsewhere = Vec::from_iter(collision.elsewhere.iter().map(present));
    let wordings = Vec::from_iter(collision.wordings.iter().map(|wording| {
        Wording {
            authors: wording.authors.iter().map(|&key| Person::of(&view, key)).collect(),
            text: wording.text.clone(),
            struck: struck::stretches(wording.chars.iter().copied(), striking.as_ref()),
            elsewhere: collision
                .elsewhere
                .iter()
                .zip(&wording.elsewhere)
                .map(|it| passage(it.0, it.1))
                .collect(),
        }
    }));
    let text = dossier.text_at(collision.root, collision.positions.clone());
    let first = place_id(dossier, place);
    let others = wordings.iter().flat_map(|it| &it.elsewhere).chain(&elsewhere);
    let texts = Vec::from_iter(wordings.iter().map(|it| &it.text).chain(others.map(|it| &it.text)));
    let identity = serde_json::json!([first, text, texts]).to_string();
    let rest = blake3::hash(identity.as_bytes()).to_string();
    Collision {
        id: format!("{}{}", &first[..PLACE_DIGITS], &rest[PLACE_DIGITS..]),
        document: place.document.id.to_string(),
        document_name: place.document.name.clone(),
        at: collision.positions.start,
        text,
        struck: struck::stretches(chars, striking),
        follows_exclusion: collision.follows_exclusion,
        follows_move: collision.follows_move,
        left_behind: remnants(dossier, collision),
        elsewhere,
        misplacement: dossier
            .was_marked_by_import(collision)
            .then_some(Misplacement::ImportedFormats),
        wordings,
    }
}

fn remnants(dossier: &Dossier, collision: &core::Collision) -> Vec<Remnant> {
    let here = collision.remains().iter().filter(|&&it| dossier.root_of(it) == collision.root);
    let positions = Vec::from_iter(here.map(|&it| dossier.position_of(it)));
    let line_around = |at: u32| {
        let end = dossier.length(collision.root).min(at + NEAR_CHARS);
        let [before, after] = [at.saturating_sub(NEAR_CHARS)..at, at..end]
            .map(|it| dossier.text_at(collision.root, it));
        before.rsplit('\n').take(1).chain(after.split('\n').take(1)).collect()
    };
    let remnant = |run: &[u32]| Remnant {
        line: line_around(run[run.len() - 1]),
        at: run[0],
        text: dossier.text_at(collision.root, run[0]..run[0] + run.len() as u32),
    };
    positions.chunk_by(|one, next| one + 1 == *next).map(remnant).collect()
}
