//! All that a generator remembers of its parcels: four bits for each id that it has issued.

/// A parcel's versions repeat after this many corrections.
pub const VERSIONS: u8 = 15;
const ABSENT: u8 = VERSIONS;
const PAGE_SLOTS: u64 = 1024;
const PAGE_BYTES: usize = PAGE_SLOTS as usize / 2;

/// The state of the world when a parcel was created, which its row depends on.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// How many routes there were to choose from.
    pub routes: u32,
    pub hot_depot: u32,
}

/// The version of the parcel in each slot, if there is one. Slots are never used twice.
#[derive(Clone)]
pub struct Versions {
    nibbles: Vec<u8>,
    /// One for each page of slots.
    origins: Vec<Origin>,
    slots: u64,
}

impl Versions {
    /// `slots` parcels, each in its first version.
    pub fn new(slots: u64, origin: Origin) -> Self {
        let pages = slots.div_ceil(PAGE_SLOTS) as usize;
        Self { nibbles: vec![0; pages * PAGE_BYTES], origins: vec![origin; pages], slots }
    }

    pub fn slots(&self) -> u64 {
        self.slots
    }

    /// Adds a parcel in its first version. It shares the origin of the first parcel on its page.
    pub fn push(&mut self, origin: Origin) -> u64 {
        if self.slots.is_multiple_of(PAGE_SLOTS) {
            self.nibbles.extend([0; PAGE_BYTES]);
            self.origins.push(origin);
        }
        self.slots += 1;
        self.slots - 1
    }

    #[inline]
    pub fn origin(&self, slot: u64) -> Origin {
        self.origins[(slot / PAGE_SLOTS) as usize]
    }

    #[inline]
    pub fn get(&self, slot: u64) -> Option<u8> {
        Some((self.nibbles[slot as usize / 2] >> (slot % 2 * 4)) & 0xf).filter(|&version| version != ABSENT)
    }

    pub fn set(&mut self, slot: u64, version: Option<u8>) {
        let (byte, shift) = (&mut self.nibbles[slot as usize / 2], slot % 2 * 4);
        *byte = (*byte & !(0xf << shift)) | (version.unwrap_or(ABSENT) << shift);
    }
}
