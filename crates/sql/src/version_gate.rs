//! The one way in which planning learns the cluster's version.
//!
//! The gate remembers what it was asked, so each plan knows the versions in which it would come out the same. That is how
//! an upgrade finds the views and subscriptions that it touches.

use repr::{Version, Versions};

pub struct VersionGate {
    version: Version,
    /// Those that would have given the same answers so far.
    pub alike: Versions,
    /// Set whenever the answer is no.
    pub has_denied: bool,
}

impl VersionGate {
    pub fn new(version: Version) -> Self {
        Self { version, alike: Versions::ALL, has_denied: false }
    }

    /// Whether what `version` has brought is in force. Ask only where it makes a difference.
    pub fn has(&mut self, version: Version) -> bool {
        let is_in_force = version <= self.version;
        if is_in_force {
            self.alike.oldest = self.alike.oldest.max(version);
        } else {
            self.has_denied = true;
            self.alike.newest = self.alike.newest.min(Version(version.0 - 1));
        }
        is_in_force
    }
}
