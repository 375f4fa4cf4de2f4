//! Finds out whether the compiler lets this crate use the one unstable function that `limit.rs` needs.

fn main() {
    println!("cargo::rerun-if-env-changed=RUSTC_BOOTSTRAP");
    println!("cargo::rustc-check-cfg=cfg(has_alloc_error_hook)");
    let crates = std::env::var("RUSTC_BOOTSTRAP").unwrap_or_default();
    if crates == "1" || crates.split(',').any(|name| name == "heap") {
        println!("cargo::rustc-cfg=has_alloc_error_hook");
    } else {
        println!(
            "cargo::warning=this build can't refuse a statement's allocations, so a statement may pass --memory: \
             run cargo inside the repository, or set RUSTC_BOOTSTRAP=heap"
        );
    }
}
