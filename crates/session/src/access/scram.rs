//! What is kept of a password, and the server's half of SCRAM-SHA-256 (RFC 5802).
//!
//! A [`Verifier`] checks a password or a proof, and is not enough to make one. So a copy of a node's folder lets nobody sign in.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, gen_salted_password, random_nonce};
use ring::{digest, hmac};
use subtle::ConstantTimeEq;

const SCHEME: &str = "SCRAM-SHA-256";
const SALT_BYTES: usize = 16;

type Key = [u8; digest::SHA256_OUTPUT_LEN];

/// It is enough to sign in with. The credentials have the administrator's, and earlier releases kept those of all users.
#[derive(Clone, Default)]
pub struct SaltedPassword {
    salt: Vec<u8>,
    hash: Vec<u8>,
}

#[derive(Clone)]
pub struct Verifier {
    salt: Vec<u8>,
    stored_key: Key,
    server_key: Key,
}

/// An exchange that waits for the client's proof.
pub struct Challenge {
    /// For the client.
    pub message: String,
    verifier: Verifier,
    client_first: String,
    /// What the client must repeat.
    binding: String,
    nonce: String,
}

impl SaltedPassword {
    pub fn new(password: &str) -> Self {
        Self::with_salt(password, rand::random::<[u8; SALT_BYTES]>().into())
    }

    fn with_salt(password: &str, salt: Vec<u8>) -> Self {
        Self { hash: gen_salted_password(password, &salt, SCRAM_ITERATIONS), salt }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let [SCHEME, salt, hash] = text.trim().split('$').collect::<Vec<_>>()[..] else { return None };
        Some(Self { salt: BASE64.decode(salt).ok()?, hash: BASE64.decode(hash).ok()? })
    }

    pub fn verifier(&self) -> Verifier {
        let stored_key = sha256(&sign(&self.hash, b"Client Key"));
        Verifier { salt: self.salt.clone(), stored_key, server_key: sign(&self.hash, b"Server Key") }
    }

    /// A key that only those who have this know. Backups are sealed under it too.
    pub fn sealing_key(&self) -> sql::SealingKey {
        sql::SealingKey::new(&self.derived("key", "backup").try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// For a user who does not exist. Its salt is the same on every node and after a restart, as a real user's is.
    pub(super) fn decoy(&self, name: &str) -> Verifier {
        Verifier { salt: self.derived("decoy", name)[..SALT_BYTES].to_vec(), ..Verifier::of_no_password() }
    }

    /// One round of HMAC. `text` goes in as the salt, since a password is normalised first, which can take milliseconds.
    fn derived(&self, purpose: &str, text: &str) -> Vec<u8> {
        gen_salted_password(purpose, &[&self.hash, text.as_bytes()].concat(), 1)
    }
}

impl Verifier {
    pub fn new(password: &str) -> Self {
        SaltedPassword::new(password).verifier()
    }

    /// One that no password matches.
    pub(crate) fn of_no_password() -> Self {
        Self { salt: rand::random::<[u8; SALT_BYTES]>().into(), stored_key: rand::random(), server_key: rand::random() }
    }

    /// Whether libpq would hash `password` as it was typed, though it is normalised here. That is so if normalising
    /// leaves nothing of it, or replaces a character that SASLprep does not allow.
    pub fn is_ambiguous(password: &str) -> bool {
        use stringprep::tables::{change_display_properties_or_deprecated, unassigned_code_point};
        let is_barred = |letter| unassigned_code_point(letter) || change_display_properties_or_deprecated(letter);
        stringprep::saslprep(password).is_ok_and(|normal| normal.is_empty() || password.contains(is_barred))
    }

    /// It takes the text of a [`SaltedPassword`] too.
    pub fn parse(text: &str) -> Option<Self> {
        let [SCHEME, salt, stored_key, server_key] = text.split('$').collect::<Vec<_>>()[..] else {
            return SaltedPassword::parse(text).map(|salted| salted.verifier());
        };
        Some(Self { salt: BASE64.decode(salt).ok()?, stored_key: key(stored_key)?, server_key: key(server_key)? })
    }

    /// The salt in either text. It is new with each password that is set.
    pub(super) fn salt_in(text: &str) -> &str {
        text.split('$').nth(1).unwrap_or_default()
    }

    /// Differs from one verifier to the next, even for the same password.
    pub(super) fn quick_hash(&self, password: &str) -> Key {
        sign(&self.stored_key, password.as_bytes())
    }

    pub(super) fn matches(&self, password: &str) -> bool {
        SaltedPassword::with_salt(password, self.salt.clone()).verifier().stored_key.ct_eq(&self.stored_key).into()
    }

    /// `None` unless `client_first` is well formed, and asks neither for channel binding nor to act as another user.
    pub fn challenge(self, client_first: &[u8]) -> Option<Challenge> {
        let [flag @ ("n" | "y"), "", bare] = str::from_utf8(client_first).ok()?.splitn(3, ',').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let mut attributes = bare.strip_prefix("n=")?.split(',');
        let is_printable = |nonce: &&str| !nonce.is_empty() && nonce.bytes().all(|byte| byte.is_ascii_graphic());
        let nonce = format!("{}{}", attributes.nth(1)?.strip_prefix("r=").filter(is_printable)?, random_nonce());
        Some(Challenge {
            message: format!("r={nonce},s={},i={SCRAM_ITERATIONS}", BASE64.encode(&self.salt)),
            verifier: self,
            client_first: bare.to_owned(),
            binding: BASE64.encode(format!("{flag},,")),
            nonce,
        })
    }
}

impl Challenge {
    /// The server's last message, if the client has proved its password.
    pub fn check(&self, client_final: &[u8]) -> Option<String> {
        let (unproved, proof) = str::from_utf8(client_final).ok()?.rsplit_once(",p=")?;
        let mut attributes = unproved.split(',');
        let repeats = attributes.next()?.strip_prefix("c=")? == self.binding
            && attributes.next()?.strip_prefix("r=")? == self.nonce;
        let exchange = format!("{},{},{unproved}", self.client_first, self.message);
        let Verifier { stored_key, server_key, .. } = &self.verifier;
        let (proof, signature) = (key(proof)?, sign(stored_key, exchange.as_bytes()));
        let client_key: Key = std::array::from_fn(|at| proof[at] ^ signature[at]);
        let is_proved = repeats && bool::from(sha256(&client_key).ct_eq(stored_key));
        is_proved.then(|| format!("v={}", BASE64.encode(sign(server_key, exchange.as_bytes()))))
    }
}

fn key(text: &str) -> Option<Key> {
    BASE64.decode(text).ok()?.try_into().ok()
}

fn sign(key: &[u8], message: &[u8]) -> Key {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message).as_ref().try_into().expect("SHA-256 gives a key")
}

fn sha256(bytes: &[u8]) -> Key {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives a key")
}

impl fmt::Display for SaltedPassword {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{SCHEME}${}${}", BASE64.encode(&self.salt), BASE64.encode(&self.hash))
    }
}

impl fmt::Display for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [salt, stored, server] = [&self.salt[..], &self.stored_key, &self.server_key].map(|it| BASE64.encode(it));
        write!(formatter, "{SCHEME}${salt}${stored}${server}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_is_normalised_only_for_the_slow_hash_which_waits_its_turn() {
        let (ligature, letters) = ("\u{fb01}ne", "fine");
        let verifier = Verifier::new(letters);
        assert!(verifier.matches(ligature));
        assert_ne!(verifier.quick_hash(ligature), verifier.quick_hash(letters));
    }

    #[test]
    fn the_exchange_of_rfc_7677_goes_as_printed() {
        let verifier =
            SaltedPassword::with_salt("pencil", BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap()).verifier();
        let mut challenge = verifier.challenge(b"n,,n=user,r=rOprNGfwEbeRWgbNEkqO").unwrap();
        let nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        challenge.message = challenge.message.replace(&challenge.nonce, nonce);
        challenge.nonce = nonce.to_owned();
        let proof = format!("c=biws,r={nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=");
        assert_eq!(challenge.check(proof.as_bytes()).unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_first_message_that_is_malformed_or_asks_for_more_gets_no_challenge() {
        let is_taken = |first: &&str| Verifier::of_no_password().challenge(first.as_bytes()).is_some();
        assert!(["n,,n=,r=abc", "y,,n=*,r=a+/=", "n,,n=ann,r=abc,x=optional"].iter().all(is_taken));
        let asks_for_more = ["n,a=deltrie,n=,r=abc", "p=tls-server-end-point,,n=,r=abc", "n,,m=needed,n=,r=abc"];
        let malformed = ["", "n,junk,n=,r=abc", "n,,n=", "n,,n=,r=", "n,,n=,r=a\0b", "n,,n=,r=\u{e9}"];
        assert_eq!(asks_for_more.into_iter().chain(malformed).find(is_taken), None);
    }

    #[test]
    fn a_proof_is_good_only_for_its_own_challenge() {
        let salted = SaltedPassword::new("pencil");
        let verifier = Verifier::parse(&salted.to_string()).unwrap();
        assert_eq!(Verifier::salt_in(&verifier.to_string()), Verifier::salt_in(&salted.to_string()));
        let [first, second] = [(); 2].map(|()| verifier.clone().challenge(b"n,,n=,r=abc").unwrap());
        let answer = |client_key: Key| {
            let unproved = format!("c=biws,r={}", first.nonce);
            let signature = sign(&verifier.stored_key, format!("n=,r=abc,{},{unproved}", first.message).as_bytes());
            let proof: Key = std::array::from_fn(|at| client_key[at] ^ signature[at]);
            format!("{unproved},p={}", BASE64.encode(proof)).into_bytes()
        };
        let right = answer(sign(&salted.hash, b"Client Key"));
        assert!(first.check(&right).is_some() && second.check(&right).is_none());
        assert!(first.check(&answer(verifier.stored_key)).is_none());
    }
}
