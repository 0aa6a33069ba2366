//! Delta transfer. A piece of a share with a base has a shorter form on the wire: its recipe and its gaps. The swarm
//! schedules both forms alike, so devices with and without the base fetch in one crowd.
//!
//! Invariant: recipes and gaps go only to a peer that has proved that it has both file keys, since their mere lengths
//! show which parts of one file occur in the other.

mod base;
mod driver;
mod negotiation;
mod recipe_writer;
mod shared_recipes;

pub use self::driver::{advance_negotiation, send_notice};
pub use self::negotiation::{Negotiation, WireForm};
pub use self::recipe_writer::RecipeWriter;
pub use self::shared_recipes::{RecipeAttachment, SharedRecipes};
