//! Suggested changes: listing them, and making one. They are no part of the text until they are [accepted](super::answers).

use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Char, Dossier, Key, Op, Role, Suggested, SuggestedFormat, View};
use utoipa::{IntoParams, ToSchema};

use super::{formats::Formats, protocol::Moment, tokens::Token};
use crate::{
    Kind, Person, Problem, Service, Signed, Viewed, lookup, service::Desk, sharing::Limit,
};

/// A suggestion's place is sought so many characters either side of where it was said to be.
const SOUGHT_CHARS: u32 = 4096;

/// The suggestions that wait for an answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Suggestions {
    /// How many there are.
    pub total: usize,
    /// They are by document, and in reading order.
    pub listed: Vec<Suggestion>,
}

/// A change that someone has proposed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Suggestion {
    /// Names its present wording, so that nobody answers another unseen.
    pub op: String,
    /// Names it for life. That is the `op` of its first wording.
    pub id: String,
    /// The id of its document.
    pub document: String,
    /// Who signed it.
    pub author: Person,
    /// The name that a file gave its author, if it was imported. Nothing proves that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claimed_author: Option<String>,
    /// When it is said to have been written, in Unix seconds.
    pub claimed_at_s: u32,
    /// Its position in the present text.
    pub at: u32,
    /// How many characters there it would delete.
    pub delete: u32,
    /// How those read when it was made.
    pub was: String,
    /// What it would insert.
    pub insert: String,
    /// How that would look. Slot 1 is its first character, and slot 0 has the style of the line that it begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub formats: Option<Formats>,
    /// Whether the text has changed under it, so that it can only be rejected.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outdated: bool,
}

/// The wording in which a suggestion was accepted, which need not be its latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// The suggestion's `id`.
    pub id: String,
    /// The words that it replaced.
    pub was: String,
    /// Those that it put in their place.
    pub insert: String,
}

/// Whose suggestions to list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Within {
    /// The name or the id of one document.
    pub document: Option<String>,
}

/// Proposes to replace a stretch of a document.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Suggest {
    /// The document's name or id.
    pub document: String,
    /// Where the stretch starts.
    pub at: u32,
    /// How long it is.
    #[serde(default)]
    pub delete: u32,
    /// What is to take its place.
    #[serde(default)]
    pub insert: String,
    /// How that is to look, as in a [`Suggestion`].
    #[serde(default)]
    pub formats: Option<Formats>,
    /// The text there, by which the stretch is found if others' edits have moved it a little.
    #[serde(default)]
    pub context: Option<Context>,
    /// The earlier version in which the stretch is counted. No context is then needed.
    #[serde(default)]
    pub version: Option<Moment>,
    /// The `id` of one's own suggestion that this is a new wording of.
    #[serde(default)]
    pub rewords: Option<String>,
    /// Anything unique, which names the suggestion until its `id` is known. If a request with this token was saved,
    /// this one repeats or rewords it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// A wording that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SavedSuggestion {
    /// That wording.
    #[serde(flatten)]
    pub signed: Signed,
    /// The suggestion's `id`.
    pub id: String,
}

/// A stretch of text with some of what is on either side.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Context {
    /// What comes just before it.
    pub before: String,
    /// The stretch.
    pub was: String,
    /// What comes just after.
    pub after: String,
}

/// The suggestions that wait, in the documents that are not deleted.
pub async fn suggestions(
    service: &Service,
    dossier: &str,
    Within { document }: Within,
    limit: Limit,
) -> Result<Viewed<Suggestions>, Problem> {
    let list = move |dossier: &Dossier| {
        let (view, mut all) = (dossier.now(), dossier.suggestions());
        if let Some(document) = document {
            let root = lookup::named_document(&view, &document)?;
            all.retain(|it| it.root == root);
        }
        let total = all.len();
        let listed = limit.cut(dossier.graph(), all, |it| it.original);
        Ok(Suggestions {
            total,
            listed: listed.iter().map(|it| Suggestion::of(&view, it)).collect(),
        })
    };
    service.view(dossier, list).await
}

/// Signs a suggestion, and answers once it is durable. To repeat the request signs nothing more.
pub async fn suggest(
    service: &Service,
    dossier: &str,
    mut request: Suggest,
) -> Result<SavedSuggestion, Problem> {
    let id = service.find(dossier).await?;
    service.await_same_text(id, &request.document, (request.at, request.delete)).await?;
    let carry_out = move |desk: &mut Desk| {
        desk.require(Role::Editor)?;
        let token = request.token.as_deref().filter(|_| request.rewords.is_none());
        let token = Token::look_up(desk, token)?;
        let answered = token.saved(desk).and_then(|it| request.follow(desk.dossier(), it));
        let op = match answered {
            Some(op) => op,
            None => {
                let planned = request.plan(desk.dossier(), desk.me())?;
                match own_twin(desk.dossier(), desk.me(), &planned) {
                    Some(op) => op,
                    None => token.sign(desk, |author| author.suggest(planned))?,
                }
            }
        };
        let id = desk.dossier().graph().id(desk.dossier().original_wording(op)).to_string();
        Ok(SavedSuggestion { signed: desk.signed(op), id })
    };
    service.with_id(id, carry_out).await
}

impl Suggestion {
    pub(crate) fn of(view: &View, it: &core::Suggestion) -> Self {
        let (graph, Suggested { was, text, formats, claimed_author, claimed_at_s, .. }) =
            (view.graph(), it.suggested);
        let mut spans = core::Spans::default();
        formats.iter().for_each(|it| spans.set(it.attribute, it.slots.clone(), &it.value));
        Self {
            op: graph.id(it.op).to_string(),
            id: graph.id(it.original).to_string(),
            document: graph.id(graph.origin(it.root).0).to_string(),
            author: Person::of(view, graph.author(it.op)),
            claimed_author: Some(claimed_author.clone()).filter(|it| !it.is_empty()),
            claimed_at_s: *claimed_at_s,
            at: it.positions.start,
            delete: it.positions.len() as u32,
            was: was.clone(),
            insert: text.clone(),
            formats: (!formats.is_empty()).then(|| spans.into()),
            is_outdated: it.is_outdated,
        }
    }
}

impl Accepted {
    /// Those of one person's suggestions that have been accepted from an operation on.
    pub(super) fn since(dossier: &Dossier, me: Key, since: Op) -> Vec<Self> {
        let (graph, wordings) = (dossier.graph(), dossier.now().accepted_since(since));
        let describe = |op| {
            let Suggested { was, text, .. } = graph.suggested(op)?;
            let id = graph.id(dossier.original_wording(op)).to_string();
            Some(Self { id, was: was.clone(), insert: text.clone() })
        };
        wordings.into_iter().filter(|&op| graph.author(op) == me).filter_map(describe).collect()
    }
}

impl Suggest {
    /// Makes it a rewording of what its token has `saved`, unless that is rejected. Gives that wording instead, if it
    /// has these very words and has been answered.
    fn follow(&mut self, dossier: &Dossier, saved: Op) -> Option<Op> {
        let (graph, Suggested { was, text, .. }) =
            (dossier.graph(), dossier.graph().suggested(saved)?);
        let id = graph.id(dossier.original_wording(saved));
        let waits = dossier.waiting_wording(id).is_some();
        self.rewords = (waits || dossier.is_accepted(id)).then(|| id.to_string());
        (!waits && *text == self.insert && was.chars().count() == self.delete as usize)
            .then_some(saved)
    }

    fn plan(self, dossier: &Dossier, me: Key) -> Result<Suggested, Problem> {
        let Self { document, at, delete, insert, formats, context, version, rewords, .. } = self;
        let view = dossier.now();
        let root = lookup::named_document(&view, &document)?;
        let planned = if let Some(version) = version {
            let unknown = || Kind::Conflict.because("that version is not known here", "try again");
            let end = version.locate(dossier.graph(), 0).ok_or_else(unknown)?;
            let then = dossier.at(dossier.graph().before(end));
            let root = lookup::named_document(&then, &document)?;
            let positions = at..at.saturating_add(delete);
            let chars = then.shown_chars(root).flatten().take(positions.end as usize + 1);
            dossier.plan_suggestion_in((root, &Vec::from_iter(chars)), positions, insert)?
        } else {
            let at = context.map_or(Ok(at), |it| it.find(dossier, root, at))?;
            if delete as usize > core::limits::SUGGESTED_BYTES.min(dossier.length(root) as usize) {
                dossier.splice(root, at, delete)?;
                return Err(too_long());
            }
            dossier.plan_suggestion(root, at..at.saturating_add(delete), insert)?
        };
        let replaces = rewords.map(|id| own_wording(dossier, me, &id)).transpose()?;
        checked(Suggested { formats: suggested_formats(formats), replaces, ..planned })
    }
}

impl Context {
    /// Where the stretch starts: at `at` if it is there, or else at the one place nearby that reads so.
    fn find(&self, dossier: &Dossier, root: Char, at: u32) -> Result<u32, Problem> {
        let whole = format!("{}{}{}", self.before, self.was, self.after);
        let [lead, length] = [&self.before, &whole].map(|it| it.chars().count() as u32);
        let (start, end) =
            (at.saturating_sub(lead), at.saturating_sub(lead).saturating_add(length));
        if at >= lead && dossier.text_at(root, start..end) == whole {
            return Ok(at);
        }
        let from = start.saturating_sub(SOUGHT_CHARS);
        let near = dossier.text_at(root, from..end.saturating_add(SOUGHT_CHARS));
        let found = near.find(&whole).filter(|&it| near.rfind(&whole) == Some(it));
        let changed = || Kind::Conflict.because("the text there has just changed", "try again");
        Ok(from + near[..found.ok_or_else(changed)?].chars().count() as u32 + lead)
    }
}

pub(super) fn suggested_formats(formats: Option<Formats>) -> Vec<SuggestedFormat> {
    let spans = core::Spans::from(formats.unwrap_or_default());
    let format = |(attribute, slots, value): (_, _, &str)| SuggestedFormat {
        attribute,
        slots,
        value: value.into(),
    };
    spans.iter().map(format).collect()
}

/// Fails unless a suggestion proposes something, and is within the limits.
pub(super) fn checked(suggested: Suggested) -> Result<Suggested, Problem> {
    if suggested.was == suggested.text && (suggested.formats.is_empty() || suggested.was.is_empty())
    {
        let hint = "give some text to insert, or a number of characters to delete";
        return Err(Kind::Invalid.because("the suggestion would change nothing", hint));
    }
    suggested.fits().then_some(suggested).ok_or_else(too_long)
}

fn too_long() -> Problem {
    let cause = format!("a suggestion holds at most {} KiB", core::limits::SUGGESTED_BYTES >> 10);
    Kind::Invalid.because(cause, "suggest it in parts")
}

/// The present wording of one of this person's own suggestions, provided that it still waits.
fn own_wording(dossier: &Dossier, me: Key, id: &str) -> Result<Op, Problem> {
    let id = id.parse().ok();
    if id.is_some_and(|id| dossier.is_accepted(id)) {
        let hint = "its words are in the text now; suggest a change to those";
        return Err(Kind::Conflict.because("that suggestion has been accepted", hint));
    }
    let waiting = id.and_then(|id| dossier.waiting_wording(id));
    let own = waiting.filter(|&it| dossier.graph().author(it) == me);
    let cause = "no suggestion of yours with that id is waiting";
    own.ok_or_else(|| Kind::NotFound.because(cause, "it may have been answered; make a new one"))
}

/// This person's last edit, if it is the very suggestion that is planned, and still waits.
fn own_twin(dossier: &Dossier, me: Key, planned: &Suggested) -> Option<Op> {
    let graph = dossier.graph();
    let tips = graph.branches_of(me, core::Log::Edits).iter().map(|&it| graph.branch(it).tip());
    let (op, last) = tips.max().and_then(|op| Some((op, graph.suggested(op)?)))?;
    let alike = Suggested { claimed_at_s: 0, replaces: planned.replaces, ..last.clone() };
    let is_same = alike == *planned
        && planned.replaces.or(last.replaces).is_none_or(|_| planned.replaces == Some(op));
    let waits = dossier.waiting_wording(graph.id(dossier.original_wording(op))) == Some(op);
    (is_same && waits).then_some(op)
}
