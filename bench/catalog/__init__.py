"""Benchmarks of placement: where shares are saved, and which links carry repairs and moves."""
