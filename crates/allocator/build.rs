//! Compiles mimalloc with an option for which its crate has no feature. A flag in `.cargo/config.toml`
//! would not reach `cargo install`.

fn main() {
    let include = std::env::var("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys sets it");
    cc::Build::new()
        .include(&include)
        .file(format!("{include}/../src/static.c"))
        .opt_level(3)
        .warnings(false)
        .flag_if_supported("-ftls-model=initial-exec")
        .define("NDEBUG", None)
        .define("MI_NO_THP", "1")
        // Otherwise each thread keeps a page of 4 MiB for each size of chunk (journal/writing.md).
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .compile("tessera_mimalloc");
}
