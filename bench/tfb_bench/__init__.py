"""Compares tfb with its baselines: `./dev bench`. See docs/development/benchmarks.md."""
