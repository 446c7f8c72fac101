//! Merge planner, windowed merge, splice and worker.
