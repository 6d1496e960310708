//! [Stranded](super::stranded) work stays on the disk of the old dossier after a move, and is listed and restored from the new.

use std::collections::BTreeSet;

use tideline_core::{Attachment, Dossier, OpId};
use tideline_node::OpenDossier;

use super::{
    recovery::Recovery,
    stranded::{Stranded, StrandedPassage},
};
use crate::{Person, Problem, Service};

/// What is stranded in the dossiers from which one was moved, and was not restored there.
#[derive(Default)]
pub(super) struct StrandedBeforeMove {
    /// One person's, by dossier.
    passages: Vec<(OpId, Vec<StrandedPassage>)>,
    /// A sentence that names the others who have some.
    pub others: Option<String>,
}

impl StrandedBeforeMove {
    /// The passages, without the exhibits that the `new` dossier has.
    pub fn passages(&self, new: &Dossier) -> Vec<StrandedPassage> {
        let view = new.now();
        let is_listed = |file: Attachment| view.exhibit(file.id()).is_some();
        let all = self.passages.iter().flat_map(|it| &it.1);
        all.filter(|it| !it.attachment.is_some_and(is_listed)).cloned().collect()
    }

    /// Gives the `new` dossier the files of the exhibits.
    pub async fn bring_files(&self, service: &Service, new: &str) -> Result<(), Problem> {
        for (old, passages) in &self.passages {
            let files = passages.iter().filter_map(|it| it.attachment).collect();
            service.peer.share_attachments(*old, service.find(new).await?, files).await?;
        }
        Ok(())
    }
}

impl Service {
    /// That of `by`, or else of the user. Anyone can claim to have moved a dossier, so the mover must be trusted.
    pub(super) async fn stranded_before_move(
        &self,
        dossier: &str,
        by: Option<String>,
    ) -> Result<StrandedBeforeMove, Problem> {
        let source = |open: &mut OpenDossier| {
            open.inheritance()?.source().filter(|it| it.is_mover_trusted).map(|it| it.dossier)
        };
        let (mut found, mut later) = (StrandedBeforeMove::default(), self.find(dossier).await?);
        let (mut seen, mut between) = (BTreeSet::from([later]), Vec::<String>::new());
        // An old dossier that cannot be read must not hide the new one's excluded work.
        while let Ok(Some(old)) = self.peer.with(later, source).await
            && seen.insert(old)
            && let Ok((mut passages, others)) = self.unrestored(&old.to_string(), by.clone()).await
        {
            // Its characters and operations are another graph's.
            for passage in passages.iter_mut().filter(|it| it.change.is_some()) {
                passage.change = None;
                passage.withheld =
                    Some("it was given in the dossier from which this was moved".into());
            }
            for dossier in &between {
                let (copy, records) = (self.copy(dossier).await?, self.records(dossier).await?);
                let sift = move || Recovery::unrestored(&copy, &records, passages);
                passages = self.aside(sift).await?;
            }
            between.push(old.to_string());
            found.passages.extend((!passages.is_empty()).then_some((old, passages)));
            found.others = found.others.or(others);
            later = old;
        }
        Ok(found)
    }

    /// What to tell someone who would move a dossier that has stranded work.
    pub(crate) async fn stranded_by_move(&self, dossier: &str) -> Result<Option<String>, Problem> {
        let (own, others) = self.unrestored(dossier, None).await?;
        Ok((!own.is_empty() || others.is_some()).then(|| {
            "Work that damage has stranded is not copied. On this computer `tideline excluded` will \
             still show it, and `tideline restore` can bring it into the new dossier."
                .into()
        }))
    }

    /// The stranded passages of `by` that have yet to be restored. Without `by` they are the user's, and a
    /// sentence names anyone else who has some.
    async fn unrestored(
        &self,
        dossier: &str,
        by: Option<String>,
    ) -> Result<(Vec<StrandedPassage>, Option<String>), Problem> {
        let (stranded, me) = (Stranded::read(self, dossier).await?, self.peer.key());
        let (copy, records) = (self.copy(dossier).await?, self.records(dossier).await?);
        let read = move || {
            let of = |by: Option<&str>| {
                stranded.passages(&copy, by).map(|it| Recovery::unrestored(&copy, &records, it))
            };
            let mut others = stranded.authors();
            others.retain(|&who| {
                by.is_none()
                    && who != me
                    && of(Some(&who.to_string())).is_ok_and(|it| !it.is_empty())
            });
            let describe = |who| format!("{} (--by {who})", Person::of(&copy.now(), who).plain());
            let people = Vec::from_iter(others.into_iter().map(describe));
            let others = (!people.is_empty()).then(|| {
                format!(
                    "Damage before the move stranded work of {}. To see or restore it, add that option \
                     to `tideline excluded` or `tideline restore`.",
                    crate::list(&people, "and")
                )
            });
            Ok((of(by.as_deref())?, others))
        };
        self.aside(read).await?
    }
}
