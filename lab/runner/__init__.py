"""The parts of lab/run-tests."""
