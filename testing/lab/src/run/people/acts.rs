//! What people do to a dossier.
//!
//! Whoever has a running peer acts through its API, as a user would. What that refuses, and all that
//! is done by people with no running peer, the lab signs with their key, as they could themselves.

use std::{
    rc::Rc,
    slice,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tideline_core::{Act, ActError, Deed, Founding, Key, Log, Op, Role, Setting, View};
use tideline_harness::Refused;

use crate::{
    run::{Run, stage::Case},
    script::{self, Create, Line, PASTE_CHARS},
    world::{self, World},
};

impl Run<'_> {
    pub fn create(
        &mut self,
        Create { dossier, by, admins, trustees, quorum }: &Create,
    ) -> Result<()> {
        let founder = self.stage.key(by);
        let [others, mut trustees] =
            [admins, trustees].map(|names| self.stage.keys(names.as_deref().unwrap_or_default()));
        if trustees.is_empty() {
            trustees.push(founder);
        }
        let mut admins = vec![founder];
        for &admin in others.iter().chain(&trustees) {
            if !admins.contains(&admin) {
                admins.push(admin);
            }
        }
        let quorum = quorum.unwrap_or(trustees.len() / 2 + 1).try_into()?;
        let sole = Founding::sole(founder, world::secret(self.stage.seed, &format!("/{dossier}")));
        let founding = Founding { admins, trustees, quorum, ..sole };
        let mut world = World::create(founding, self.stage.people[by].secret)?;
        world.edit(founder, None, &world.dossier().now().set(Setting::Title(dossier.clone())))?;
        self.stage.cases.insert(dossier.clone(), Rc::new(Case::new(world)));
        self.push(slice::from_ref(by))
    }

    pub fn grant(
        &mut self,
        dossier: &str,
        by: &String,
        to: &[String],
        role: script::Role,
    ) -> Result<()> {
        let role = Option::<Role>::from(role).context("`none` is no role to grant")?;
        let granter = self.stage.key(by);
        self.stage.keys(to).into_iter().try_for_each(|who| {
            let request = ("grant", json!({"who": who.to_string(), "role": role.as_str()}));
            let regardless = |_: &View| Some(Deed::Grant(who, role));
            self.act(dossier, by, &request, |view| view.plan_grant(granter, who, role), regardless)
        })
    }

    pub fn revoke(&mut self, dossier: &str, by: &String, whom: &[String]) -> Result<()> {
        let remover = self.stage.key(by);
        self.stage.keys(whom).into_iter().try_for_each(|who| {
            let request = ("revoke", json!({"who": who.to_string()}));
            let regardless = |view: &View| Some(Deed::Revoke(who, last_operations(view, who)));
            self.act(
                dossier,
                by,
                &request,
                |view| view.plan_removal(remover, who, None),
                regardless,
            )
        })
    }

    pub fn confirm(&mut self, dossier: &str, by: &String, whom: &[String]) -> Result<()> {
        let confirmer = self.stage.key(by);
        self.stage.keys(whom).into_iter().try_for_each(|who| {
            let request = ("confirm", json!({"who": who.to_string()}));
            let regardless = |view: &View| {
                let revocations = view.ledger().revocations_of(who).iter().rev();
                let mut ops = revocations.map(|&entry| view.graph().op_of(entry));
                ops.find(|&op| view.holds(op)).map(Deed::Endorse)
            };
            self.act(
                dossier,
                by,
                &request,
                |view| view.plan_confirmation(confirmer, who),
                regardless,
            )
        })
    }

    pub fn bulk(&mut self, step: &script::Bulk) -> Result<()> {
        let usual = world::Bulk::default();
        let bulk = world::Bulk {
            ops: step.ops,
            seed: self.seed_or_default(step.seed),
            author_skew: step.author_skew.unwrap_or(usual.author_skew),
            spot: step.spot.unwrap_or(usual.spot),
            run: step.run.unwrap_or(usual.run),
            deletes: step.deletes.unwrap_or(usual.deletes),
            paste_share: step.paste_share.unwrap_or(usual.paste_share),
            paste_chars: step.paste_chars.unwrap_or(PASTE_CHARS),
            merge_every: step.merge_every.unwrap_or(usual.merge_every),
            source: None,
        };
        self.pull(&step.dossier, &step.authors)?;
        let authors = self.stage.keys(&step.authors);
        let case = self.desk(&step.dossier, &step.authors)?;
        authors.iter().for_each(|&author| case.judge_intent(author, false));
        case.world.bulk(&authors, &bulk)?;
        self.push(&step.authors)
    }

    /// Does a permission act. Someone whom `plan` refuses signs `regardless` instead.
    fn act(
        &mut self,
        dossier: &str,
        by: &String,
        request: &(&str, Value),
        plan: impl FnOnce(&View) -> Result<Act, ActError>,
        regardless: impl FnOnce(&View) -> Option<Deed>,
    ) -> Result<()> {
        if self.act_as_user(dossier, by, request)?.is_some() {
            return Ok(());
        }
        let (actor, key) = (slice::from_ref(by), self.stage.key(by));
        self.pull(dossier, actor)?;
        let case = self.desk(dossier, actor)?;
        ensure!(case.is_held_by(key), "{by} does not hold `{dossier}`");
        let view = case.world.seen(case.world.view(key));
        if !is_named(&view, by, key, Role::Admin) {
            return Ok(());
        }
        let act = match plan(&view) {
            Ok(act) => act,
            Err(refusal) => {
                let is_forbidden = matches!(refusal, ActError::NotAllowed { .. });
                let deed = regardless(&view).ok_or(refusal)?;
                if is_forbidden {
                    case.honesty.suspect(&case.world, key);
                }
                vec![deed].into()
            }
        };
        case.world.act(key, None, |_| Ok(act))?;
        self.push(actor)
    }

    /// Sends a request to the running peer of `by`, if there is one and it is willing.
    pub fn act_as_user(
        &mut self,
        dossier: &str,
        by: &String,
        (verb, request): &(&str, Value),
    ) -> Result<Option<Op>> {
        // The lab cannot falsify a running peer's clock, and twins must differ in nothing else.
        let mut checks = self.script.lines().iter().filter_map(Line::check);
        let is_skewed = self.line().clock_skew_s != 0;
        let machine = self.era.machines.get_mut(by).filter(|it| it.remote.is_up() && !is_skewed);
        let Some(machine) = machine.filter(|_| checks.all(|(_, check)| check.twin.is_none()))
        else {
            return Ok(None);
        };
        let name = match machine.remote.sign(self.stage.case(dossier).id(), verb, request) {
            Err(error) if error.is::<Refused>() => return Ok(None),
            signed => signed?,
        };
        machine.has_secrets = true;
        self.pull(dossier, slice::from_ref(by))?;
        let op = self.stage.case(dossier).world.graph().locate(&name);
        op.map(Some)
            .with_context(|| format!("{by} acknowledged an operation that it does not hold"))
    }

    /// A dossier in which `actors` are about to sign, by their own clocks.
    pub fn desk(&mut self, dossier: &str, actors: &[String]) -> Result<&mut Case> {
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs();
        let claimed_s = now_s.saturating_add_signed(self.line().clock_skew_s);
        let case = self.stage.case_for(dossier, actors)?;
        case.world.set_clock(claimed_s.try_into().unwrap_or(u32::MAX));
        Ok(case)
    }
}

/// Whether a version names `who` with at least this role. If not, nothing that they signed would be
/// well formed, so their step comes to nothing and the script goes on.
pub(super) fn is_named(view: &View, name: &str, who: Key, role: Role) -> bool {
    let mut seats = view.ledger().seats_of(who).iter().filter(|seat| seat.role >= role);
    let is_named = seats.any(|seat| view.holds(view.graph().op_of(seat.grant)));
    if !is_named {
        eprintln!("{name} has never been named {role}, so every peer would refuse this step");
    }
    is_named
}

/// The tips of all that a version holds by one author.
fn last_operations(view: &View, who: Key) -> Vec<Op> {
    let graph = view.graph();
    let branches = [Log::Edits, Log::Permissions].map(|log| graph.branches_of(who, log));
    let last = |&branch| Some(graph.branch(branch).op_at(view.seqs(branch).last()?));
    graph.cut_of(branches.into_iter().flatten().filter_map(last)).tips(graph)
}
