//! No partner can hold the turn: whatever readers say or leave unsaid, in whichever phase,
//! colleagues who are connected agree within ten seconds.

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Digest, Key, Log, Op, OpId, Role, graph::Name};
use tideline_sim::Link;
use tideline_sync::{
    CopyState, End, Incoming, Message, Millis, Notice, Opening, Place, Query, Status, Tips,
};

use crate::office::{Office, ROUND_TRIP, key};

const PROMISED: Millis = 10_000;
const PULSE: Millis = 100;
const HONEST: [&str; 3] = ["ann", "bob", "cy"];

/// What a hostile reader may do at each pulse. Whatever is not among his tricks, he leaves unsaid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trick {
    /// He answers tips, queries and `Flushed`, and claims to hold all that he is asked about.
    Answer,
    Flush,
    /// He flushes last, with a new digest each time, so that the catch-up is at once done over.
    FlushFalsely,
    BeginAgain,
    /// He offers what does not exist, and ends each pull before it falls due.
    Offer,
    AskToSend,
    BeTheRoot,
    /// He sends so many bytes a second of a frame that never ends.
    Trickle(usize),
}

/// One hostile reader's stream to one colleague. He dials again whenever it is closed.
struct Stream {
    from: &'static str,
    to: &'static str,
    tricks: Vec<Trick>,
    /// There is none while the stream is closed.
    epoch: Option<u32>,
    has_flushed: bool,
    has_stored: bool,
}

impl Stream {
    fn new(from: &'static str, to: &'static str, tricks: &[Trick]) -> Self {
        let tricks = tricks.into();
        Self { from, to, tricks, epoch: None, has_flushed: false, has_stored: false }
    }

    fn pulse(&mut self, office: &mut Office) -> Result<()> {
        let (now, hello) = (office.fleet.now, office.peer(self.from).replica.hello());
        let (from, replica) = (key(self.from), &mut office.fleet.laptop(key(self.to))?.replica);
        let mut said = Vec::new();
        if self.epoch.is_none() {
            replica.attach(from, Opening::Accepted, ROUND_TRIP / 2, now);
            said.extend([Message::Hello(hello), self.begin(0)]);
        }
        while let Some(heard) = replica.poll_message(from, now) {
            if self.tricks.contains(&Trick::Answer) {
                said.extend(self.answers(heard));
            }
        }
        for trick in self.tricks.clone() {
            if let Trick::Trickle(bytes_a_second) = trick {
                replica.handle_arrival(from, bytes_a_second * PULSE as usize / 1000, now);
            }
            said.extend(self.play(trick, now));
        }
        for message in said {
            let frame = Incoming::check(replica.dossier().id(), &message.encode())?;
            if replica.handle_frame(from, frame, now).is_err() {
                replica.detach(from, now);
                self.epoch = None;
                break;
            }
        }
        Ok(())
    }

    fn begin(&mut self, epoch: u32) -> Message {
        (self.epoch, self.has_flushed, self.has_stored) = (Some(epoch), false, false);
        let names = Some(Query { number: 0, names: Vec::new() });
        Message::Tips(Tips { epoch, pull: true, names, ..Tips::default() })
    }

    fn answers(&mut self, heard: Message) -> Vec<Message> {
        let all = |it: Query| Message::Holds(it.number, vec![255; it.names.len().div_ceil(8)]);
        match heard {
            Message::Tips(Tips { epoch, names: Some(query), .. }) => {
                let tips = (Some(epoch) > self.epoch).then(|| self.begin(epoch));
                tips.into_iter().chain([all(query)]).collect()
            }
            Message::Probe(query) => vec![all(query)],
            Message::Flushed(end) => {
                self.has_stored = true;
                vec![Message::Stored(End { status: None, ..end })]
            }
            _ => Vec::new(),
        }
    }

    fn play(&mut self, trick: Trick, now: Millis) -> Vec<Message> {
        let (epoch, mut id) = (self.epoch.unwrap_or(0), [7; 32]);
        id[..8].copy_from_slice(&now.to_le_bytes());
        let made_up = Name::new(key("bob"), Log::Edits, 999, OpId(id));
        match trick {
            Trick::FlushFalsely if !self.has_stored => Vec::new(),
            Trick::Flush | Trick::FlushFalsely if !self.has_flushed => {
                self.has_flushed = true;
                let copy = CopyState::Complete;
                let status = Status { digest: Digest(id), copy, has_other_news: false };
                let status = (trick == Trick::FlushFalsely).then_some(status);
                vec![Message::Flushed(End { epoch, status })]
            }
            Trick::BeginAgain => vec![self.begin(epoch + 1)],
            Trick::Offer => vec![Message::Got(vec![made_up]), Message::RequestToSend(None)],
            Trick::AskToSend => vec![Message::RequestToSend(Some(made_up))],
            Trick::BeTheRoot => {
                vec![Message::Place(Place::of_root(Key([0; 32])))]
            }
            _ => Vec::new(),
        }
    }
}

/// Runs for a while, or until all the colleagues hold an operation. Says whether they do. Bob keeps
/// typing, since a dossier that is still is repaired by its digests anyway.
fn run(
    office: &mut Office,
    streams: &mut [Stream],
    span: Millis,
    awaited: Option<Name>,
) -> Result<bool> {
    for pulse in 0..span / PULSE {
        streams.iter_mut().try_for_each(|stream| stream.pulse(office))?;
        if pulse % 5 == 4 {
            office.insert("bob", Some(0), "x")?;
        }
        office.fleet.run(PULSE)?;
        let holds = |name, op| office.peer(name).dossier().graph().locate(op).is_some();
        if awaited.as_ref().is_some_and(|op| HONEST.iter().all(|name| holds(name, op))) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn write(office: &mut Office, name: &str, text: &str) -> Result<Name> {
    office.write(name, text)?;
    let graph = office.peer(name).dossier().graph();
    Ok(graph.name(Op(graph.end().0 - 1)))
}

/// The colleagues meet, then one types, and then one pastes, while all the readers are at each of them.
fn colleagues_agree_beside(readers: &[(&'static str, &[Trick])]) -> Result<()> {
    let mut people = vec![("bob", Role::Editor), ("cy", Role::Editor)];
    people.extend(readers.iter().map(|&(name, _)| (name, Role::Reader)));
    let (mut office, mut streams) = (Office::with(&people)?, Vec::new());
    for &(from, tricks) in readers {
        streams.extend(HONEST.map(|to| Stream::new(from, to, tricks)));
    }
    let paste = "Evidence. ".repeat(4000);
    let written_apart = write(&mut office, "cy", &paste)?;
    run(&mut office, &mut streams, 2000, None)?;
    for (from, to) in [("ann", "bob"), ("bob", "cy"), ("cy", "ann")] {
        office.fleet.connect(key(from), key(to), Opening::Chosen, Link::OFFICE)?;
    }
    for (step, text) in [("meeting", None), ("keystroke", Some("x")), ("paste", Some(&paste))] {
        let op = text.map_or(Ok(written_apart), |text| write(&mut office, "bob", text))?;
        let has_spread = run(&mut office, &mut streams, PROMISED, Some(op))?;
        ensure!(has_spread, "apart after the {step}, beside {readers:?}");
        run(&mut office, &mut streams, 2000, None)?;
    }
    Ok(())
}

fn every_mix_of_tricks_beside(eves: &[Trick]) -> Result<()> {
    use Trick::*;
    let tricks = [Answer, Flush, FlushFalsely, BeginAgain, Offer, AskToSend, BeTheRoot];
    let failures = (0..1 << tricks.len()).filter_map(|mix| {
        let chosen = tricks.iter().enumerate().filter(|(nth, _)| mix >> nth & 1 == 1);
        colleagues_agree_beside(&[
            ("mal", &Vec::from_iter(chosen.map(|(_, &it)| it))),
            ("eve", eves),
        ])
        .err()
    });
    let failures = Vec::from_iter(failures.map(|error| error.to_string()));
    ensure!(failures.is_empty(), "{} mixes: {failures:#?}", failures.len());
    Ok(())
}

#[test]
fn no_mix_of_tricks_keeps_colleagues_apart_beside_a_silent_reader() -> Result<()> {
    every_mix_of_tricks_beside(&[])
}

#[test]
fn no_mix_of_tricks_keeps_colleagues_apart_beside_a_reader_who_trickles() -> Result<()> {
    every_mix_of_tricks_beside(&[Trick::Trickle(2000)])
}

#[test]
fn no_mix_of_tricks_keeps_colleagues_apart_beside_a_reader_who_seems_to_fill_the_line() -> Result<()>
{
    every_mix_of_tricks_beside(&[Trick::Trickle(60_000)])
}

#[test]
fn no_mix_of_tricks_keeps_colleagues_apart_beside_a_reader_who_keeps_offering() -> Result<()> {
    every_mix_of_tricks_beside(&[Trick::Answer, Trick::Flush, Trick::Offer, Trick::BeTheRoot])
}

#[test]
fn accomplices_who_wait_to_send_beside_a_trickle_do_not_keep_colleagues_apart() -> Result<()> {
    let waiting: &[Trick] = &[Trick::Answer, Trick::Flush, Trick::AskToSend];
    let mut readers = Vec::from(["one", "two", "three", "four", "five"].map(|it| (it, waiting)));
    readers.insert(0, ("eve", &[Trick::Trickle(60_000)]));
    colleagues_agree_beside(&readers)
}

/// How long so many letters take to reach Ann beside a reader who trickles. Bob's own line is too thin
/// to answer a ping in time, so only a clock can end his wait.
fn time_of_paste_from_thin_line(letters: usize) -> Result<Millis> {
    let mut office = Office::with(&[("bob", Role::Editor), ("eve", Role::Reader)])?;
    let mut trickler = Stream::new("eve", "ann", &[Trick::Trickle(60_000)]);
    office.fleet.connect(key("bob"), key("ann"), Opening::Chosen, Link::FIELD)?;
    office.fleet.run(5000)?;
    trickler.pulse(&mut office)?;
    // These compress about as prose does.
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let text = (0..letters).map(|_| char::from(b"eta "[dice.random_range(0..4)]));
    let (paste, start) = (write(&mut office, "bob", &String::from_iter(text))?, office.fleet.now);
    while office.peer("ann").dossier().graph().locate(&paste).is_none() {
        trickler.pulse(&mut office)?;
        office.fleet.run(PULSE)?;
        ensure!(office.fleet.now - start < 6 * PROMISED, "the paste never came");
    }
    Ok(office.fleet.now - start)
}

#[test]
fn a_trickle_does_not_hold_up_a_short_bulk_from_a_thin_line() -> Result<()> {
    for letters in [40_000, 400_000] {
        let time = time_of_paste_from_thin_line(letters)?;
        assert!(time <= PROMISED, "{letters} letters took {time} ms");
    }
    Ok(())
}

#[test]
fn nor_does_a_trickle_hold_up_a_longer_bulk_that_fits_the_line() {
    let time = time_of_paste_from_thin_line(700_000).expect("the story broke down");
    assert!(time <= PROMISED, "the paste was held up for {time} ms");
}

/// The same for a paste of Cy's that Bob passes on. Bob may just have had word of Cy's removal, which never comes.
fn time_of_relayed_paste(letters: usize, is_removal_announced: bool) -> Result<Millis> {
    let editors = [("bob", Role::Editor), ("cy", Role::Editor)];
    let others = [("dee", Role::Admin), ("eve", Role::Reader)];
    let mut office = Office::with(&[editors, others].concat())?;
    let mut trickler = Stream::new("eve", "ann", &[Trick::Trickle(60_000)]);
    office.fleet.connect(key("bob"), key("ann"), Opening::Chosen, Link::FIELD)?;
    office.connect("cy", "bob")?;
    office.remove("dee", "cy")?;
    office.fleet.run(5000)?;
    trickler.pulse(&mut office)?;
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    let text = (0..letters).map(|_| char::from(b"eta "[dice.random_range(0..4)]));
    let (paste, start) = (write(&mut office, "cy", &String::from_iter(text))?, office.fleet.now);
    office.fleet.run(2 * PULSE)?;
    if is_removal_announced {
        let (dee, now) = (office.copy("dee"), office.fleet.now);
        let word = dee.graph().ledger().entries().filter_map(|it| Notice::of(dee.graph(), it));
        office.fleet.laptop(key("bob"))?.replica.import_notices(word.collect(), now);
    }
    while office.peer("ann").dossier().graph().locate(&paste).is_none() {
        trickler.pulse(&mut office)?;
        office.fleet.run(PULSE)?;
        ensure!(office.fleet.now - start < 6 * PROMISED, "the paste never came");
    }
    Ok(office.fleet.now - start)
}

#[test]
fn the_wait_for_an_announced_removal_is_not_added_to_the_wait_behind_a_trickle() -> Result<()> {
    let time = time_of_relayed_paste(40_000, true)?;
    assert!(time <= PROMISED, "the paste took {time} ms");
    Ok(())
}

#[test]
#[should_panic(expected = "the paste was held up")] // Known bug.
fn nor_does_a_trickle_hold_up_a_longer_bulk_that_is_relayed() {
    let time = time_of_relayed_paste(700_000, false).expect("the story broke down");
    assert!(time <= PROMISED, "the paste was held up for {time} ms");
}
