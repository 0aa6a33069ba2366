//! Requests to other devices, outside the links that the replica and the swarm use.

mod messages;
mod path_probe;
mod piece_stream;
mod survey;

pub(crate) use self::messages::{CopyReply, GuestMessage, GuestReply, Token, TokenSecret, decode_reply};
pub(crate) use self::path_probe::{PathFault, diagnose_path};
pub(crate) use self::piece_stream::{receive_batch, run_commit, run_step, send_pieces};
pub(crate) use self::survey::{Survey, ping_device, ping_devices, run_survey};
