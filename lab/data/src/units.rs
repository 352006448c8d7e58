//! Sizes as people write them.

/// Reads a size such as `4096`, `1.5GB` or `64KiB`. A rate may end in `/s`.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    let size = text.strip_suffix("/s").unwrap_or(text);
    let (number, unit) = size.split_at(size.find(char::is_alphabetic).unwrap_or(size.len()));
    let unit: Option<u64> = match unit {
        "" | "B" => Some(1),
        "kB" | "KB" => Some(1_000),
        "MB" => Some(1_000_000),
        "GB" => Some(1_000_000_000),
        "TB" => Some(1_000_000_000_000),
        "KiB" => Some(1 << 10),
        "MiB" => Some(1 << 20),
        "GiB" => Some(1 << 30),
        _ => None,
    };
    match (number.trim().parse::<f64>(), unit) {
        (Ok(number), Some(unit)) if number >= 0.0 => Ok((number * unit as f64) as u64),
        _ => Err(format!("`{text}` is not a size; write one like 4096, 1.5GB or 64KiB")),
    }
}

/// Writes a size in the largest decimal unit that it fills.
pub fn format_bytes(bytes: u64) -> String {
    [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")]
        .into_iter()
        .find(|(unit, _)| bytes as f64 >= *unit)
        .map_or(format!("{bytes} B"), |(unit, name)| format!("{:.2} {name}", bytes as f64 / unit))
}
