//! Fetching an exhibit. A holder who lies, stalls, leaves or has only a part costs only time: the next
//! one is asked for the segments that are still missing. One who is slow gives way to a [quicker](Paces).

use std::{
    collections::{HashMap, VecDeque},
    future::pending,
    time::{Duration, Instant},
};

use tideline_core::{Exhibit, Key, OpId};
use tideline_store::blobs::PROVEN_SEGMENT_BYTES;
use tokio::{
    task::{JoinError, JoinSet},
    time::{sleep, timeout},
};

use super::{
    blob::blob_id,
    hubs::HubSearch,
    intake::Intake,
    paces::Paces,
    search::{Asked, Search},
    wire::{LACKING, Request, STORED},
};
use crate::{Error, OpenDossier, Peer, limits};

/// How widely a holder is sought.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effort {
    /// Among the members who are connected, and those known to hold it.
    Nearby,
    Everyone,
}

/// The holders of one exhibit.
struct Sources<'a> {
    peer: &'a Peer,
    dossier: OpId,
    exhibit: &'a Exhibit,
    search: Search,
    /// A holder who was found while another was being slow.
    replacement: Option<Key>,
    /// Those who have been slow, or have sent only a part. They are tried after the rest.
    fallbacks: VecDeque<Key>,
    /// How long each holder may take over a segment before a fallback has another try. It doubles
    /// whenever it runs out, or on a thin line no segment would ever be finished.
    patience: HashMap<Key, Duration>,
    paces: Paces,
    /// How often the connection to each holder has ended since they last sent anything.
    breaks: HashMap<Key, u32>,
}

impl Peer {
    /// Fetches an exhibit, unless it is here. When this returns, all of it is verified and durable. If
    /// it fails or is dropped, what has come is kept for the next call.
    pub async fn fetch_exhibit(&self, dossier: OpId, exhibit: &Exhibit) -> Result<(), Error> {
        let (mut hubs, mut lacking) = (HubSearch::new(self, dossier), vec![exhibit.clone()]);
        let (likely, connected) = (self.likely_holders(dossier, exhibit).await?, self.connected());
        if !likely.iter().any(|it| connected.contains(it)) {
            lacking = hubs.fetch(lacking, limits::LOCKER_HEAD_START).await?;
        }
        match self.fetch_with(Effort::Everyone, dossier, exhibit).await {
            Err(Error::NoHolder) => lacking = hubs.fetch(lacking, limits::EXHIBIT_STALL).await?,
            outcome => return outcome,
        }
        if lacking.is_empty() { Ok(()) } else { Err(hubs.give_up(&lacking).await) }
    }

    /// Those who are known to hold an exhibit, and whoever attached it.
    async fn likely_holders(&self, dossier: OpId, exhibit: &Exhibit) -> Result<Vec<Key>, Error> {
        let (known, id) = (self.availability(dossier, vec![exhibit.attachment]).await?, exhibit.id);
        let attacher = move |open: &mut OpenDossier| {
            let dossier = open.dossier();
            dossier.now().exhibit(id).map(|it| dossier.graph().author(it.attached))
        };
        Ok(known
            .into_iter()
            .flat_map(|it| it.holders)
            .chain(self.with(dossier, attacher).await?)
            .collect())
    }

    /// Those of some exhibits that are not here whole.
    pub async fn lacking_exhibits(
        &self,
        dossier: OpId,
        exhibits: Vec<Exhibit>,
    ) -> Result<Vec<Exhibit>, Error> {
        let found =
            self.availability(dossier, exhibits.iter().map(|it| it.attachment).collect()).await?;
        Ok(exhibits.into_iter().zip(found).filter(|it| !it.1.is_here()).map(|it| it.0).collect())
    }

    /// Fetches many exhibits. Gives those that could not be, and the reason.
    pub async fn fetch_exhibits(
        &self,
        dossier: OpId,
        mut exhibits: Vec<Exhibit>,
    ) -> Result<(Vec<Exhibit>, Error), Error> {
        let mut hubs = HubSearch::new(self, dossier);
        exhibits = self.fetch_at_hand(dossier, exhibits, &[], || true).await?;
        exhibits = hubs.fetch(exhibits, limits::LOCKER_HEAD_START).await?;
        // A wide search takes seconds, so one that fails stands for all the files.
        for _ in 0..limits::WIDE_SEARCHES {
            let Some(sample) = exhibits.last() else { break };
            let outcome = self.fetch_with(Effort::Everyone, dossier, sample).await;
            exhibits = self.fetch_at_hand(dossier, exhibits, &[], || true).await?;
            match outcome {
                Err(Error::NoHolder) => break,
                outcome => outcome?,
            }
        }
        exhibits = hubs.fetch(exhibits, limits::EXHIBIT_STALL).await?;
        let reason = hubs.give_up(&exhibits).await;
        Ok((exhibits, reason))
    }

    /// Fetches, for as long as they are wanted, those of some exhibits that are held by a member who is connected,
    /// or by one of some `others`, who are dialled. Gives the rest.
    pub(super) async fn fetch_at_hand(
        &self,
        dossier: OpId,
        exhibits: Vec<Exhibit>,
        others: &[Key],
        are_wanted: impl Fn() -> bool,
    ) -> Result<Vec<Exhibit>, Error> {
        if exhibits.is_empty() {
            return Ok(exhibits);
        }
        let attachments = Vec::from_iter(exhibits.iter().map(|it| it.attachment));
        let _kept_open = Vec::from_iter(others.iter().map(|&key| self.count_stream(key)));
        self.survey_holders_with(dossier, &attachments, others).await;
        let (connected, found) = (self.connected(), self.availability(dossier, attachments).await?);
        let (mut fetches, mut rest) = (JoinSet::<Result<_, Error>>::new(), Vec::new());
        let joined = |outcome: Result<_, JoinError>| outcome.unwrap_or(Err(Error::ShuttingDown));
        for (exhibit, found) in exhibits.into_iter().zip(found).filter(|it| !it.1.is_here()) {
            // Short files are fetched side by side, or their round trips would leave the line idle.
            let is_short =
                blob_id(&exhibit.attachment).segments() <= limits::SHORT_EXHIBIT_SEGMENTS;
            while fetches.len() >= if is_short { limits::SHORT_EXHIBITS_AT_ONCE } else { 1 } {
                rest.extend(fetches.join_next().await.map(joined).transpose()?.flatten());
            }
            if !found.holders.iter().any(|it| connected.contains(it)) || !are_wanted() {
                rest.push(exhibit);
                continue;
            }
            let peer = self.clone();
            fetches.spawn(async move {
                match peer.fetch_with(Effort::Nearby, dossier, &exhibit).await {
                    Err(Error::NoHolder) => Ok(Some(exhibit)),
                    outcome => outcome.map(|()| None),
                }
            });
        }
        while let Some(outcome) = fetches.join_next().await {
            rest.extend(joined(outcome)?);
        }
        Ok(rest)
    }

    pub(super) async fn fetch_with(
        &self,
        effort: Effort,
        dossier: OpId,
        exhibit: &Exhibit,
    ) -> Result<(), Error> {
        let Some(mut intake) = self.begin_intake(dossier, &exhibit.attachment).await? else {
            return Ok(());
        };
        let _place = self.0.transfers.downloads.acquire().await;
        let mut sources = Sources::seek(self, effort, dossier, exhibit).await?;
        let mut last_stream = None;
        while !intake.wanted().is_empty() {
            drop(last_stream);
            let holder = sources.next_holder().await.ok_or(Error::NoHolder)?;
            let link = self.link_to(holder);
            (intake, last_stream) = sources.take_from(holder, intake).await?;
            let used = last_stream.as_ref().map(|it| &it.link).or(link.as_ref());
            if used.is_some_and(|it| it.connection.is_closed()) {
                sources.forgive_break(holder);
            }
        }
        intake.finish().await?;
        if let Some(Asked { mut sender, .. }) = last_stream {
            let telling = async { sender.send(STORED).await.and(sender.finish().await) };
            _ = timeout(limits::HOLDER_SURVEY, telling).await;
        }
        Ok(())
    }
}

impl<'a> Sources<'a> {
    async fn seek(
        peer: &'a Peer,
        effort: Effort,
        dossier: OpId,
        exhibit: &'a Exhibit,
    ) -> Result<Self, Error> {
        let likely = match effort {
            Effort::Everyone => peer.likely_holders(dossier, exhibit).await?,
            Effort::Nearby => {
                let known = peer.availability(dossier, vec![exhibit.attachment]).await?;
                known.into_iter().flat_map(|it| it.holders).collect()
            }
        };
        let search = Search::among_likely(peer, dossier, blob_id(&exhibit.attachment), &likely);
        let search = if effort == Effort::Nearby { search.and_no_others() } else { search };
        let (fallbacks, patience, paces, breaks) = Default::default();
        Ok(Self {
            peer,
            dossier,
            exhibit,
            search,
            replacement: None,
            fallbacks,
            patience,
            paces,
            breaks,
        })
    }

    /// Takes all that one holder will send of what is missing. Also gives the stream, if there was one.
    async fn take_from(
        &mut self,
        holder: Key,
        mut intake: Intake,
    ) -> Result<(Intake, Option<Asked>), Error> {
        let mut wanted = intake.wanted();
        wanted.truncate(limits::RUNS_PER_REQUEST);
        let request = Request::Send { exhibit: self.exhibit.id, segments: wanted.clone() };
        let Some(mut stream) = self.peer.ask_about_exhibits(self.dossier, holder, request).await
        else {
            return Ok((intake, None));
        };
        let (mut has_sent, mut is_true) = (false, true);
        let mut left: u32 = wanted.iter().map(|run| run.end - run.start).sum();
        let (mut stint_began, mut left_then) = (Instant::now(), left);
        for segment in wanted.into_iter().flatten() {
            if stint_began.elapsed() >= limits::HOLDER_STINT && left < left_then {
                self.paces.note(holder, stint_began.elapsed() / (left_then - left));
                (stint_began, left_then) = (Instant::now(), left);
                self.replacement = self.better_than(holder, left).await;
                if self.replacement.is_some() {
                    break;
                }
            }
            left -= 1;
            let Some(frame) = self.next_frame(holder, &mut stream).await else { break };
            if frame != LACKING {
                (intake, is_true) = intake.write(segment, frame).await?;
                has_sent |= is_true;
            }
            if !is_true {
                break;
            }
        }
        if !is_true {
            self.breaks.insert(holder, limits::HOLDER_BREAKS);
        } else if has_sent {
            self.breaks.remove(&holder);
        }
        if is_true && (has_sent || self.replacement.is_some()) {
            self.fallbacks.push_back(holder);
        }
        Ok((if has_sent { intake.review().await? } else { intake }, Some(stream)))
    }

    /// Gives a holder another turn, whose connection has ended. Either side's network may have changed.
    fn forgive_break(&mut self, holder: Key) {
        let breaks = self.breaks.entry(holder).or_default();
        *breaks += 1;
        if *breaks <= limits::HOLDER_BREAKS && !self.fallbacks.contains(&holder) {
            self.fallbacks.push_back(holder);
        }
    }

    /// Who should take over from `holder` for so many segments: one who has been quicker, or is untried.
    async fn better_than(&mut self, holder: Key, segments: u32) -> Option<Key> {
        if let Some(quicker) = self.paces.quicker(holder, self.fallbacks.iter().copied()) {
            self.fallbacks.retain(|&other| other != quicker);
            return Some(quicker);
        } else if !self.paces.is_worth_a_trial(holder, segments) {
            return None;
        }
        timeout(limits::HOLDER_BATCH_PAUSE, self.search.next_or_newcomer()).await.ok()?
    }

    /// A holder's next frame, unless the stream ends, or is so slow that another holder takes over.
    async fn next_frame(&mut self, holder: Key, stream: &mut Asked) -> Option<Vec<u8>> {
        let frame = stream.receiver.receive(PROVEN_SEGMENT_BYTES);
        let frame = stream.motion.unless_stalled(limits::EXHIBIT_STALL, frame);
        let another = async {
            sleep(limits::SLOW_SEGMENT).await;
            let Some(another) = self.search.next().await else { return pending().await };
            another
        };
        // This gives a holder who has not been tried the time to be found first.
        let patience = self
            .patience
            .entry(holder)
            .or_insert(limits::SLOW_SEGMENT + limits::HOLDER_BATCH_PAUSE);
        tokio::select! {
            frame = frame => frame?.ok()?,
            another = another => {
                self.replacement = Some(another);
                None
            }
            () = sleep(*patience), if !self.fallbacks.is_empty() => {
                *patience *= 2;
                self.replacement = self.fallbacks.pop_front();
                None
            }
        }
    }

    async fn next_holder(&mut self) -> Option<Key> {
        if self.replacement.is_some() {
            return self.replacement.take();
        } else if self.fallbacks.is_empty() {
            return self.search.next().await;
        }
        let found = timeout(limits::HOLDER_BATCH_PAUSE, self.search.next()).await;
        found.ok().flatten().or_else(|| self.fallbacks.pop_front())
    }
}
