//! Messages and state machines, without I/O.
