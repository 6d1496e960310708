//! Finding words in the exhibits of one dossier.

use std::{collections::HashMap, sync::Arc, time::Duration};

use super::{
    Finding, Findings, Inquiry, Within, index,
    matching::matches,
    prepared::Prepared,
    quoting::quote,
    shelf::Shelf,
    shelving::{Condition, Stock},
    texts::Listed,
};
use crate::{Problem, Service, notes::Priority};

/// A search reads exhibits, and looks again, at most so often: others may arrive, or a volume prove damaged.
const ROUNDS: usize = 3;

impl Inquiry {
    /// Those that have not been read yet are read first, but for no longer than any `patience`.
    pub(super) async fn in_exhibits(
        &self,
        service: &Service,
        exhibits: Arc<[Listed]>,
        patience: Option<Duration>,
    ) -> Result<Findings, Problem> {
        let mut rounds = if patience.is_some() { 1 } else { ROUNDS };
        loop {
            let (inquiry, own, listed) = (self.clone(), service.clone(), exhibits.clone());
            let is_last = rounds == 0 && patience.is_none();
            let look =
                move || own.with_stock(inquiry.id, |it| inquiry.on_shelf(it, &listed, is_last));
            let findings = service.run_as(Priority::Asked, self.id, look).await??;
            if findings.exhibits_to_read == 0 || rounds == 0 {
                return Ok(findings);
            }
            rounds -= 1;
            match patience {
                Some(patience) => service.shelve_within(self.id, exhibits.clone(), patience).await,
                None => service.shelve(self.id, exhibits.clone(), Priority::Asked).await?,
            }
        }
    }

    /// If this `is_last`, what is still to be read is named.
    fn on_shelf(
        &self,
        stock: &mut Stock,
        exhibits: &[Listed],
        is_last: bool,
    ) -> Result<Findings, Problem> {
        let mut findings = Findings::default();
        while let Err(damaged) = self.matches_in(&stock.shelf, exhibits, &mut findings.results) {
            stock.shelf.discard(damaged)?;
        }
        for (exhibit, condition) in exhibits.iter().zip(stock.conditions(exhibits)) {
            let is_named_pdf = || exhibit.folded_name.contains(".pdf");
            let (reason, is_pdf) = match condition {
                Condition::Read(entry) => (entry.gap.as_deref(), entry.is_pdf),
                Condition::Absent => (Some("is not on this laptop"), is_named_pdf()),
                Condition::Hindered(why) => (Some(why), is_named_pdf()),
                Condition::Unread if is_last => (Some("has only just arrived"), is_named_pdf()),
                Condition::Unread => {
                    findings.exhibits_to_read += 1;
                    continue;
                }
            };
            let Some(reason) = reason else { continue };
            findings.unsearched_exhibits += 1;
            findings.unsearched_pdfs += usize::from(is_pdf);
            findings.unsearched.push(self.unsearched(
                Some(hex::encode(exhibit.id)),
                &exhibit.name,
                reason.into(),
            ));
        }
        Ok(findings)
    }

    /// Sets `found` to the matches, in the order of the exhibits. It fails with the number of a damaged volume.
    fn matches_in(
        &self,
        shelf: &Shelf,
        exhibits: &[Listed],
        found: &mut Vec<Finding>,
    ) -> Result<(), usize> {
        let (question, mut candidates, mut volumes) =
            (index::question(&self.query), HashMap::new(), Vec::new());
        found.clear();
        for (nth, volume) in shelf.volumes.iter().enumerate().filter(|_| self.most > 0) {
            let (entries, file) = shelf.consult(volume, question.as_deref()).ok_or(nth)?;
            candidates.extend(entries.into_iter().map(|it| (it.exhibit, (nth, it))));
            volumes.push(file);
        }
        for exhibit in exhibits {
            let finding = |within| {
                self.finding(within, hex::encode(exhibit.id), &exhibit.name, exhibit.is_deleted)
            };
            if found.len() < self.most && self.query.fits(&exhibit.folded_name) {
                found.push(finding(Within::ExhibitName).naming());
            }
            let room = self.most - found.len();
            let Some(&(nth, entry)) = candidates.get(&exhibit.id).filter(|_| room > 0) else {
                continue;
            };
            let bytes = volumes[nth].read(entry.bytes.clone()).ok_or(nth)?;
            let text = Prepared::decode(&bytes).map_err(|_| nth)?;
            for (span, is_apart) in
                matches(&text, &self.query, room).in_order().into_iter().take(room)
            {
                let part = text.part_at(span.start);
                let (page, place) =
                    (entry.is_pdf.then_some(part + 1), text.label(part).map(String::from));
                found.push(Finding {
                    page,
                    place,
                    ..finding(Within::Exhibit).quoting(quote(&text, span, None), is_apart)
                });
            }
        }
        Ok(())
    }
}
