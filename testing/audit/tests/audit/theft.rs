//! A laptop is stolen and a colleague leaves. That run's record, once doctored, must fail.

use tideline_audit::{
    checker::{self, Promise},
    record::{Entry, Event, Reading, Request, Theft},
    recorder::{storm::Settings, theft},
};

use crate::{Run, SMALL};

fn last_reading<'a>(record: &'a mut [Entry], peer: &str) -> &'a mut Reading {
    let readings = record.iter_mut().filter(|it| it.peer == peer);
    let mut readings = readings.filter_map(|entry| match &mut entry.event {
        Event::Read(reading) => Some(reading),
        _ => None,
    });
    readings.next_back().unwrap()
}

#[test]
fn stewards_remove_a_thief_and_a_leaver_amid_faults_and_each_lie_about_that_is_caught() {
    let run = Run::by(theft::run, "theft", 1, Settings { hubs: 1, ..SMALL });
    let (report, record) = (run.assert_kept(&["insert"]), &run.record);
    assert_eq!(report.untested(), [], "see {run}: {report:#?}");
    // What the thief is made to type afterwards must give the others no more time to agree.
    let end = record.iter().rposition(|it| matches!(it.event, Event::Theft(Theft::People(_))));
    assert_eq!(checker::check(&record[..=end.unwrap()]).unwrap().broken(), [], "see {run}");

    let cards = record.iter().find_map(|entry| match &entry.event {
        Event::Theft(Theft::Cards(cards)) => Some(cards),
        _ => None,
    });
    let [stolen, desktop, spare] = &cards.unwrap()[0][..] else { panic!("a card has three keys") };
    let latest = record.iter().rev().find_map(|entry| match entry.event {
        Event::Signed(Request::Insert(_, token), _) if entry.peer == *desktop => Some(token),
        _ => None,
    });
    let latest = latest.unwrap();
    let assert_caught = |promise, peer: &str, lie: &dyn Fn(&mut Reading)| {
        let mut doctored = record.clone();
        lie(last_reading(&mut doctored, peer));
        assert!(checker::check(&doctored).unwrap().broken().contains(&promise));
    };
    assert_caught(Promise::Devices, desktop, &|it| it.text.retain(|it| it != latest));
    assert_caught(Promise::Strikes, desktop, &|it| _ = it.roster.members.remove(spare));
    assert_caught(Promise::Strikes, desktop, &|it| _ = it.roster.removed.remove(stolen));
    assert_caught(Promise::Strikes, stolen, &|it| it.text.push(latest));

    // Every member counts what the thief typed last, so their texts still agree.
    let unaware = record.iter().rev().find_map(|entry| match entry.event {
        Event::Signed(Request::Insert(_, token), _) if entry.peer == *stolen => Some(token),
        _ => None,
    });
    let mut doctored = record.clone();
    for member in last_reading(&mut record.clone(), desktop).roster.members.keys() {
        if record.iter().any(|it| it.peer == *member) {
            last_reading(&mut doctored, member).text.extend(unaware);
        }
    }
    let verdict = &checker::check(&doctored).unwrap().promises[&Promise::Strikes];
    assert!(verdict.examples.iter().any(|it| it.contains("after its author's removal")));
    run.discard();
}
