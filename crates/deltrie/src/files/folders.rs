//! Finds the files of a load, and the values that folders such as `shop=east` give to their rows.
//!
//! Every file in a folder is loaded, named as passed over, or refused before any is loaded.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use walkdir::WalkDir;

use super::Format;
use crate::output::remark;

/// How Hive, Spark, pyarrow and DuckDB name the partition of NULL.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// Beside one of these, some files hold rows that have been deleted, or were never committed.
const TRANSACTION_FOLDERS: [&str; 4] = ["_delta_log", ".hoodie", "_spark_metadata", UNCOMMITTED];
const UNCOMMITTED: &str = "_temporary";

pub struct Input {
    pub path: PathBuf,
    pub format: Format,
    pub partitions: Vec<Partition>,
    /// If a link leads to it from outside a partition: those that its own path names.
    pub named_partitions: Option<Vec<Partition>>,
}

/// A column that has one value throughout a folder.
#[derive(Clone)]
pub struct Partition {
    pub column: String,
    pub value: Option<String>,
    /// A folder that the user typed may have such a name by chance.
    pub was_typed: bool,
}

/// The files at or under `paths`, always in the same order.
pub fn inputs(paths: &[PathBuf], format: Option<Format>) -> Result<Vec<Input>> {
    let mut inputs = Vec::new();
    for top in paths {
        let found_before = inputs.len();
        let mut walk = WalkDir::new(top).follow_links(true).sort_by_file_name().into_iter();
        while let Some(entry) = walk.next().transpose()? {
            let path = entry.path();
            let name = entry.file_name().to_string_lossy();
            let is_folder = entry.file_type().is_dir();
            if entry.depth() > 0 && name.starts_with(['.', '_']) && !(is_folder && name.contains('=')) {
                ensure!(!TRANSACTION_FOLDERS.contains(&&*name), not_all_data(path));
                remark!("Passing over {}, as its name starts with {}", path.display(), &name[..1]);
                if is_folder {
                    walk.skip_current_dir();
                }
            } else if is_folder {
                if entry.depth() == 0 || entry.path_is_symlink() {
                    require_outside_tables(path)?;
                }
            } else {
                let format = format.or(is_tsv(path).then_some(Format::Csv)).map_or_else(|| Format::of(path), Ok)?;
                inputs.push(Input::at(path, format, entry.depth())?);
            }
        }
        ensure!(inputs.len() > found_before, "{} has no files to load", top.display());
    }
    Ok(inputs)
}

impl Input {
    /// A file has the partitions of a link to it, and those of the folder that it really is in.
    fn at(path: &Path, format: Format, depth: usize) -> Result<Self> {
        let named = partitions(path, depth)?;
        let mut real = partitions(&path.canonicalize().unwrap_or_else(|_| path.to_owned()), 0)?;
        let is_among = |all: &[Partition], one: &Partition| {
            all.iter().any(|other| other.column == one.column && other.value == one.value)
        };
        let Some(unnamed) = real.iter().find(|it| !is_among(&named, it)) else {
            return Ok(Self { path: path.to_owned(), format, partitions: named, named_partitions: None });
        };
        ensure!(
            real.iter().all(|it| is_among(&named, it) || named.iter().all(|other| other.column != it.column)),
            "{} leads by a link into a partition with another \"{}\". Give the link a name without =, or copy the file",
            path.display(),
            unnamed.column
        );
        real.extend(Vec::from_iter(named.iter().filter(|it| !is_among(&real, it)).cloned()));
        Ok(Self { path: path.to_owned(), format, partitions: real, named_partitions: Some(named) })
    }
}

/// Fails if `folder` is a part of a table whose log is further up, such as one of its partitions.
fn require_outside_tables(folder: &Path) -> Result<()> {
    let real = folder.canonicalize()?;
    let is_partition = |folder: &Path| folder.file_name().is_some_and(|name| name.to_string_lossy().contains('='));
    for (below, above) in real.ancestors().zip(real.ancestors().skip(1)) {
        // Any job may leave `_temporary` in a folder that holds much else.
        let mut logs = TRANSACTION_FOLDERS.iter().filter(|name| **name != UNCOMMITTED || is_partition(below));
        if let Some(name) = logs.find(|name| above.join(name).is_dir()) {
            bail!(not_all_data(&above.join(name)));
        }
    }
    Ok(())
}

fn not_all_data(log: &Path) -> String {
    format!("{} means that not every file there is a part of the data; export it, or name the files", log.display())
}

pub fn is_tsv(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("tsv"))
}

/// The file is `depth` levels below the path that the user typed.
fn partitions(file: &Path, depth: usize) -> Result<Vec<Partition>> {
    let mut file = std::path::absolute(file)?;
    // From within one partition, `..` leads to another.
    if file.iter().any(|name| name == "..") {
        file = file.canonicalize()?;
    }
    let mut partitions = Vec::new();
    for (height, folder) in file.iter().rev().enumerate().skip(1) {
        let Some((column, value)) = folder.to_str().and_then(|name| name.split_once('=')) else { continue };
        let decode = |text| {
            let decoded = percent_decode_str(text).decode_utf8().map(String::from);
            decoded.with_context(|| format!("the name of the folder {} is not UTF-8", folder.display()))
        };
        let value = Some(decode(value)?).filter(|value| value != NULL_PARTITION);
        partitions.push(Partition { column: decode(column)?, value, was_typed: height >= depth });
    }
    Ok(partitions)
}
