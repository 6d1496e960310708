//! One run of real peers. Its record, homes and logs stay on the disk unless its test passes.

use std::{fmt, fs, path::PathBuf};

use tideline_audit::{
    checker::{self, Report},
    record::{self, Entry},
    recorder::{
        Recorder,
        storm::{self, Settings},
    },
};

/// It is displayed as the place where it is kept.
pub struct Run {
    pub record: Vec<Entry>,
    directory: PathBuf,
}

impl Run {
    pub fn of(name: &str, seed: u64, settings: Settings) -> Self {
        Self::by(storm::run, name, seed, settings)
    }

    pub fn by(recorder: Recorder, name: &str, seed: u64, settings: Settings) -> Self {
        let directory = tempfile::TempDir::with_prefix(format!("audit-{name}-{seed}-"));
        let directory = directory.unwrap().keep();
        let path = directory.join("record.jsonl");
        let record =
            recorder(settings, seed, &directory, &path).and_then(|()| record::load(&[path]));
        let record = record.unwrap_or_else(|why| panic!("see {}: {why:#}", directory.display()));
        Self { record, directory }
    }

    pub fn assert_kept(&self, kinds_of_event: &[&str]) -> Report {
        let report = checker::check(&self.record).unwrap_or_else(|why| panic!("see {self}: {why}"));
        assert!(
            report.broken().is_empty(),
            "see {self}: {}\n{report:?}",
            checker::diagnose(&self.record, &report).unwrap()
        );
        for &kind in kinds_of_event {
            assert!(report.events.contains_key(kind), "{self} had no {kind}: {report:#?}");
        }
        report
    }

    pub fn discard(&self) {
        fs::remove_dir_all(&self.directory).unwrap();
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.directory.display().fmt(out)
    }
}
