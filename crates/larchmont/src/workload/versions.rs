//! All that a generator remembers of its parcels: four bits for each id that it has issued.

/// A parcel's versions repeat after this many corrections.
pub const VERSIONS: u8 = 15;
const ABSENT: u8 = VERSIONS;
const PAGE_SLOTS: u64 = 1024;

/// The state of the world when a parcel was created, which its row depends on.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// How many routes there were to choose from.
    pub routes: u32,
    pub hot_depot: u32,
}

#[derive(Clone)]
struct Page {
    origin: Origin,
    nibbles: [u8; PAGE_SLOTS as usize / 2],
}

/// The version of the parcel in each slot, if there is one. Slots are never used twice.
#[derive(Clone)]
pub struct Versions {
    pages: Vec<Page>,
    slots: u64,
}

impl Versions {
    /// `slots` parcels, each in its first version.
    pub fn new(slots: u64, origin: Origin) -> Self {
        let page = Page { origin, nibbles: [0; _] };
        Self { pages: vec![page; slots.div_ceil(PAGE_SLOTS) as usize], slots }
    }

    pub fn slots(&self) -> u64 {
        self.slots
    }

    /// Adds a parcel in its first version. It shares the origin of the first parcel on its page.
    pub fn push(&mut self, origin: Origin) -> u64 {
        if self.slots.is_multiple_of(PAGE_SLOTS) {
            self.pages.push(Page { origin, nibbles: [0; _] });
        }
        self.slots += 1;
        self.slots - 1
    }

    pub fn origin(&self, slot: u64) -> Origin {
        self.pages[(slot / PAGE_SLOTS) as usize].origin
    }

    pub fn get(&self, slot: u64) -> Option<u8> {
        let (page, byte, shift) = locate(slot);
        Some((self.pages[page].nibbles[byte] >> shift) & 0xf).filter(|&version| version != ABSENT)
    }

    pub fn set(&mut self, slot: u64, version: Option<u8>) {
        let (page, byte, shift) = locate(slot);
        let byte = &mut self.pages[page].nibbles[byte];
        *byte = (*byte & !(0xf << shift)) | (version.unwrap_or(ABSENT) << shift);
    }
}

fn locate(slot: u64) -> (usize, usize, u64) {
    ((slot / PAGE_SLOTS) as usize, (slot % PAGE_SLOTS / 2) as usize, slot % 2 * 4)
}
