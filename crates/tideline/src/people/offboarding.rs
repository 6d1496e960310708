//! A clerk's part: signing the strike of a leaver's keys, and gathering the offices' reports.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tideline_core::Key;
use tideline_node::PeerTicket;
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use super::{
    enquiries::Question,
    muster::{Attendance, Steward},
    office::Report,
    rolls::{Findings, Receipt, SeatState, alias},
    strikes::{Strike, Told},
};
use crate::{Kind, Problem, Service, kept::Text, permissions::admission::Entrant};

/// How many offices are asked at once.
const AT_ONCE: usize = 64;
/// How long each is given. It takes about five seconds to find that the line to one which has restarted is dead.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long the deciding signature waits for the stewards who are online.
const STEWARDS_PATIENCE: Duration = Duration::from_secs(5);
const REVIEW: Duration = Duration::from_millis(250);

/// Strikes someone's keys, or reports on them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Offboard {
    /// Her card, or one whole key.
    pub who: String,
    /// Whether to sign nothing, and only report.
    #[serde(default)]
    pub report: bool,
}

/// Where someone's removal stands.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Offboarded {
    /// That of the card or key.
    pub fingerprint: String,
    /// How many clerks have signed for every key. It takes two.
    pub signatures: usize,
    /// Whether every key is validly struck. No office reports on one before that.
    pub is_struck: bool,
    /// Whether every state is final, no office is silent, no steward is awaited, and no other key of hers
    /// is left.
    pub done: bool,
    /// The offices that did not answer, that do not heed the strike, or that were restored and may lack rolls.
    pub silent: Vec<String>,
    /// How many stewards have reported on all their dossiers since the strike.
    pub stewards_heard: usize,
    /// Those who have not. She may be in dossiers of theirs that are not listed here.
    pub stewards_awaited: Vec<Steward>,
    /// Each key in each dossier that an office or this computer knows of.
    pub dossiers: Vec<Receipt>,
}

/// Adds the user's signature as a clerk, unless only a report is asked for, and tells every office.
pub async fn offboard(
    service: &Service,
    Offboard { who, report }: Offboard,
) -> Result<Offboarded, Problem> {
    let (leaver, own) = (Entrant::read(who.trim(), None)?, service.affairs.cooperative.get());
    if !own.clerks.contains(&Text(service.peer.key())) {
        let hint = "a clerk loads the cooperative's file with `tideline steward cooperative.json`";
        return Err(Kind::Forbidden.because("your key is not a clerk's", hint));
    } else if own.offices.is_empty() {
        let cause = "the cooperative's file lists no office, so nobody would hear of this";
        return Err(Kind::Conflict.because(cause, "list one, and load the file again"));
    }
    let (keys, mut offices) =
        (&leaver.keys, Vec::from_iter(own.offices.iter().map(|it| it.0.clone())));
    if !report {
        // A clerk's word on her own key is that key's own, and would be enough by itself.
        if keys.contains(&service.peer.key()) {
            return Err(
                Kind::Invalid.because("that is your own key", "two other clerks must do this")
            );
        }
        let strikes = keys.iter().map(|&key| Strike::sign(service.peer.signer(), key));
        service.keep_strikes(strikes.collect(), |_| false).await?;
    }
    service.reach_for_peers(&Vec::from_iter(&offices)).await?;
    let all = BTreeSet::from_iter(offices.iter().map(PeerTicket::key));
    let held = || Vec::from_iter(service.affairs.strikes.get().on(keys).cloned());
    // Offices do not talk to each other, so a signature that only one has goes to all in a second round.
    for _ in 0..2 {
        let given = held();
        let question = Question::Offboard {
            keys: keys.iter().copied().map(Text).collect(),
            strikes: given.clone(),
        };
        for told in service.ask_offices::<Told>(&mut offices, &question).await {
            service.keep_strikes(told.signatures, |key| keys.contains(&key)).await?;
        }
        if held() == given {
            break;
        }
    }
    let (struck, strikes) = (service.struck_keys(), held());
    let is_struck = keys.iter().all(|key| struck.contains(key));
    let signers = |&key: &Key| {
        let on_it =
            strikes.iter().filter(|it| it.key() == key && own.clerks.contains(&Text(it.by())));
        on_it.filter(|it| !struck.contains(&it.by())).count()
    };
    let signatures = keys.iter().map(signers).min().unwrap_or(0);
    let until =
        Instant::now() + if report || !is_struck { Duration::ZERO } else { STEWARDS_PATIENCE };
    loop {
        let (dossiers, whole, stewards) =
            service.gather_reports(&mut offices, keys, is_struck).await;
        let is_out = |it: &Receipt| it.state == SeatState::Final;
        let silent = Vec::from_iter(all.difference(&whole).map(Key::to_string));
        let is_all_out = dossiers.iter().all(is_out) && stewards.awaited.is_empty();
        if is_all_out && !dossiers.is_empty() || Instant::now() >= until {
            let has_word = !dossiers.is_empty() || !stewards.heard.is_empty();
            let has_no_other = dossiers.iter().all(|it| it.other_keys.is_empty());
            return Ok(Offboarded {
                fingerprint: leaver.fingerprint(),
                signatures,
                is_struck,
                done: is_struck && is_all_out && has_no_other && has_word && silent.is_empty(),
                silent,
                stewards_heard: stewards.heard.len(),
                stewards_awaited: stewards.awaited.into_iter().collect(),
                dossiers,
            });
        }
        sleep(REVIEW).await;
    }
}

impl Service {
    /// Asks some offices, and leaves among them only those that answered, in the order of the answers.
    async fn ask_offices<T: DeserializeOwned>(
        &self,
        offices: &mut Vec<PeerTicket>,
        question: &Question,
    ) -> Vec<T> {
        let ask = |office: PeerTicket| async move {
            let answer = timeout(PATIENCE, self.ask(&office, question)).await.ok()?.ok()?;
            Some((office, answer))
        };
        let answers = stream::iter(std::mem::take(offices)).map(ask).buffer_unordered(AT_ONCE);
        let answered;
        (*offices, answered) = answers.collect::<Vec<_>>().await.into_iter().flatten().unzip();
        answered
    }

    /// Where `keys` stand, the offices whose word on that is whole, and which stewards have given theirs.
    async fn gather_reports(
        &self,
        offices: &mut Vec<PeerTicket>,
        keys: &[Key],
        is_struck: bool,
    ) -> (Vec<Receipt>, BTreeSet<Key>, Attendance) {
        let question = Question::Report(keys.iter().copied().map(Text).collect());
        let (mut findings, mut whole) = (Findings::default(), BTreeSet::new());
        let reports = self.ask_offices::<Report>(offices, &question).await;
        let mut stewards = Attendance::default();
        for (office, mut report) in offices.iter().zip(reports) {
            // An office that heeds other clerks reports on nothing.
            let heeds = report.attendance.is_some() || !is_struck;
            whole.extend((heeds && !report.is_catching_up).then(|| office.key()));
            stewards.merge(report.attendance.unwrap_or_default());
            findings.copies.append(&mut report.findings.copies);
            findings.rolls.append(&mut report.findings.rolls);
        }
        let mut receipts = findings.verdicts();
        // The clerk's own copy may be stale, so it speaks only for a dossier that nobody else does.
        let mut own = if is_struck { self.receipts_of_copies(keys).await } else { Vec::new() };
        own.retain(|own| receipts.iter().all(|it| it.dossier != own.dossier));
        receipts.append(&mut own);
        for summary in self.peer.glance().await.0 {
            let alias = alias(summary.id);
            for receipt in receipts.iter_mut().filter(|it| it.dossier == alias) {
                (receipt.dossier, receipt.name) = (summary.id.to_string(), summary.title.clone());
            }
        }
        (receipts, whole, stewards)
    }
}
