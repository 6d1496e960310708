//! Consent binds the exact act that was shown.
//!
//! A preview comes with an outline, and a yes hands that back. The operations in it are then signed as
//! they are. What the act's subjects have signed meanwhile is excluded and reported, and never stops
//! it. If anyone else has changed its effect, nothing is signed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tideline_core::{
    Digest, Dossier, Key, Malformed, Preview, Rehearsal, Signer,
    codec::{Put, Reader},
};

use super::{
    consequences::{Change, Effects, Work, by_author_uncounted},
    intention::Intention,
    plan::Plan,
};
use crate::{Kind, Problem, count};

/// All that is needed to sign a plan later, perhaps in another process.
pub(crate) struct Outline {
    /// Stands for what the person asked for.
    asked: Digest,
    rehearsal: Rehearsal,
    names: BTreeMap<Key, String>,
    removed: Option<Key>,
    /// Whether it drops a motion that the person has not named, which a plain yes never does.
    drops_unnamed: bool,
    /// Those whom the act was shown to remove or demote.
    subjects: BTreeSet<Key>,
    /// Stands for its effect, apart from what the subjects do.
    effect: Digest,
    /// Stands for all that it was shown to change at once.
    changes: Digest,
}

impl Outline {
    pub fn of(intention: &Intention, plan: &Plan) -> Result<Self, Problem> {
        let (at_once, with_quorum) = plan.previews()?;
        let subjects = subjects(plan, [&at_once].into_iter().chain(&with_quorum));
        Ok(Self {
            asked: asked(intention),
            rehearsal: plan.rehearsal(),
            names: plan.names.clone(),
            removed: plan.removed,
            drops_unnamed: !plan.unnamed.is_empty() || plan.unordered.iter().any(|it| !it.is_named),
            effect: effect(plan, &subjects),
            changes: digest(&changes(plan, &at_once)),
            subjects,
        })
    }

    /// The plan that was shown, on the dossier as it is now.
    pub fn plan<'a>(
        &self,
        intention: &Intention,
        dossier: &'a Dossier,
        signer: &'a Signer,
    ) -> Result<Plan<'a>, Problem> {
        if asked(intention) != self.asked {
            let cause = "nothing was signed, since that is not the act that was previewed";
            return Err(
                Kind::Conflict.because(cause, "give it just as for the preview, or ask again")
            );
        }
        if self.drops_unnamed {
            let cause =
                "nothing was signed, since that takes back a decision that you have not named";
            return Err(Kind::Conflict.because(cause, "ask again, and keep or drop each by name"));
        }
        let stale = || {
            Kind::Conflict.because(
                "the dossier has changed, and this would no longer do what you were shown",
                "nothing was signed; ask again to see anew",
            )
        };
        let mut plan = self.repeat(dossier, signer).map_err(|_| stale())?;
        plan.note_repeated_vote(intention);
        if plan.entries().chain(plan.repeated_vote).next().is_none() {
            return Err(stale());
        }
        if effect(&plan, &self.subjects) == self.effect { Ok(plan) } else { Err(stale()) }
    }

    fn repeat<'a>(&self, dossier: &'a Dossier, signer: &'a Signer) -> Result<Plan<'a>, Problem> {
        let mut plan = Plan::repeat(&self.rehearsal, dossier, signer)?;
        (plan.names, plan.removed) = (self.names.clone(), self.removed);
        Ok(plan)
    }

    /// If the subjects have signed more since the preview, what the act changes in `dossier`, in sentences.
    pub fn news(&self, dossier: &Dossier, signer: &Signer) -> Result<Vec<String>, Problem> {
        let plan = self.repeat(dossier, signer)?;
        let changes = changes(&plan, &plan.previews()?.0);
        if digest(&changes) == self.changes {
            return Ok(Vec::new());
        }
        let opening = "More arrived while you were deciding. You signed only what you were shown.";
        Ok([opening.into()].into_iter().chain(changes).collect())
    }

    pub fn parse(text: &str) -> Result<Self, Problem> {
        let outline = hex::decode(text).ok().and_then(|bytes| Self::decode(&bytes).ok());
        outline.ok_or_else(|| {
            Kind::Invalid.because("that is no preview's outline", "nothing was signed; ask again")
        })
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (mut from, most) = (Reader::new(bytes), bytes.len());
        let name = |from: &mut Reader| {
            Ok::<_, Malformed>((Key::decode(from)?, from.text(most, "a name")?.to_owned()))
        };
        let outline = Self {
            asked: Digest::decode(&mut from)?,
            rehearsal: Rehearsal::decode(&mut from)?,
            names: from.list(most, "names", name)?.into_iter().collect(),
            removed: from.option(Key::decode)?,
            drops_unnamed: from.flag()?,
            subjects: from.list(most, "subjects", Key::decode)?.into_iter().collect(),
            effect: Digest::decode(&mut from)?,
            changes: Digest::decode(&mut from)?,
        };
        from.finish().map(|()| outline)
    }
}

impl fmt::Display for Outline {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut out = self.asked.0.to_vec();
        self.rehearsal.encode(&mut out);
        out.put_list(&Vec::from_iter(&self.names), |(who, name), out| {
            out.put(&who.0);
            out.put_bytes(name.as_bytes());
        });
        out.put_option(self.removed, |who, out| out.put(&who.0));
        out.put_byte(self.drops_unnamed.into());
        out.put_list(&Vec::from_iter(&self.subjects), |who, out| out.put(&who.0));
        out.put(&self.effect.0);
        out.put(&self.changes.0);
        formatter.write_str(&hex::encode(out))
    }
}

/// Those whose revocation a plan signs or backs, and those who would lose their role with them.
fn subjects<'a>(plan: &Plan, outcomes: impl Iterator<Item = &'a Preview>) -> BTreeSet<Key> {
    let (ledger, before) = (plan.after.graph().ledger(), plan.before.permissions().roster);
    let revocations = plan.backed().filter(|&entry| ledger.is_revocation(entry));
    let revoked = revocations.filter_map(|entry| ledger.get(entry).who());
    let lowered = outcomes.flat_map(|outcome| {
        before.members().filter(|&(who, role)| outcome.roster.role(who) < Some(role))
    });
    let subjects = revoked.chain(lowered.map(|(who, _)| who)).chain(plan.removed);
    subjects.filter(|&who| who != plan.me()).collect()
}

fn asked(intention: &Intention) -> Digest {
    digest(&[serde_json::json!(intention).to_string()])
}

fn effect(plan: &Plan, subjects: &BTreeSet<Key>) -> Digest {
    let ledger = plan.after.graph().ledger();
    plan.after.effect_of(&Vec::from_iter(plan.entries().map(|entry| ledger.id(entry))), subjects)
}

/// What a plan changes at once, in sentences.
fn changes(plan: &Plan, preview: &Preview) -> Vec<String> {
    let view = plan.before.now();
    let people = Effects::people(&view, plan.me(), &plan.subjects(), preview);
    let [excluded, restored] =
        [&preview.excluded, &preview.restored].map(|it| by_author_uncounted(&view, it));
    let standing = |Change { person, before, after, .. }: &Change| match after {
        Some(standing) if after == before => {
            format!("{person} is still {standing}, whatever you were shown.")
        }
        Some(standing) => format!("{person} is now: {standing}."),
        None => format!("{person} has no seat."),
    };
    let work = |fate: &str, Work { author, edits, excerpt, .. }: &Work| {
        let excerpt = excerpt.as_ref().map_or(".".into(), |excerpt| format!(": {excerpt}"));
        format!("{fate} {} by {author}{excerpt}", count(*edits, "edit"))
    };
    let excluded = excluded.iter().map(|it| work("This excluded", it));
    let restored = restored.iter().map(|it| work("This brought back", it));
    people.iter().map(standing).chain(excluded).chain(restored).collect()
}

fn digest(sentences: &[String]) -> Digest {
    Digest(blake3::hash(sentences.join("\n").as_bytes()).into())
}

#[cfg(test)]
mod tests;
