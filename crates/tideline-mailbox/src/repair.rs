//! When a laptop reports its tips, which asks its colleagues to leave whatever it lacks.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::{Graph, Name},
};

use crate::{
    backoff::Backoff,
    label::{decode_names, encode_keys},
    limits,
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Repair {
    /// Operations that parcels promised and did not bring. A later parcel or a peer may yet.
    missing: Vec<Name>,
    /// Whether something was lost of which not even the names are known.
    has_unknown_loss: bool,
    /// The posters whose parcels could not be used.
    pub doubts: Vec<Key>,
    /// The reports that were posted. Before the first, its time is that of the first visit.
    reports: Backoff,
}

impl Repair {
    pub fn note_missing(&mut self, names: impl IntoIterator<Item = Name>) {
        self.missing.extend(names);
        if self.missing.len() > limits::NAMES {
            self.missing.clear();
            self.note_unknown_loss();
        }
    }

    pub fn note_unknown_loss(&mut self) {
        self.has_unknown_loss = true;
    }

    pub fn doubt(&mut self, poster: Key) {
        if !self.doubts.contains(&poster) && self.doubts.len() < limits::RECIPIENTS {
            self.doubts.push(poster);
        }
    }

    /// Whether parcels were lost or spoilt, and no report has said so yet.
    pub fn is_needed(&self, graph: &Graph) -> bool {
        self.has_unknown_loss || self.missing.iter().any(|name| graph.locate(name).is_none())
    }

    pub fn has_reported(&self) -> bool {
        self.reports.times > 0
    }

    /// Whether a report is due anyway, or one has been posted within a day of this time.
    pub fn is_report_near(&self, now_s: u32) -> bool {
        self.reports.last_at_s == 1
            || self.reports.last_at_s.abs_diff(now_s) < limits::REQUESTS_FORGOTTEN_S
    }

    /// The hub has lost the reports, so that a first copy must be asked for again.
    pub fn forget_reports(&mut self) {
        self.reports.times = 0;
    }

    /// Has the next report be due now, as if the last had been long ago.
    pub fn make_report_due(&mut self) {
        self.reports.last_at_s = 1;
    }

    /// When the next report is due, in a dossier with so many members.
    pub fn due_at_s(&self, is_needed: bool, members: usize) -> u32 {
        let period_s = limits::REPORT_PERIOD_S.saturating_mul(members.max(1) as u32);
        match is_needed {
            true => self.reports.ends_at_s(limits::PROMPT_REQUESTS),
            false => {
                self.reports.last_at_s.saturating_add(period_s.min(limits::REPORT_PERIOD_LONGEST_S))
            }
        }
    }

    /// Starts the clock at the first visit, and again if it has been set back.
    pub fn note_time(&mut self, now_s: u32) {
        if self.reports.last_at_s == 0 || self.reports.last_at_s > now_s {
            self.reports.last_at_s = now_s;
        }
    }

    /// The report that was just posted has been read back, so the next colleague who visits will see it.
    pub fn note_reported(&mut self, now_s: u32) {
        let is_lone = now_s.saturating_sub(self.reports.last_at_s) > limits::REQUESTS_FORGOTTEN_S;
        let doubts = if is_lone { Vec::new() } else { std::mem::take(&mut self.doubts) };
        self.reports.note(now_s);
        *self = Self { reports: self.reports, doubts, ..Self::default() };
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&self.missing, Name::encode);
        out.put_byte(self.has_unknown_loss.into());
        encode_keys(&self.doubts, out);
        self.reports.encode(out);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            missing: decode_names(from)?,
            has_unknown_loss: from.flag()?,
            doubts: from.list(limits::RECIPIENTS, "a list of posters", Key::decode)?,
            reports: Backoff::decode(from)?,
        })
    }
}
