"""Runs benchmarks on separate machines, and reports where the time goes; see README.md."""
