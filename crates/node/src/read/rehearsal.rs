//! The message that differs in [`Version::REHEARSED`]. It also shows how to change one: the new form gets a name of its
//! own, both forms are answered, and the cluster's version says which is sent.

use std::sync::Arc;

use exchange::{Address, Items, Streaming};
use repr::{Version, Versions};
use sql::Result;

use super::Serving;
use super::gather::OWNER_TIMEOUT;
use super::protocol::{FETCH, Fetch, Rows};

const NEXT_FETCH: Streaming<(Version, Fetch), Result<Option<Rows>>> = Streaming::new("node.fetch.rehearsed");

pub fn serve(serving: &Arc<Serving>) {
    if Versions::of_this_build().contains(Version::REHEARSED) {
        let fetching = serving.clone();
        serving.network.serve_stream(NEXT_FETCH, move |_, (_, fetch)| fetching.clone().answer_fetch(fetch));
    }
}

impl Serving {
    pub(super) fn send_fetch(
        &self,
        owner: &Address,
        fetch: Fetch,
    ) -> Result<Items<Result<Option<Rows>>>, exchange::Error> {
        match self.network.version() {
            version @ Version::REHEARSED => self.network.stream(owner, NEXT_FETCH, &(version, fetch), OWNER_TIMEOUT),
            _ => self.network.stream(owner, FETCH, &fetch, OWNER_TIMEOUT),
        }
    }
}
