//! Links between nodes, the shape of an all-to-all, and credits.
