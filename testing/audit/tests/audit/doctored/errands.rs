//! Lies about evidence files, folders and gaps at a hub.

use tideline_audit::{
    checker::Promise,
    record::{BRIEF, Errand, Event, Proof},
};

use crate::RECORD;

/// How many breaches there are once `lie` has been told about each of the real errands.
fn breaches(promise: Promise, mut lie: impl FnMut(&mut Errand)) -> u64 {
    super::breaches(promise, |stage| {
        let errands = RECORD.iter().skip_while(|it| !matches!(it.event, Event::Errands));
        for mut entry in errands.cloned() {
            if let Event::Errand(errand) = &mut entry.event {
                lie(errand);
            }
            stage.0.push(entry);
        }
    })
}

#[test]
fn an_evidence_file_that_reads_otherwise_holds_more_or_is_refused_is_caught() {
    let lies: [fn(&mut Result<Proof, String>); 4] = [
        |it| {
            let text = it.as_mut().unwrap().texts.get_mut(BRIEF).unwrap();
            *text = text.replace("denies", "ADMITS");
        },
        |it| it.as_mut().unwrap().versions[0].others = 1,
        |it| it.as_mut().unwrap().versions.clear(),
        |it| *it = Err("only together with later edits".into()),
    ];
    assert_eq!(breaches(Promise::Proof, |_| ()), 0);
    for lie in lies {
        let tell = |errand: &mut Errand| {
            if let Errand::Proved { proof, .. } = errand {
                lie(proof);
            }
        };
        assert!(breaches(Promise::Proof, tell) > 0);
    }
}

#[test]
fn an_import_that_undoes_a_colleagues_work_or_is_lost_or_doubled_is_caught() {
    assert_eq!(breaches(Promise::Folders, |_| ()), 0);
    for (truth, lie) in [
        ("ADMITS", "denies"),
        ("New.\n", ""),
        ("ten.\n", "ten.\nCosts follow.\n"),
        ("waived", "shared"),
        ("long", "short"),
        ("Repairs are shared.\n", "Repairs are shared.\nRepairs are shared.\n"),
    ] {
        let tell = |errand: &mut Errand| {
            if let Errand::Imported { after, .. } = errand {
                *after = after.replace(truth, lie);
            }
        };
        assert!(breaches(Promise::Folders, tell) > 0, "{lie:?} for {truth:?}");
    }
}

#[test]
fn a_second_import_that_signs_something_is_caught() {
    let tell = |errand: &mut Errand| {
        if let Errand::Imported { changed, .. } = errand {
            *changed = Ok(vec![BRIEF.into()]);
        }
    };
    assert_eq!(breaches(Promise::Folders, tell), 2);
}

#[test]
fn saying_that_all_is_collected_after_a_parcel_has_expired_is_caught() {
    let tell = |errand: &mut Errand| {
        if let Errand::Visited { hubs, .. } = errand {
            hubs.iter_mut().for_each(|it| it.is_collected = true);
        }
    };
    assert_eq!(breaches(Promise::Gaps, |_| ()), 0);
    assert!(breaches(Promise::Gaps, tell) > 0);
}
