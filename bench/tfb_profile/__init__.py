"""Measures where the time of a tfb-cluster run goes. See docs/development/benchmarks.md."""
