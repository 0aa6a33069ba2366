//! Entry database, piece store, source reading and output staging.
