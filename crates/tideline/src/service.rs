//! What every handler works with: the peer, and one dossier of it at a time.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Author, Dossier, Key, Op, OpId, Permissions, Refusal, Role,
    graph::{Cut, Name},
};
use tideline_node::{Error, Event, Flaw, OpenDossier, Peer, Summary};
use tideline_store::{Home, Records};
use tokio::sync::broadcast::Receiver;
use utoipa::ToSchema;

use crate::{
    Damage, Problem,
    backup::Backups,
    content::surveys::Surveys,
    editor::session::Writers,
    exhibits::tree::LastTree,
    lookup,
    network::Activity,
    permissions::quotas,
    queues::{Queue, Queues},
};

/// A peer, ready to be asked things. Clones are the same service.
#[derive(Clone)]
pub struct Service {
    pub(crate) peer: Peer,
    pub(crate) activity: Arc<Activity>,
    pub(crate) affairs: Arc<crate::people::Affairs>,
    pub(crate) backups: Arc<Backups>,
    pub(crate) writers: Writers,
    pub(crate) surveys: Surveys,
    pub(crate) shelving: Arc<crate::search::Shelving>,
    pub(crate) notes: Arc<crate::notes::Notes>,
    pub(crate) queues: Queues,
    pub(crate) last_tree: LastTree,
    /// For slow work that reads no text.
    general_queue: Arc<Queue>,
}

impl Service {
    /// Serves this peer. It stays offline until [`Service::go_online`], or a request that needs the
    /// network.
    pub fn new(peer: Peer) -> Self {
        peer.lend_on_closing(crate::news::note_closed);
        Self {
            affairs: Arc::new(crate::people::Affairs::new(peer.home())),
            peer,
            notes: Arc::default(),
            shelving: Arc::default(),
            activity: Arc::default(),
            backups: Arc::default(),
            writers: Writers::default(),
            surveys: Surveys::kept(),
            queues: Queues::default(),
            last_tree: LastTree::default(),
            general_queue: Arc::default(),
        }
    }

    /// The home that it runs on.
    pub fn home(&self) -> &Home {
        self.peer.home()
    }

    /// How many dossiers are loaded.
    pub fn dossiers_in_memory(&self) -> usize {
        self.peer.open_dossiers().len()
    }

    /// Each change to a dossier from now on, and how many operations it has so far.
    pub async fn watch(&self, dossier: &str) -> Result<(Receiver<Event>, u32), Problem> {
        self.with(dossier, |desk| Ok((desk.open.watch(), desk.dossier().graph().end().0))).await
    }

    /// The id of a dossier that is here. A whole id is found without a look at any other dossier.
    pub async fn find(&self, typed: &str) -> Result<OpId, Problem> {
        if let Ok(id) = typed.parse::<OpId>()
            && self.peer.home().has_dossier(&id.0)
        {
            return Ok(id);
        }
        // Nearly every request comes here, and each would otherwise hold a copy of the search.
        Box::pin(self.find_by_name(typed)).await
    }

    async fn find_by_name(&self, typed: &str) -> Result<OpId, Problem> {
        let (summaries, unreadable) = self.peer.glance().await;
        // A name passes to the dossier that its bearer has moved to, once that is here.
        let keeps_its_name = |old: &Summary| {
            let has_taken_it = |new: &Summary| {
                let is_the_latest = new.complete && new.moved_to != Some(old.id);
                old.has_moved_to(new, self.peer.key()) && new.title == old.title && is_the_latest
            };
            !summaries.iter().any(has_taken_it)
        };
        let named =
            summaries.iter().map(|it| (it.id, it.title.as_deref().filter(|_| keeps_its_name(it))));
        let last_named = unreadable.iter().map(|it| (it.id, it.title.as_deref()));
        let found = lookup::dossier(typed, named.chain(last_named));
        // A dossier that cannot be loaded may be the one that is meant, under a name that it cannot tell.
        match (found, unreadable.into_iter().find(|it| it.title.is_none())) {
            (Err(problem), Some(nameless)) if problem.kind == crate::Kind::NotFound => {
                let Problem { kind, cause, hint, .. } = nameless.error.into();
                Err(kind
                    .because(format!("{}, unless it is this one: {cause}", problem.cause), hint))
            }
            (found, _) => found,
        }
    }

    /// As [`Service::find`], but a whole id may be of a dossier that has yet to arrive.
    pub(crate) async fn find_or_await(&self, typed: &str) -> Result<OpId, Problem> {
        match typed.parse() {
            Ok(id) => Ok(id),
            Err(_) => self.find(typed).await,
        }
    }

    /// What this home keeps about a dossier, besides its operations.
    pub(crate) async fn records(&self, dossier: &str) -> Result<Records, Problem> {
        Ok(self.peer.home().dossier_records(&self.find(dossier).await?.0))
    }

    /// Answers a request from a copy of a dossier. However long that takes, no save waits for it.
    pub(crate) async fn view<R: Send + 'static>(
        &self,
        dossier: &str,
        answer: impl FnOnce(&Dossier) -> Result<R, Problem> + Send + 'static,
    ) -> Result<Viewed<R>, Problem> {
        let copy = |desk: &mut Desk| Ok((desk.dossier().clone(), desk.open.flaw()));
        let (copy, flaw) = self.with(dossier, copy).await?;
        let _in_hand = self.peer.take_in_hand(copy.id());
        self.queues.of(copy.id()).run(move || Ok(Viewed { value: answer(&copy)?, flaw })).await?
    }

    /// Plans some edits on a copy of a dossier, and then signs them as of that version: they do not
    /// claim to have seen what arrived meanwhile. A dossier has one plan made at a time, so that a
    /// request which is sent twice sees the outcome of the first.
    pub(crate) async fn plan_and_sign<P: Send + 'static, T: Send + 'static>(
        &self,
        dossier: &str,
        plan: impl FnOnce(&Dossier) -> Result<P, Problem> + Send + 'static,
        sign: impl FnOnce(&mut Desk, P) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let queue = self.queues.of(self.find(dossier).await?);
        let _until_signed = queue.planning.lock().await;
        let copy = |desk: &mut Desk| desk.require(Role::Editor).map(|()| desk.dossier().clone());
        let copy = self.with_complete(dossier, copy).await?;
        let last = Op(copy.graph().end().0 - 1);
        let last_id = copy.graph().id(last);
        let counted = copy.now().counted_edits();
        let plan = queue.run(move || plan(&copy)).await??;
        let carry_out = move |desk: &mut Desk| {
            desk.require(Role::Editor)?;
            // A plan refers to characters by handle, and loading a dossier afresh can change those.
            // Nor may it build on work that has been excluded since.
            let graph = desk.dossier().graph();
            if last >= graph.end()
                || graph.id(last) != last_id
                || !desk.dossier().now().counted_edits().covers(&counted)
            {
                return Err(
                    crate::Kind::Conflict.because("the dossier has just changed", "try again")
                );
            }
            desk.planned_on = Some(counted);
            sign(desk, plan)
        };
        self.with(dossier, carry_out).await
    }

    /// A dossier as it is now, which later changes do not touch.
    pub(crate) async fn copy(&self, dossier: &str) -> Result<Dossier, Problem> {
        self.with(dossier, |desk| Ok(desk.dossier().clone())).await
    }

    /// As [`Service::copy`], with the excluded work that is set aside, which can take a second or two.
    pub(crate) async fn whole_copy(&self, dossier: &str) -> Result<Dossier, Problem> {
        Ok(self.whole_copy_and(dossier, |_| Ok(())).await?.0)
    }

    /// A [whole copy](Service::whole_copy), and what `read` finds at the moment that it is taken.
    pub(crate) async fn whole_copy_and<T: Send + 'static>(
        &self,
        dossier: &str,
        read: fn(&mut Desk) -> Result<T, Problem>,
    ) -> Result<(Dossier, T), Problem> {
        let begin = move |desk: &mut Desk| Ok((read(desk)?, desk.open.whole_copy()));
        let (found, work) = self.with(dossier, begin).await?;
        if let Some(copy) = self.aside(work).await?? {
            return Ok((copy, found));
        }
        let what_is_left = move |desk: &mut Desk| {
            desk.open.bring_back()?;
            Ok((desk.dossier().clone(), read(desk)?))
        };
        self.with(dossier, what_is_left).await
    }

    /// As [`Service::view`], from a [whole copy](Service::whole_copy).
    pub(crate) async fn view_whole<R: Send + 'static>(
        &self,
        dossier: &str,
        answer: impl FnOnce(&Dossier) -> Result<R, Problem> + Send + 'static,
    ) -> Result<Viewed<R>, Problem> {
        let earlier = self.with(dossier, |desk| Ok(desk.open.flaw())).await?;
        let copy = self.whole_copy(dossier).await?;
        // Reading what is set aside may itself find damage.
        let flaw = earlier.or(self.with(dossier, |desk| Ok(desk.open.flaw())).await?);
        self.queues.of(copy.id()).run(move || Ok(Viewed { value: answer(&copy)?, flaw })).await?
    }

    /// Runs slow work on a thread that no dossier is waiting for. Work whose cost follows a dossier's
    /// text belongs in that dossier's own [`Queue`].
    pub(crate) async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.general_queue.run(work).await
    }

    /// Does something with a dossier, during which nothing else happens to it. Saves wait for it,
    /// so its cost must not grow with the dossier: whatever does belongs in [`Service::view`].
    pub(crate) async fn with<T: Send + 'static>(
        &self,
        dossier: &str,
        work: impl FnOnce(&mut Desk) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        self.with_id(self.find(dossier).await?, work).await
    }

    /// As [`Service::with`], for work that needs a complete copy, and so [awaits](Peer::await_completion) one.
    pub(crate) async fn with_complete<T: Send + 'static>(
        &self,
        dossier: &str,
        work: impl FnOnce(&mut Desk) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let id = self.find(dossier).await?;
        self.peer.await_completion(id).await;
        self.with_id(id, work).await
    }

    /// [Awaits](Peer::await_completion) a complete copy for a request that names a `stretch` of a document by its position and
    /// length. Those were counted in the text that was here before, so it fails if the rest of the copy has changed that.
    pub(crate) async fn await_same_text(
        &self,
        id: OpId,
        document: &str,
        stretch: (u32, u32),
    ) -> Result<(), Problem> {
        let half = self.peer.await_completion(id).await;
        let Some(half) = half.filter(|_| stretch != (0, 0)) else { return Ok(()) };
        let document = document.to_owned();
        let compare = move |whole: &Dossier| {
            let [before, after] = [&half, whole].map(|it| {
                let view = it.now();
                lookup::named_document(&view, &document).ok().map(|root| view.text(root))
            });
            let cause = "your copy was not complete, and that text has changed as the rest came";
            (before == after)
                .then_some(())
                .ok_or_else(|| crate::Kind::Conflict.because(cause, "read it again, and retry"))
        };
        self.view(&id.to_string(), compare).await.map(drop)
    }

    /// As [`Service::with`], for a dossier that has been found.
    pub(crate) async fn with_id<T: Send + 'static>(
        &self,
        id: OpId,
        work: impl FnOnce(&mut Desk) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let me = self.peer.key();
        self.peer.with(id, move |open| work(&mut Desk { open, me, planned_on: None })).await?
    }

    /// As [`Service::with`], but ahead of the saves that are waiting.
    pub(crate) async fn with_first<T: Send + 'static>(
        &self,
        dossier: &str,
        work: impl FnOnce(&mut Desk) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let (id, me) = (self.find(dossier).await?, self.peer.key());
        self.peer.with_first(id, move |open| work(&mut Desk { open, me, planned_on: None })).await?
    }
}

/// What was read from a copy of a dossier.
#[derive(Clone, Debug)]
pub struct Viewed<T> {
    /// The answer.
    pub value: T,
    /// What that copy lacks, if it is not whole and sound. The answer may then be partial.
    pub flaw: Option<Flaw>,
}

/// An open dossier, with the person who is working on it.
pub(crate) struct Desk<'a> {
    pub open: &'a mut OpenDossier,
    me: Key,
    /// The edits that counted when what is to be signed was planned, if that was on a copy.
    planned_on: Option<Cut>,
}

/// Operations that are signed and durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Signed {
    /// The id of the one that was asked for, or of the first if that took several.
    pub op: String,
    /// The name by which other peers can be asked to await the last, and so all of them.
    pub name: String,
    /// Why colleagues will not get them soon, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

impl Desk<'_> {
    pub fn me(&self) -> Key {
        self.me
    }

    pub fn dossier(&self) -> &Dossier {
        self.open.dossier()
    }

    pub fn require_complete(&self) -> Result<(), Problem> {
        if self.open.is_complete() { Ok(()) } else { Err(Error::Incomplete.into()) }
    }

    /// Fails unless this copy is whole and sound, and says what it lacks and what to do. Whatever
    /// would be wrong for want of that must ask here, in the job that takes its copy or signs.
    pub fn require_sound(&self) -> Result<(), Problem> {
        match self.open.flaw() {
            None => Ok(()),
            Some(_) => Err(Damage::of(self.open).map_or(Error::Incomplete.into(), Problem::from)),
        }
    }

    /// Fails unless what this person signs with that role would count.
    pub fn require(&self, role: Role) -> Result<(), Problem> {
        self.require_applied(role)?;
        self.require_no_announced_removal()
    }

    /// Fails unless it would count here. Typing that the editor has taken is saved on those terms, since
    /// it may be older than word of a removal.
    pub fn require_applied(&self, role: Role) -> Result<(), Problem> {
        self.require_complete()?;
        Ok(self.dossier().now().require(self.me, role)?)
    }

    pub fn sign<T>(
        &mut self,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T, Problem> {
        Ok(self.open.sign(|author| {
            self.planned_on.iter().for_each(|version| author.recorder().planned_on(version));
            write(author)
        })?)
    }

    /// Runs `work`, whose edits are saved [together](OpenDossier::together).
    pub fn together<T>(&mut self, work: impl FnOnce(&mut Desk) -> T) -> Result<T, Problem> {
        let me = self.me;
        Ok(self.open.together(|open| work(&mut Desk { open, me, planned_on: None }))?)
    }

    /// The receipt for `op`, which was just signed.
    pub fn signed(&self, op: Op) -> Signed {
        let graph = self.dossier().graph();
        let name = spell(&graph.name(Op(graph.end().0 - 1)));
        Signed { op: graph.id(op).to_string(), name, caveat: self.caveat() }
    }

    /// Why colleagues will not soon get what the user has just signed, if that is known.
    pub fn caveat(&self) -> Option<String> {
        let Permissions { roster, applied_roster, .. } = self.dossier().permissions();
        if applied_roster.role(self.me).is_some() && roster.role(self.me).is_none() {
            Some("A removal of you has been seen, so this may be excluded.".into())
        } else if self.dossier().now().sound_pointer().is_some() {
            Some("This dossier has moved, and this will not go to the new one.".into())
        } else {
            self.open.is_own_work_waiting().then(|| quotas::OWN_WORK_WAITS.into())
        }
    }
}

/// How the API writes the name of an operation.
pub fn spell(name: &Name) -> String {
    let mut bytes = Vec::new();
    name.encode(&mut bytes);
    hex::encode(bytes)
}

/// A secret from the system's source of randomness.
pub fn random_bytes() -> Result<[u8; 32], Problem> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| crate::Kind::Failed.because(error, "try again"))?;
    Ok(bytes)
}
