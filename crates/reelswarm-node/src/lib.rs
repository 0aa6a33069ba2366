//! The daemon: transport, drivers and the local API.
