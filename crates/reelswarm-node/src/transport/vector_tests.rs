//! Checks the encoding of every message against `docs/formats/wire-vectors.jsonl`.

use reelswarm_crypto::Signature;
use reelswarm_proto::connectivity::ConnectivityMessage;
use reelswarm_proto::replica::ControlMessage;
use reelswarm_proto::swarm::{PieceHeader, SwarmMessage};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::forwarding::ForwardingReply;
use super::frame::{FRAME_HEADER_BYTES, FrameKind, encode_frame_header};
use super::handshake::{Hello, HelloReply};
use crate::admission::Token;
use crate::data_directory::Record;
use crate::rpc::{GuestMessage, GuestReply, QueryHealth, Reply};

const VECTORS: &str = include_str!("../../../../docs/formats/wire-vectors.jsonl");

#[derive(Deserialize)]
struct Vector {
    r#type: String,
    value: serde_json::Value,
    hex: String,
}

impl Vector {
    fn check_frame<T: Serialize + DeserializeOwned>(&self, kind: FrameKind) {
        let message: T = postcard::from_bytes(&hex::decode(&self.hex).unwrap()[FRAME_HEADER_BYTES..]).expect(&self.hex);
        let payload = postcard::to_stdvec(&message).unwrap();
        self.check_message(&message, [&encode_frame_header(kind, payload.len()).unwrap()[..], &payload].concat());
    }

    fn check_connectivity_message(&self) {
        let frame = hex::decode(&self.hex).unwrap();
        let message = ConnectivityMessage::from_bytes(&frame[FRAME_HEADER_BYTES..]).expect(&self.hex);
        let payload = message.to_bytes();
        let encoding = [&encode_frame_header(FrameKind::Control, payload.len()).unwrap()[..], &payload].concat();
        match message {
            // It has a prefix of its own, and so is no variant of the encoded enum.
            ConnectivityMessage::Callback(nonce) => self.check_message(&json!({ "Callback": nonce }), encoding),
            message => self.check_message(&message, encoding),
        }
    }

    fn check_record<R: Record>(&self) {
        let record = R::decode(&hex::decode(&self.hex).unwrap()).expect(&self.hex);
        self.check_message(&record, record.encode());
    }

    fn check_message(&self, message: &impl Serialize, encoding: Vec<u8>) {
        assert_eq!(serde_json::to_value(message).unwrap(), self.value);
        assert_eq!(hex::encode(encoding), self.hex);
    }
}

#[test]
fn messages_match_the_specification_vectors() {
    for line in VECTORS.lines() {
        let vector: Vector = serde_json::from_str(line).unwrap();
        match vector.r#type.as_str() {
            "hello" => vector.check_frame::<(u16, Hello)>(FrameKind::Handshake),
            "hello-reply" => vector.check_frame::<(u16, HelloReply)>(FrameKind::Handshake),
            "forwarding-reply" => vector.check_frame::<(u16, ForwardingReply)>(FrameKind::Handshake),
            "connectivity" => vector.check_connectivity_message(),
            "control" => vector.check_frame::<ControlMessage>(FrameKind::Control),
            "swarm" => vector.check_frame::<SwarmMessage>(FrameKind::Swarm),
            "piece-header" => vector.check_frame::<(PieceHeader, Signature)>(FrameKind::PieceHeader),
            Token::TYPE_NAME => vector.check_record::<Token>(),
            GuestMessage::TYPE_NAME => vector.check_record::<GuestMessage>(),
            GuestReply::TYPE_NAME => vector.check_record::<GuestReply>(),
            "health-reply" => vector.check_record::<Reply<QueryHealth>>(),
            other => panic!("vector has the unknown type {other:?}"),
        }
    }
}
