//! The rules of permits and of room, on a store in memory.

use tideline_core::Key;
use tideline_mailbox::{
    limits::UPLOAD_LIFETIME_S,
    locker::{
        DrawerNumber, Held, LockerId, Offer, Opening, Refusal, Reply, Request, Tag, Tending, Upload,
    },
    wire::poster_hint,
};

use super::store::{Store, Visitor};
use crate::{Caller, limits};

const ANN: u8 = 1;
const BEN: u8 = 2;
const CY: u8 = 3;
const EVE: u8 = 4;
const NEWCOMER: u8 = 5;
const MIB: u64 = 1 << 20;

fn key(name: u8) -> Key {
    Key([name; 32])
}

struct Hub {
    store: Store,
    now_s: u32,
}

impl Hub {
    /// Ann has left one file for Ben, Cy and Eve.
    fn new() -> (Self, Upload) {
        let mut hub = Self { store: Store::new(None, 64 * MIB), now_s: 1_000_000_000 };
        let upload = Upload { drawer: hub.make(ANN, &[ANN, BEN, CY, EVE]), tag: Tag([7; 16]) };
        assert_eq!(hub.offer(ANN, upload, 1000), Ok(0));
        (0..2).for_each(|segment| hub.store(ANN, upload, segment, 100));
        (hub, upload)
    }

    /// Those whose names differ only in their last hexadecimal digit share a network.
    fn visitor(name: u8, outsiders: &[u8]) -> Visitor {
        let hints =
            |names: &mut dyn Iterator<Item = u8>| names.map(|it| poster_hint(key(it))).collect();
        let members = hints(&mut (1..=NEWCOMER).chain([name]).filter(|it| !outsiders.contains(it)));
        let outsiders = hints(&mut outsiders.iter().copied());
        let caller = Caller { key: key(name), address: Some(([10, 0, 0, name >> 4], 1).into()) };
        Visitor::new(
            caller,
            Opening { locker: LockerId([9; 32]), members, outsiders, is_sure: true },
        )
    }

    fn tell(&mut self, name: u8, outsiders: &[u8]) -> Vec<Tending> {
        match self
            .store
            .turn(&Self::visitor(name, outsiders), (false, self.now_s), |turn| turn.open())
        {
            Ok((Reply::Opened(drawers), _)) => drawers,
            other => panic!("{other:?}"),
        }
    }

    fn ask(&mut self, name: u8, request: Request) -> Reply {
        let request = Request::decode(&request.encode()).unwrap();
        Reply::decode(&self.store.answer(&Self::visitor(name, &[]), &request, self.now_s).encode())
            .unwrap()
    }

    fn make(&mut self, name: u8, people: &[u8]) -> DrawerNumber {
        let permits = people.iter().map(|&it| (key(it), [it; 80])).collect();
        match self.ask(name, Request::Make { id: [name; 32], label: Vec::new(), permits }) {
            Reply::Made(drawer) => drawer,
            other => panic!("{other:?}"),
        }
    }

    fn permit(&mut self, name: u8, upload: Upload, guest: u8) -> bool {
        self.ask(name, Request::Permit(upload.drawer, vec![(key(guest), [name; 80])]))
            == Reply::Done
    }

    fn offer(&mut self, name: u8, Upload { drawer, tag }: Upload, bytes: u64) -> Held {
        match self.ask(name, Request::Offer(drawer, vec![Offer { tag, segments: 2, bytes }])) {
            Reply::Held(held) => held[0],
            Reply::Refused(refusal) => Err(refusal),
            other => panic!("{other:?}"),
        }
    }

    fn store(&mut self, name: u8, upload: Upload, segment: u32, bytes: usize) {
        let visitor = Self::visitor(name, &[]);
        self.store
            .turn(&visitor, (false, self.now_s), |it| it.store(upload, segment, &vec![name; bytes]))
            .unwrap();
    }

    /// Who is both shown an upload and given it.
    fn readers(&mut self, upload: Upload) -> Vec<u8> {
        let mut reads = |name: u8| {
            let given = self
                .store
                .turn(&Self::visitor(name, &[]), (false, self.now_s), |it| it.get(upload, 1));
            let is_shown = matches!(self.ask(name, Request::Find(vec![upload.tag])), Reply::Found { uploads, .. } if uploads == [upload]);
            assert_eq!(given.unwrap().is_some(), is_shown);
            is_shown
        };
        (1..=9).filter(|&it| reads(it)).collect()
    }

    /// How many files of 4 MiB someone is given room for, and why no more.
    fn fill(&mut self, name: u8) -> (u8, Refusal) {
        let drawer = self.make(name, &[name]);
        let refusal = |nth| {
            Some((nth, self.offer(name, Upload { drawer, tag: Tag([nth; 16]) }, 4 * MIB).err()?))
        };
        (0..).find_map(refusal).unwrap()
    }
}

#[test]
fn anyone_with_a_permit_has_another_refused_along_with_all_whom_he_let_in() {
    let (mut hub, upload) = Hub::new();
    assert!(hub.permit(EVE, upload, 8) && !hub.permit(8, upload, 9) && !hub.permit(9, upload, 9));
    hub.tell(9, &[BEN]);
    assert_eq!(hub.readers(upload), [ANN, BEN, CY, EVE, 8]);
    hub.tell(BEN, &[EVE]);
    assert_eq!(hub.readers(upload), [ANN, BEN, CY]);
    // Ann has yet to hear of it.
    assert_eq!(hub.tell(ANN, &[])[0].shut_out, Some((3, key(BEN))));
    assert!(!hub.permit(EVE, upload, 9) && hub.permit(ANN, upload, EVE));
    assert_eq!(hub.readers(upload), [ANN, BEN, CY]);
    hub.tell(BEN, &[]);
    assert_eq!(hub.readers(upload), [ANN, BEN, CY, EVE, 8]);
}

#[test]
fn refusing_first_gains_nothing_and_the_poster_ends_the_mischief() {
    let (mut hub, upload) = Hub::new();
    hub.permit(EVE, upload, 8);
    hub.tell(EVE, &[ANN, BEN]);
    hub.tell(8, &[CY, EVE]);
    hub.tell(BEN, &[EVE]);
    hub.tell(8, &[CY]);
    assert_eq!(hub.readers(upload), [0; 0]);
    hub.tell(ANN, &[EVE]);
    hub.tell(EVE, &[BEN]);
    hub.tell(8, &[CY]);
    assert_eq!(hub.readers(upload), [ANN, BEN, CY]);
}

#[test]
fn a_newcomer_is_let_in_by_a_colleague_and_again_if_that_one_is_removed() {
    let (mut hub, upload) = Hub::new();
    assert_eq!(hub.tell(EVE, &[])[0].unpermitted, [4]);
    hub.permit(EVE, upload, NEWCOMER);
    assert!(hub.tell(BEN, &[]).is_empty() && hub.readers(upload).contains(&NEWCOMER));
    assert_eq!(hub.tell(BEN, &[EVE])[0].unpermitted, [3]);
    hub.permit(BEN, upload, NEWCOMER);
    assert_eq!(hub.readers(upload), [ANN, BEN, CY, NEWCOMER]);
}

#[test]
fn only_its_poster_adds_to_an_upload_or_withdraws_it_and_only_within_its_room() {
    let (mut hub, whole) = Hub::new();
    let upload = Upload { tag: Tag([8; 16]), ..whole };
    assert_eq!(hub.offer(EVE, upload, 1000), Err(Refusal::NoDrawer));
    assert_eq!(hub.offer(ANN, upload, 1000), Ok(0));
    for (name, segment, bytes) in [(EVE, 0, 10), (ANN, 1, 10), (ANN, 0, 500), (ANN, 1, 500)] {
        hub.store(name, upload, segment, bytes);
    }
    assert_eq!(hub.offer(ANN, upload, 1000), Ok(1));
    hub.ask(EVE, Request::Withdraw(vec![whole]));
    assert_eq!(
        hub.ask(ANN, Request::Inventory(None)),
        Reply::Inventory(vec![(whole, true), (upload, false)])
    );
    hub.now_s += limits::UNFINISHED_UPLOAD_S + 1;
    hub.store.tidy(hub.now_s);
    assert_eq!(hub.ask(ANN, Request::Inventory(None)), Reply::Inventory(vec![(whole, true)]));
    assert_eq!(hub.store.tidy(hub.now_s + UPLOAD_LIFETIME_S), 0);
}

#[test]
fn a_flood_under_many_keys_leaves_room_for_those_who_were_there_and_pushes_out_nothing() {
    let (mut hub, upload) = Hub::new();
    hub.now_s += limits::NEW_POSTER_S;
    assert_eq!(hub.fill(0x10), (5, Refusal::OverQuota));
    assert_eq!(hub.fill(0x11), (4, Refusal::OverQuota));
    assert_eq!(hub.fill(0x20), (2, Refusal::Full));
    assert_eq!(hub.fill(ANN), (4, Refusal::Full));
    assert!(hub.permit(BEN, upload, NEWCOMER));
    assert_eq!(hub.readers(upload), [ANN, BEN, CY, EVE, NEWCOMER]);
}

#[test]
fn only_members_wants_are_passed_on_and_only_once() {
    let (mut hub, _) = Hub::new();
    for name in [BEN, 9] {
        assert_eq!(hub.ask(name, Request::Want(vec![(key(ANN), Tag([name; 16]))])), Reply::Done);
    }
    assert_eq!(hub.store.sought(), [(key(ANN), LockerId([9; 32]))]);
    assert_eq!(hub.ask(ANN, Request::TakeWants), Reply::Wanted(vec![Tag([BEN; 16])]));
    assert_eq!(hub.store.sought(), []);
}
