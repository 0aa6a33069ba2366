"""Benchmarks that run real daemons in rate-limited network namespaces. See README.md."""
