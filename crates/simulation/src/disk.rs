//! A disk that keeps only what POSIX promises.
//!
//! While a node runs, its files are real ones, and this only notes what has been synced. When it stops they become an
//! [`Image`], from which the next process's files are made. A loss of power keeps any part of what was written to a file
//! after its last sync. It undoes any of the creations, renamings and deletions since a directory's last sync, in no order.
//!
//! Files are taken to be written only at their ends. Making a directory is durable at once. A log segment that is cut short
//! may be whole again after a loss of power, and other files stay short.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::context::{chance, count, draw, pick};

/// Names a file whatever it is called. Its value differs from run to run, so nothing may be done in its order.
type Inode = u64;
type Names = BTreeMap<PathBuf, Inode>;

pub enum Disk {
    Mounted(Mounted),
    Unmounted(Image),
}

pub struct Mounted {
    root: PathBuf,
    durable: Names,
    /// Each file that has been synced or has a durable name, with its synced length. It stays open even if it is deleted.
    files: BTreeMap<Inode, (File, u64)>,
    /// What each segment held before it was cut short, until it is synced again.
    uncut: BTreeMap<Inode, Vec<u8>>,
}

/// All that a disk holds, synced or not.
#[derive(Clone, Default)]
pub struct Image {
    current: Names,
    durable: Names,
    files: BTreeMap<Inode, Contents>,
}

#[derive(Clone)]
struct Contents {
    bytes: Vec<u8>,
    synced_bytes: usize,
    uncut: Option<Vec<u8>>,
}

impl Default for Disk {
    fn default() -> Self {
        Self::Unmounted(Image::default())
    }
}

impl Disk {
    pub fn mount(&mut self, root: &Path) {
        *self = Self::Mounted(self.unmount().write_out(root).expect("files can be written"));
    }

    /// From now on, nothing that is done to the real files counts.
    pub fn unmount(&mut self) -> &mut Image {
        if let Self::Mounted(_) = self {
            *self = Self::Unmounted(self.image());
        }
        let Self::Unmounted(image) = self else { unreachable!("it has just been unmounted") };
        image
    }

    pub fn image(&self) -> Image {
        match self {
            Self::Mounted(mounted) => mounted.read_in().expect("files can be read"),
            Self::Unmounted(image) => image.clone(),
        }
    }

    pub fn sync(&mut self, file: &File, metadata: &Metadata) {
        if let Self::Mounted(mounted) = self {
            mounted.sync(file, metadata).expect("what is synced can be read");
        }
    }

    /// Notes that a file is about to be cut to `bytes`.
    pub fn truncate(&mut self, file: &File, bytes: u64) {
        if let Self::Mounted(mounted) = self {
            mounted.truncate(file, bytes).expect("what was synced can be read");
        }
    }

    /// Flips a bit in some files under `folder`, or cuts them short, or deletes them. A running node is not told.
    pub fn damage(&mut self, folder: &Path) {
        let mut image = self.image();
        let share = draw(0.0..1.0f64).powi(2);
        let victims = image.current.keys().filter(|path| path.starts_with(folder) && chance(share));
        for path in Vec::from_iter(victims.cloned()) {
            let inode = image.current[&path];
            let bytes = &mut image.files.get_mut(&inode).expect("a name has a file").bytes;
            let at = draw(0..bytes.len().max(1));
            let is_mounted = matches!(self, Self::Mounted(_));
            match draw(0..4) {
                0 => {
                    image.current.remove(&path);
                    image.durable.retain(|_, named| *named != inode);
                    count("files deleted by damage", 1);
                    if is_mounted {
                        fs::remove_file(&path).expect("a file can be deleted");
                    }
                    continue;
                }
                1 if !is_mounted => bytes.truncate(at),
                _ if bytes.is_empty() => continue,
                _ => bytes[at] ^= 1 << draw(0..8),
            }
            count("files damaged", 1);
            if is_mounted {
                let file = File::options().write(true).open(&path);
                file.and_then(|file| file.write_all_at(&bytes[at..=at], at as u64)).expect("a file can be changed");
            }
        }
        if let Self::Unmounted(own) = self {
            *own = image;
        }
    }
}

impl Mounted {
    fn sync(&mut self, file: &File, metadata: &Metadata) -> std::io::Result<()> {
        let link = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        if !metadata.is_dir() {
            if !self.files.contains_key(&metadata.ino()) {
                self.close_deleted();
            }
            self.track(metadata.ino(), &link)?.1 = metadata.len();
            self.uncut.remove(&metadata.ino());
            return Ok(());
        }
        let absolute = fs::read_link(link)?;
        let directory = absolute.strip_prefix(std::env::current_dir()?).expect("a node syncs only its own files");
        if !directory.starts_with(&self.root) {
            return Ok(());
        }
        self.durable.retain(|path, _| path.parent() != Some(directory));
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                self.track(entry.ino(), &entry.path())?;
                self.durable.insert(entry.path(), entry.ino());
            }
        }
        Ok(())
    }

    fn truncate(&mut self, file: &File, bytes: u64) -> std::io::Result<()> {
        let inode = file.metadata()?.ino();
        let is_segment =
            |(path, named): (&PathBuf, &Inode)| *named == inode && path.extension() == Some("log".as_ref());
        if let Some((file, synced_bytes)) = self.files.get(&inode).filter(|(_, synced_bytes)| bytes < *synced_bytes)
            && self.durable.iter().any(is_segment)
            && !self.uncut.contains_key(&inode)
        {
            let mut whole = vec![0; file.metadata()?.len().min(*synced_bytes) as usize];
            file.read_exact_at(&mut whole, 0)?;
            self.uncut.insert(inode, whole);
        }
        Ok(())
    }

    /// Lets go of the files that no loss of power can bring back, or a long run would use up its descriptors.
    fn close_deleted(&mut self) {
        let named = BTreeSet::from_iter(self.durable.values());
        let is_gone = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        self.files.retain(|inode, (file, _)| named.contains(inode) || !is_gone(file));
        self.uncut.retain(|inode, _| self.files.contains_key(inode));
    }

    fn track(&mut self, inode: Inode, path: &Path) -> std::io::Result<&mut (File, u64)> {
        use std::collections::btree_map::Entry;
        Ok(match self.files.entry(inode) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert((File::open(path)?, 0)),
        })
    }

    fn read_in(&self) -> std::io::Result<Image> {
        let mut image = Image { durable: self.durable.clone(), ..Image::default() };
        let mut directories = vec![self.root.clone()];
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    directories.push(entry.path());
                } else if entry.file_type()?.is_file() {
                    image.current.insert(entry.path(), entry.ino());
                }
            }
        }
        for (path, inode) in image.current.iter().chain(&image.durable) {
            let contents = match self.files.get(inode) {
                None => Contents { bytes: fs::read(path)?, synced_bytes: 0, uncut: None },
                Some((file, synced_bytes)) => {
                    let mut bytes = vec![0; file.metadata()?.len() as usize];
                    file.read_exact_at(&mut bytes, 0)?;
                    Contents { bytes, synced_bytes: *synced_bytes as usize, uncut: self.uncut.get(inode).cloned() }
                }
            };
            image.files.insert(*inode, contents);
        }
        Ok(image)
    }
}

impl Image {
    pub fn lose_power(&mut self) {
        let undone_namings = pick(&[0.0, 0.5, 1.0, 1.0]);
        // The worst that can happen is that a deletion lasts, and the file that took its place does not.
        let undone_deletions = pick(&[0.0, 0.0, 0.5, 1.0]);
        let names = BTreeSet::from_iter(self.current.keys().chain(self.durable.keys()).cloned());
        let mut changed = Vec::from_iter(names.iter().filter(|it| self.current.get(*it) != self.durable.get(*it)));
        while let Some(first) = changed.pop() {
            // A renaming is atomic, so names that have had the same file share one fate.
            let mut linked = vec![first];
            let inodes = |path: &PathBuf| self.current.get(path).into_iter().chain(self.durable.get(path));
            while let Some(next) = changed
                .iter()
                .position(|other| linked.iter().any(|path| inodes(path).any(|a| inodes(other).any(|b| a == b))))
            {
                linked.push(changed.remove(next));
            }
            let is_deletion = linked.iter().all(|path| !self.current.contains_key(*path));
            if chance(if is_deletion { undone_deletions } else { undone_namings }) {
                count("changes of names undone", 1);
                for path in linked {
                    self.current.remove(path);
                    self.current.extend(self.durable.get(path).map(|inode| (path.clone(), *inode)));
                }
            }
        }
        self.durable = self.current.clone();
        for inode in self.current.values() {
            self.files.get_mut(inode).expect("a name has a file").tear();
        }
    }

    fn write_out(&self, root: &Path) -> std::io::Result<Mounted> {
        _ = fs::remove_dir_all(root);
        fs::create_dir(root)?;
        // Writing the megabytes of ballast at each start would cost more than all else.
        std::os::unix::fs::symlink("/dev/null", root.join("ballast"))?;
        let mut mounted =
            Mounted { root: root.to_owned(), durable: Names::new(), files: BTreeMap::new(), uncut: BTreeMap::new() };
        let mut written = BTreeMap::<Inode, (Inode, &Path)>::new();
        // A file that has been deleted, but not durably, is made under this name, opened, and deleted again.
        let deleted = root.join("deleted");
        let only_durable = self.durable.values().map(|inode| (&deleted, inode));
        for (path, inode) in self.current.iter().chain(only_durable) {
            fs::create_dir_all(path.parent().expect("a file is in a directory"))?;
            match written.get(inode) {
                Some(_) if *path == deleted => {}
                Some((_, first)) => fs::hard_link(first, path)?,
                None => {
                    fs::write(path, &self.files[inode].bytes)?;
                    let new_inode = fs::metadata(path)?.ino();
                    mounted.track(new_inode, path)?.1 = self.files[inode].synced_bytes as u64;
                    mounted.uncut.extend(self.files[inode].uncut.clone().map(|whole| (new_inode, whole)));
                    written.insert(*inode, (new_inode, path));
                    if *path == deleted {
                        fs::remove_file(path)?;
                    }
                }
            }
        }
        mounted.durable = self.durable.iter().map(|(path, inode)| (path.clone(), written[inode].0)).collect();
        Ok(mounted)
    }
}

impl Contents {
    /// Keeps some of what was not synced. The file's length may have reached the disk without all of its bytes.
    fn tear(&mut self) {
        if let Some(whole) = self.uncut.take().filter(|whole| whole.starts_with(&self.bytes) && chance(0.8)) {
            count("cuts undone", 1);
            (self.synced_bytes, self.bytes) = (whole.len(), whole);
        }
        if self.synced_bytes < self.bytes.len() {
            count("files with unsynced bytes at a loss of power", 1);
            let kept_bytes = draw(self.synced_bytes..=self.bytes.len());
            match draw(0..5) {
                0 => {}
                1 => self.bytes.truncate(self.synced_bytes),
                2 => self.bytes.truncate(kept_bytes),
                3 => self.bytes[kept_bytes..].fill(0),
                _ => self.bytes[self.synced_bytes..kept_bytes].fill(0),
            }
        }
        self.synced_bytes = self.bytes.len();
    }
}
