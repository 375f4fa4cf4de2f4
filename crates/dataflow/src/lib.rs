//! The plan, its operators, and one worker's step.
