//! Finds the files of a load, and the values that folders such as `shop=east` give to their rows.
//!
//! Every file in a folder is loaded, named as passed over, or refused before any is loaded.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use walkdir::WalkDir;

use super::Format;
use crate::output::remark;

/// How Hive, Spark, pyarrow and DuckDB name the partition of NULL.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// Beside one of these, some files hold rows that have been deleted, or were never committed.
const TRANSACTION_FOLDERS: [&str; 4] = ["_delta_log", ".hoodie", "_spark_metadata", "_temporary"];

pub struct Input {
    pub path: PathBuf,
    pub format: Format,
    pub partitions: Vec<Partition>,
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
                ensure!(
                    !TRANSACTION_FOLDERS.contains(&&*name),
                    "{} means that not every file there is a part of the data; export it, or name the files",
                    path.display()
                );
                remark!("Passing over {}, as its name starts with {}", path.display(), &name[..1]);
                if is_folder {
                    walk.skip_current_dir();
                }
            } else if !is_folder {
                let format = format.or(is_tsv(path).then_some(Format::Csv)).map_or_else(|| Format::of(path), Ok)?;
                inputs.push(Input { path: path.to_owned(), format, partitions: partitions(path, entry.depth())? });
            }
        }
        ensure!(inputs.len() > found_before, "{} has no files to load", top.display());
    }
    Ok(inputs)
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
