//! Column-packed trie batches, and the spines that merge them.
