//! The Postgres, Flight and HTTP ports.
