//! A gated type has the encoding of its predecessor at the earlier version, and refuses what that cannot represent.

use logmerge_format::{FieldSince, VariantSince, Version, Versioned};
use serde::{Deserialize, Serialize};

const OLD: Version = Version(4);
const NEW: Version = Version(5);

#[derive(Serialize)]
enum OldMessage {
    Write { first: u8, last: u8 },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Message {
    Write {
        first: u8,
        #[serde(with = "FieldSince::<5>")]
        project_id: u32,
        last: u8,
    },
    #[serde(with = "VariantSince::<5>")]
    SetQuota(u64),
}

fn encode_value(version: Version, value: impl Serialize) -> Option<Vec<u8>> {
    let encode = std::panic::AssertUnwindSafe(|| postcard::to_vec(&Versioned { version, value }).ok());
    std::panic::catch_unwind(encode).ok().flatten()
}

fn decode_message(bytes: &[u8]) -> Option<Message> {
    postcard::from_bytes_exact::<Versioned<Message>>(bytes).ok().map(|message| message.value)
}

#[test]
fn default_field_has_the_old_encoding() {
    let message = Message::Write { first: 1, project_id: 0, last: 2 };
    let old_bytes = encode_value(OLD, OldMessage::Write { first: 1, last: 2 }).unwrap();
    assert_eq!(encode_value(OLD, &message).unwrap(), old_bytes);
    assert_eq!(decode_message(&old_bytes), Some(message));
}

#[test]
fn new_content_exists_only_from_its_version_on() {
    for message in [Message::Write { first: 1, project_id: 7, last: 2 }, Message::SetQuota(0)] {
        assert_eq!(encode_value(OLD, &message), None);
        let mut bytes = encode_value(NEW, &message).unwrap();
        assert_eq!(decode_message(&bytes), Some(message));
        for other_version in [OLD.0, Version::LATEST.0 + 1] {
            bytes[0] = other_version;
            assert_eq!(decode_message(&bytes), None);
        }
        assert!(postcard::from_bytes_exact::<Message>(&bytes[1..]).is_err(), "a codec has kept its version");
    }
}
