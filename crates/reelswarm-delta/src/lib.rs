//! Delta transfer. The sharer selects an earlier share as the *base*, and writes a *recipe* for each piece: the ranges
//! that can be copied from the base. The other ranges are *gaps*, and only their ciphertext has to be sent.
//!
//! Invariant: nothing here is trusted. A wrong match, recipe, gap or base yields no piece, because a rebuilt piece has
//! to have the hash that the sharer signed (I8). `docs/formats/recipes.md` specifies the formats.

mod chunks;
mod content;
mod matcher;
mod recipe;
mod samples;
mod signed;
#[cfg(test)]
mod tests;

pub use content::Content;
pub use matcher::{Match, Matcher, SEGMENT_BYTES};
pub use recipe::{PieceBuilder, Recipe, RecipeError};
pub use samples::{BaseSelector, MIN_DELTA_FILE_BYTES, SampleIndex};
pub use signed::{RecipeCodec, sign_base, verify_base};
