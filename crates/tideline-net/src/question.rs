//! A question that goes in a dial's first packet, and is answered with the rest of the handshake.
//!
//! The answer reaches the caller a round trip sooner than one to its first frame could. But at that
//! point TLS has not proved who is calling, and anyone on the path can read the first packet. So the
//! two are sealed as in Noise's `X` pattern, with a throwaway key and both peers' own keys:
//!
//! ```text
//! question = throwaway key,  sealed(caller's key),  sealed(time, bytes)
//! answer   = sealed(bytes)
//! ```
//!
//! Only the listener learns who asks, only the caller could have asked, and only the caller can read
//! the answer, which also travels inside TLS. A recorded question can be sent again, so as in
//! WireGuard it carries a time, and the host answers each caller's questions only in order of time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{SigningKey, VerifyingKey};
use iroh::endpoint::{Incoming, IncomingZeroRttConnection, SendStream};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::oneshot;

use crate::{Key, limits, quic::WeakQuic};

/// A question is offered as a further protocol, whose name begins with this.
const PREFIX: &[u8] = b"tideline/ask/";
const SEALED_KEY_BYTES: usize = NONCE_LEN + size_of::<Key>() + MAX_TAG_LEN;

/// What a caller asked while the handshake was still under way. Dropping it gives no answer.
#[derive(Debug)]
pub struct Question {
    /// Who made the question. Whoever sent it this time may only have recorded it.
    pub caller: Key,
    /// When, by the caller's clock. A question that is no later than their last is a replay.
    pub asked_at: SystemTime,
    /// What they asked.
    pub bytes: Vec<u8>,
    secret: Secret,
    reply: oneshot::Sender<Answer>,
}

#[derive(Debug)]
struct Answer {
    sealed: Vec<u8>,
    /// Whether it is still of use once the handshake is over.
    may_be_late: bool,
}

impl Question {
    /// Sends an answer that only the caller can read, unless the handshake is over already.
    pub fn answer(self, bytes: &[u8]) {
        self.reply(bytes, false);
    }

    /// As [`Question::answer`], but it is sent after the handshake too.
    pub fn answer_even_if_late(self, bytes: &[u8]) {
        self.reply(bytes, true);
    }

    fn reply(self, bytes: &[u8], may_be_late: bool) {
        _ = self.reply.send(Answer { sealed: self.secret.seal(Part::Answer, bytes), may_be_late });
    }

    /// The question in a call to the holder of `seed`, if it has one that is genuine and recent.
    pub(crate) fn in_call(call: &Incoming, seed: &[u8; 32]) -> Option<(Self, PendingAnswer)> {
        let mut protocols = call.decrypt()?.alpns()?.map_while(Result::ok);
        Self::open(&protocols.find(|it| it.starts_with(PREFIX))?, seed, SystemTime::now())
    }

    fn open(protocol: &[u8], seed: &[u8; 32], now: SystemTime) -> Option<(Self, PendingAnswer)> {
        let (throwaway, rest) = protocol.strip_prefix(PREFIX)?.split_first_chunk()?;
        let (caller, body) = rest.split_at_checked(SEALED_KEY_BYTES)?;
        let own = SigningKey::from_bytes(seed).to_scalar_bytes();
        let anonymous = Secret::default().mix(MontgomeryPoint(*throwaway).mul_clamped(own));
        let caller = Key::try_from(anonymous.open(Part::Caller, caller)?).ok()?;
        let secret = anonymous.mix(point(&caller)?.mul_clamped(own));
        let body = secret.open(Part::Question, body)?;
        let (time, bytes) = body.split_first_chunk()?;
        let asked_at = UNIX_EPOCH.checked_add(Duration::from_micros(u64::from_le_bytes(*time)))?;
        let skew = now.duration_since(asked_at).unwrap_or_else(|early| early.duration());
        let (reply, answer) = oneshot::channel();
        let question = Self { caller, asked_at, bytes: bytes.into(), secret, reply };
        (skew <= limits::QUESTION_LIFETIME).then_some((question, PendingAnswer(answer)))
    }
}

/// The lobby's end of a [`Question`].
pub(crate) struct PendingAnswer(oneshot::Receiver<Answer>);

impl PendingAnswer {
    /// Waits for the host's answer, and sends it on a one-way stream of its own.
    pub async fn send(&mut self, connection: &IncomingZeroRttConnection) -> Option<()> {
        let answer = (&mut self.0).await.ok()?;
        answer.write(connection.open_uni().await.ok()?).await
    }

    /// Does so after the handshake, if the answer has yet to be taken and may be late.
    pub async fn send_late(self, connection: WeakQuic) -> Option<()> {
        let pending = Some(self.0).filter(|it| !it.is_terminated())?;
        let answer = pending.await.ok().filter(|it| it.may_be_late)?;
        let stream = connection.upgrade()?.open_uni().await.ok()?;
        answer.write(stream).await
    }
}

impl Answer {
    async fn write(self, mut stream: SendStream) -> Option<()> {
        stream.write_all(&self.sealed).await.ok()?;
        stream.finish().ok()
    }
}

/// The caller's end of a [`Question`].
#[derive(Clone, Debug)]
pub(crate) struct Asked {
    /// What to offer in the handshake.
    pub protocol: Vec<u8>,
    secret: Secret,
}

impl Asked {
    /// Seals a question from the holder of `seed`. There is none if `listener` is no valid key, or
    /// if the bytes do not fit the name of a protocol.
    pub fn new(seed: &[u8; 32], listener: &Key, bytes: &[u8], now: SystemTime) -> Option<Self> {
        let (own, listener) = (SigningKey::from_bytes(seed), point(listener)?);
        let throwaway: [u8; 32] = rand::random();
        let anonymous = Secret::default().mix(listener.mul_clamped(throwaway));
        let secret = anonymous.mix(listener.mul_clamped(own.to_scalar_bytes()));
        let time = u64::try_from(now.duration_since(UNIX_EPOCH).ok()?.as_micros()).ok()?;
        let protocol = [
            PREFIX,
            MontgomeryPoint::mul_base_clamped(throwaway).as_bytes(),
            &anonymous.seal(Part::Caller, own.verifying_key().as_bytes()),
            &secret.seal(Part::Question, &[&time.to_le_bytes(), bytes].concat()),
        ]
        .concat();
        (protocol.len() <= u8::MAX.into()).then_some(Self { protocol, secret })
    }

    /// Waits for the answer, for as long as the connection lasts.
    pub async fn answer(&self, connection: &iroh::endpoint::Connection) -> Option<Vec<u8>> {
        let mut stream = connection.accept_uni().await.ok()?;
        self.secret.open(Part::Answer, &stream.read_to_end(limits::ANSWER_BYTES).await.ok()?)
    }
}

/// The X25519 form of an Ed25519 key.
fn point(key: &Key) -> Option<MontgomeryPoint> {
    Some(VerifyingKey::from_bytes(key).ok()?.to_montgomery())
}

/// What is sealed. Each has a key of its own.
#[derive(Clone, Copy)]
enum Part {
    Caller,
    Question,
    Answer,
}

/// A hash of the key agreements so far.
#[derive(Clone, Copy, Default)]
struct Secret([u8; 32]);

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Secret")
    }
}

impl Secret {
    fn mix(self, agreed: MontgomeryPoint) -> Self {
        let material = [self.0, agreed.0];
        Self(blake3::derive_key("tideline 3: the secret of a question", material.as_flattened()))
    }

    /// The nonce is random, since a restarted listener may answer one question twice.
    fn seal(self, part: Part, bytes: &[u8]) -> Vec<u8> {
        let (nonce, mut sealed) = (rand::random::<[u8; NONCE_LEN]>(), bytes.to_vec());
        self.cipher(part)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("only 256 GiB is too much to seal");
        [&nonce[..], &sealed].concat()
    }

    fn open(self, part: Part, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, sealed) = sealed.split_first_chunk()?;
        let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        Some(self.cipher(part).open_in_place(nonce, Aad::empty(), &mut sealed).ok()?.to_vec())
    }

    fn cipher(self, part: Part) -> LessSafeKey {
        let key = blake3::keyed_hash(&self.0, &[part as u8]);
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes());
        LessSafeKey::new(key.expect("a hash is as long as a key"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANA: [u8; 32] = [1; 32];
    const BEN: [u8; 32] = [2; 32];
    const MAL: [u8; 32] = [3; 32];

    fn key(seed: &[u8; 32]) -> Key {
        SigningKey::from_bytes(seed).verifying_key().to_bytes()
    }

    fn ask_ben(seed: &[u8; 32]) -> Asked {
        Asked::new(seed, &key(&BEN), b"which dossier", SystemTime::now()).unwrap()
    }

    fn hear(protocol: &[u8], seed: &[u8; 32]) -> Option<(Question, PendingAnswer)> {
        Question::open(protocol, seed, SystemTime::now())
    }

    #[test]
    fn only_the_listener_learns_who_asks_and_what() {
        let protocol = ask_ben(&ANA).protocol;
        let (question, _) = hear(&protocol, &BEN).unwrap();
        assert_eq!((question.caller, &question.bytes[..]), (key(&ANA), &b"which dossier"[..]));
        assert!(hear(&protocol, &MAL).is_none());
        assert!(protocol.windows(8).all(|it| *it != key(&ANA)[..8] && it != b"which do"));
    }

    #[test]
    fn nobody_can_ask_in_the_name_of_another() {
        let (throwaway, bens) = ([9; 32], point(&key(&BEN)).unwrap());
        let anonymous = Secret::default().mix(bens.mul_clamped(throwaway));
        let secret =
            anonymous.mix(bens.mul_clamped(SigningKey::from_bytes(&MAL).to_scalar_bytes()));
        let time = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        let is_heard_as = |seed| {
            let protocol = [
                PREFIX,
                &MontgomeryPoint::mul_base_clamped(throwaway).to_bytes(),
                &anonymous.seal(Part::Caller, &key(seed)),
                &secret.seal(Part::Question, &time.to_le_bytes()),
            ];
            hear(&protocol.concat(), &BEN).is_some()
        };
        assert!(is_heard_as(&MAL) && !is_heard_as(&ANA));
    }

    #[test]
    fn only_the_call_that_asked_can_read_the_answer() {
        let asked = ask_ben(&ANA);
        let (question, mut pending) = hear(&asked.protocol, &BEN).unwrap();
        question.answer(b"lengths");
        let sealed = pending.0.try_recv().unwrap().sealed;
        assert_eq!(asked.secret.open(Part::Answer, &sealed).unwrap(), b"lengths");
        assert_eq!(ask_ben(&ANA).secret.open(Part::Answer, &sealed), None);
    }

    #[test]
    fn a_question_that_is_replayed_hours_later_is_not_heard() {
        let later = SystemTime::now() + 2 * limits::QUESTION_LIFETIME;
        assert!(Question::open(&ask_ben(&ANA).protocol, &BEN, later).is_none());
    }
}
