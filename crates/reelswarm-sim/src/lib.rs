//! Seeded simulator for the production state machines.
