//! This device's shares, from their creation until they are saved, and the holders of their keys.

mod key_holders;
mod key_survey;
mod unsaved_shares;
mod views;

pub(crate) use self::key_survey::KeySurvey;
pub(crate) use self::unsaved_shares::FailedShareTable;
pub use self::unsaved_shares::UnsavedShare;
pub use self::views::{AtRiskFile, ShareState, ShareStatus, UnreachableHolder};
