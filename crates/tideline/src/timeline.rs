//! The versions that this peer has held, and how a request gives one.
//!
//! | Written as | It is |
//! |---|---|
//! | An operation's id | That operation and its past, which read the same on every peer |
//! | A [`Position`] | One set of ids. If the peer cannot find just that set, the request fails. |
//! | A number | The first so many operations to arrive here, as `status` counts them |
//!
//! Setting work aside changes none of them, since that work is loaded for any version in which it counted.
//! A number comes to mean something else if the home is restored or fetched afresh.

use std::cell::{Cell, LazyCell};

use serde::Serialize;
use tideline_core::{
    Digest, Dossier, Op, View,
    graph::{Cut, Name},
};
use tideline_node::Manifest;
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, Viewed, lookup, service::Desk};

/// A version that this peer has held.
#[derive(Serialize, ToSchema)]
pub struct Position {
    /// Gives that version in a request, and never any other.
    pub version: String,
    /// How many operations this peer then held.
    pub operations: u32,
}

/// A copy of a dossier, with the order in which its operations arrived.
pub(crate) struct Timeline<'a> {
    pub dossier: &'a Dossier,
    order: &'a Order,
    /// Whether an answer has failed for want of the work that is set aside.
    wants_set_aside: Cell<bool>,
}

/// What is needed besides a copy to number its operations as `status` counts them.
#[derive(Clone, Default)]
pub(crate) struct Order {
    manifest: Manifest,
}

impl Order {
    pub fn of_loan(loan: &tideline_node::Loan) -> Self {
        Self { manifest: loan.manifest.clone() }
    }

    fn of(desk: &Desk) -> Self {
        Self { manifest: desk.open.manifest().clone() }
    }
}

impl<'a> Timeline<'a> {
    pub fn new(dossier: &'a Dossier, order: &'a Order) -> Self {
        Self { dossier, order, wants_set_aside: Cell::new(false) }
    }

    /// The operations of the version that a request gives. Set-aside work that did not count in it
    /// may be left out.
    pub fn find(&self, typed: &str) -> Result<Cut, Problem> {
        let graph = self.dossier.graph();
        if let Ok(count) = typed.parse() {
            self.first(count)
        } else if let Some((count, digest)) = parse_position(typed) {
            let version = self.first(count)?;
            let cause = "this computer's copy has been replaced since that version was shown";
            (self.view(version.clone()).essentials_digest() == digest)
                .then_some(version)
                .ok_or_else(|| Kind::Conflict.because(cause, "reload, and look again"))
        } else {
            Ok(graph.history(self.operations(&[typed])?))
        }
    }

    /// Finds operations by their ids, among the work that is set aside too.
    pub fn operations(&self, typed: &[impl AsRef<str>]) -> Result<Vec<Op>, Problem> {
        let found = lookup::operations(self.dossier.graph(), typed);
        found.or_else(|missing| self.require_whole().and(Err(missing)))
    }

    /// The position after so many operations, or the present one if there are no more.
    pub fn position(&self, count: u32) -> Result<Position, Problem> {
        let operations = count.min(self.total());
        let digest = self.view(self.first(operations)?).essentials_digest();
        Ok(Position { version: format!("{operations}-{digest}"), operations })
    }

    /// Whether an operation is not in this copy, and may be among the work that is set aside.
    pub fn is_aside(&self, name: &Name) -> bool {
        self.order.manifest.may_hold(self.dossier.graph(), name)
    }

    /// The manifest of the work that is set aside.
    pub fn manifest(&self) -> &Manifest {
        &self.order.manifest
    }

    pub fn view(&self, version: Cut) -> View<'a> {
        let is_present = version.covers(&self.dossier.graph().whole());
        if is_present { self.dossier.now() } else { self.dossier.at(version) }
    }

    /// Gives how many operations this peer held once it had a certain one.
    pub fn counter(&self) -> impl Fn(Op) -> u32 {
        let places = LazyCell::new(|| self.order.manifest.arrivals().places(self.dossier.graph()));
        move |op| places[op.0 as usize] + 1
    }

    /// Fails unless this copy has all that is set aside. [`Service::view_past`] then tries again with that.
    pub fn require_whole(&self) -> Result<(), Problem> {
        if self.order.manifest.absent_operations(self.dossier.graph()) == 0 {
            return Ok(());
        }
        self.wants_set_aside.set(true);
        Err(Kind::Conflict.because("the dossier has just changed", "try again"))
    }

    /// The same for a version that is without its set-aside work, unless none of that counted in it.
    pub fn require_all_that_counted(&self, version: &Cut) -> Result<(), Problem> {
        let reads_alike = self.order.manifest.is_excluded_in(&self.view(version.clone()));
        if reads_alike { Ok(()) } else { self.require_whole() }
    }

    fn total(&self) -> u32 {
        let graph = self.dossier.graph();
        graph.end().0 + self.order.manifest.absent_operations(graph) as u32
    }

    /// The first so many operations to arrive, as [`Timeline::find`] gives them.
    pub fn first(&self, count: u32) -> Result<Cut, Problem> {
        let (graph, arrivals) = (self.dossier.graph(), self.order.manifest.arrivals());
        if count >= self.total() {
            return Ok(graph.whole());
        }
        let count = count.max(1);
        let version = arrivals.first(graph, count);
        if arrivals.absent_among_first(graph, count) > 0 {
            self.require_all_that_counted(&version)?;
        }
        Ok(version)
    }
}

/// A position is the digest of the ids that decide what it shows, and a count by which to find them.
fn parse_position(typed: &str) -> Option<(u32, Digest)> {
    let (count, digest) = typed.split_once('-')?;
    Some((count.parse().ok()?, digest.parse().ok()?))
}

impl Service {
    /// As [`Service::view`], for an answer about past versions. If one of those needs the work that is
    /// set aside, it is worked out again with that.
    pub(crate) async fn view_past<R: Send + 'static>(
        &self,
        dossier: &str,
        answer: impl Fn(&Timeline) -> Result<R, Problem> + Clone + Send + 'static,
    ) -> Result<Viewed<R>, Problem> {
        if let Some(viewed) = self.view_loaded_past(dossier, answer.clone()).await? {
            return Ok(viewed);
        }
        let mut order = self.with(dossier, |desk| Ok(Order::of(desk))).await?;
        let answer = move |whole: &Dossier| {
            order.manifest.forget_absent(whole.graph());
            answer(&Timeline::new(whole, &order))
        };
        self.view_whole(dossier, answer).await
    }

    /// Whether any of a dossier's work is set aside.
    pub(crate) async fn has_set_aside(&self, dossier: &str) -> Result<bool, Problem> {
        let count =
            |desk: &mut Desk| Ok(desk.open.manifest().absent_operations(desk.dossier().graph()));
        Ok(self.with(dossier, count).await? > 0)
    }

    /// Brings back the work that is set aside if `seek` needs it, so that a plan can then refer to it.
    /// Returns what that plan needs for its own [`Timeline`].
    pub(crate) async fn load_past(
        &self,
        dossier: &str,
        seek: impl FnOnce(&Timeline) -> Result<(), Problem> + Send + 'static,
    ) -> Result<Order, Problem> {
        let is_loaded = self.view_loaded_past(dossier, seek).await?.is_some();
        let load = move |desk: &mut Desk| {
            let order = Order::of(desk);
            if !is_loaded {
                desk.open.bring_back()?;
            }
            Ok(order)
        };
        self.with(dossier, load).await
    }

    /// Gives no answer if that needs the work that is set aside.
    async fn view_loaded_past<R: Send + 'static>(
        &self,
        dossier: &str,
        answer: impl FnOnce(&Timeline) -> Result<R, Problem> + Send + 'static,
    ) -> Result<Option<Viewed<R>>, Problem> {
        let copy =
            |desk: &mut Desk| Ok((desk.dossier().clone(), Order::of(desk), desk.open.flaw()));
        let (copy, order, flaw) = self.with(dossier, copy).await?;
        let queue = self.queues.of(copy.id());
        let attempt = move || {
            let timeline = Timeline::new(&copy, &order);
            match answer(&timeline) {
                _ if timeline.wants_set_aside.get() => Ok(None),
                answer => answer.map(|value| Some(Viewed { value, flaw })),
            }
        };
        queue.run(attempt).await?
    }
}
