//! Carrying out a move: one exact and whole cut is copied, written at once, and pointed at.

use tideline_core::{Dossier, Op, OpId, Role};
use tideline_node::{Founded, OpenDossier, Peer};
use tideline_store::Records;

use super::{
    Move,
    attempts::{self, Attempt},
    company::Company,
    contents::Contents,
    cut::CopiedCut,
    pointer::is_work,
};
use crate::{
    Kind, Problem, Service,
    content::surveys::Surveys,
    service::{Desk, random_bytes},
};

/// How often a move begins again because the mover has signed something while it was copying.
const RESTARTS: usize = 4;

/// What a move would copy, and who would come along.
pub(super) struct Plan {
    /// The old dossier as it is.
    now: Dossier,
    /// The same, unless the mover has been removed. Then it is as it was before that.
    pub copy: Dossier,
    /// The surveys that fit the copy.
    pub surveys: Surveys,
    pub company: Company,
}

/// A move that lacks only its writes.
struct Prepared {
    attempt: Attempt,
    /// The new dossier, unless an interrupted attempt has written it.
    founded: Option<Founded>,
    /// The attempts whose dossiers were written, and are out of date.
    outdated: Vec<Attempt>,
}

impl Service {
    /// Plans a move of the dossier as it is now, if this person may make one.
    pub(super) async fn plan_move(
        &self,
        dossier: &str,
        mut request: Move,
    ) -> Result<Plan, Problem> {
        let observe = move |desk: &mut Desk| {
            desk.require_sound()?;
            let ouster = desk.dossier().ouster_of(desk.me());
            if ouster.is_none() {
                desk.require(Role::Admin)?;
            } else if !request.despite_removal {
                let hint = "if the dossier has been taken over, `tideline move --despite-removal` \
                            escapes with the work as it was before that";
                return Err(Kind::Forbidden.because("you are no longer an admin", hint));
            }
            // A second copy would lack all that was written in the first, and split the members.
            if desk.dossier().now().sound_pointer().is_some() && !request.despite_earlier_move {
                let hint = "join the new one with `tideline follow`, or first undo that move with \
                            `tideline move --call-off`; to split from it, give --despite-earlier-move";
                return Err(Kind::Conflict.because("that dossier has moved already", hint));
            }
            let inheritance = desk.open.inheritance().cloned();
            Ok((desk.dossier().clone(), desk.open.report().barred, inheritance, ouster))
        };
        let (mut now, barred, inheritance, ouster) = self.with(dossier, observe).await?;
        let mut surveys = self.surveys.clone();
        if ouster.is_some() {
            // What the removal excluded may have been set aside.
            (now, surveys) = (self.whole_copy(dossier).await?, Surveys::default());
        }
        // A bar outlasts an accepted loss, and would not bind the new dossier.
        let own = now.now().own_bars().everyone;
        request.without.extend(barred.iter().chain(&own).map(ToString::to_string));
        let (me, struck) = (self.peer.key(), self.struck_keys());
        let plan = move || {
            let mut copy = now.clone();
            if let Some(ouster) = ouster.map(|it| now.ouster_of(me).unwrap_or(it)) {
                copy = now.before(&ouster)?;
                let left = Company::left_by(&ouster, &copy.now(), &now.now(), &request)?;
                request.without.extend(left.iter().map(ToString::to_string));
            }
            let members = struck.iter().filter(|&&key| copy.roster().role(key).is_some());
            request.without.extend(members.map(ToString::to_string));
            let company = Company::of(&copy.now(), me, &request)?;
            let company = company.without_the_barred(&copy.now(), inheritance, request)?;
            Ok(Plan { now, copy, surveys, company })
        };
        self.aside(plan).await?
    }

    /// Moves the dossier `old`, if its people would be those whose outline was `shown`.
    pub(super) async fn make_move(
        &self,
        old: OpId,
        request: Move,
        shown: Option<String>,
    ) -> Result<OpId, Problem> {
        let (name, records) = (old.to_string(), self.peer.home().dossier_records(&old.0));
        for _ in 0..=RESTARTS {
            let plan = self.plan_move(&name, request.clone()).await?;
            if shown.as_ref().is_some_and(|shown| *shown != plan.company.outline()) {
                return Err(Kind::Conflict.because(
                    "the people have changed, and this would no longer do what you were shown",
                    "nothing was made; ask again to see anew. With --only, nobody else can be added",
                ));
            }
            let (peer, kept) = (self.peer.clone(), records.clone());
            let prepare = move || Prepared::of(&peer, &kept, &plan);
            let Prepared { attempt, founded, outdated } =
                self.queues.of(old).run(prepare).await??;
            let (peer, new) = (self.peer.clone(), attempt.id());
            // This comes first, since nothing would carry it over once the pointer is signed.
            self.keep_exhibits_like(old, new).await?;
            let names_everyone = !request.only.is_empty();
            // Both writes are in one turn of the old dossier, so nothing is signed between them. The
            // pointer comes last, so that nobody hears of a dossier that does not exist.
            let write = move |desk: &mut Desk| {
                desk.require_sound()?;
                if !attempt.cut.is_current(desk.dossier(), desk.me()) {
                    return Ok(false);
                }
                if !names_everyone {
                    desk.open.hold_successors_while_listening()?;
                }
                founded.map_or(Ok(()), |founded| peer.establish(&founded))?;
                attempt
                    .cut
                    .point(desk, new)
                    .map(|()| true)
                    .map_err(|problem| unpointed(problem, old))
            };
            if self.with(&name, write).await? {
                // The move is made, and the files follow when they are next wanted.
                _ = self.share_exhibits(old, new).await;
                self.retire(outdated, new).await?;
                return self.aside(move || attempts::finish(&records)).await?.map(|()| new);
            }
        }
        let cause = "you kept changing the dossier while it was being copied";
        Err(Kind::Conflict.because(cause, "nothing was made; stop typing, and move it again"))
    }

    /// Gives `new` the files of `old` that it lists. Its members may be other people, so no others go.
    pub(super) async fn share_exhibits(&self, old: OpId, new: OpId) -> Result<(), Problem> {
        self.keep_exhibits_like(old, new).await?;
        let copy = self.copy(&new.to_string()).await?;
        let listed = move || copy.now().exhibits().into_iter().map(|it| it.attachment).collect();
        Ok(self.peer.share_attachments(old, new, self.aside(listed).await?).await?)
    }

    /// A laptop that keeps every file of the old dossier goes on to keep those of the new.
    async fn keep_exhibits_like(&self, old: OpId, new: OpId) -> Result<(), Problem> {
        if self.peer.keeps_exhibits(old) {
            self.peer.set_keeps_exhibits(new, true).await?;
        }
        Ok(())
    }

    /// Shares the files of a dossier that was made by a move, if its mover is trusted. Its files would not
    /// follow by themselves if the old one's pointer is missing or in doubt, as it is after an escape.
    pub(crate) async fn bring_exhibits_along(&self, new: OpId) -> Result<(), Problem> {
        let source = |open: &mut OpenDossier| open.inheritance()?.source();
        match self.peer.with(new, source).await?.filter(|it| it.is_mover_trusted) {
            Some(old) => self.share_exhibits(old.dossier, new).await,
            None => Ok(()),
        }
    }

    /// Points the dossiers of outdated attempts at `new`. One in which anything has been written is
    /// left as it is, with an alert, because that work is nowhere else.
    async fn retire(&self, outdated: Vec<Attempt>, new: OpId) -> Result<(), Problem> {
        for attempt in outdated {
            let point = move |desk: &mut Desk| {
                let graph = desk.dossier().graph();
                let mut later = attempt.operations.max(1)..graph.end().0;
                if later.any(|op| is_work(&graph.piece(Op(op)))) {
                    return Ok(());
                }
                CopiedCut::of(desk.dossier(), desk.dossier(), desk.me()).point(desk, new)
            };
            self.with(&attempt.id().to_string(), point).await?;
        }
        Ok(())
    }
}

impl Prepared {
    fn of(peer: &Peer, records: &Records, plan: &Plan) -> Result<Self, Problem> {
        let Plan { now, copy, surveys, company } = plan;
        let (me, outline) = (peer.key(), company.outline());
        let mut outdated = attempts::read(records)?;
        outdated.retain(|it| peer.home().log_file(&it.dossier).exists());
        let fits = |it: &mut Attempt| it.outline == outline && it.cut.is_current(now, me);
        if let Some(attempt) = outdated.pop_if(fits) {
            return Ok(Self { attempt, founded: None, outdated });
        }
        let contents = Contents::of(copy, &surveys.places(copy));
        let salt =
            tideline_core::Founding::dated_salt(random_bytes()?, tideline_node::unix_millis());
        let founded = peer.found(company.founding(salt), |author| {
            company.admit(author, copy).and_then(|()| contents.write(author))
        })?;
        let (dossier, operations) = (founded.id.0, founded.operations);
        let attempt = Attempt { dossier, operations, outline, cut: CopiedCut::of(copy, now, me) };
        attempts::write(records, &[outdated.as_slice(), std::slice::from_ref(&attempt)].concat())?;
        Ok(Self { attempt, founded: Some(founded), outdated })
    }
}

/// Adds to the reason why a pointer could not be signed that the new dossier has been made.
fn unpointed(problem: Problem, old: OpId) -> Problem {
    let hint = format!(
        "the new dossier is made, but nobody is pointed at it; put that right, and run `tideline \
         move {old:.12}` again"
    );
    Problem { hint, ..problem }
}
