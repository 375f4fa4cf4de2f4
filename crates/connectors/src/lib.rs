//! Sources and sinks: what reads changes from PostgreSQL and Kafka, and writes results back to them.
