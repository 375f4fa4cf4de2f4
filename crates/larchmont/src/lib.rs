//! Larchmont Freight: the workload, its oracle and the load generator.
