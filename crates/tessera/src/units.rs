//! Sizes, rates and times, as people write and read them.

use std::time::Duration;

use tessera_runtime::Timestamp;

const PREFIXES: [&str; 6] = ["", "k", "M", "G", "T", "P"];
const MOST_MEMORY_BYTES: u64 = 8 << 40;
/// Times are multiplied, and added to the present. One of this length never overflows.
const LONGEST_TIME: Duration = Duration::from_hours(10_000 * 366 * 24);

/// Reads `512MiB` or `1.5GB`. Only zero may go without a unit.
pub(crate) fn parse_bytes(text: &str) -> Result<u64, String> {
    let unit = text.trim_start_matches(|c: char| c.is_ascii_digit() || c == '.');
    let number = text[..text.len() - unit.len()].parse::<f64>().ok();
    let scale = (0..).zip(PREFIXES).find_map(|(power, prefix)| {
        let is = |suffix| unit.trim().eq_ignore_ascii_case(&format!("{prefix}{suffix}"));
        is("B").then(|| 1000f64.powi(power)).or(is("iB").then(|| 1024f64.powi(power)))
    });
    match (number, scale) {
        (Some(number), Some(scale)) => Ok((number * scale).round() as u64),
        _ if text == "0" => Ok(0),
        _ => Err("write a size with its unit, such as 512MiB or 2GB".to_owned()),
    }
}

/// Reads a size of memory that is to be handed out in parts, which are counted in 32 bits of KiB.
pub(crate) fn parse_memory(text: &str) -> Result<u64, String> {
    let bytes = parse_bytes(text)?;
    (bytes <= MOST_MEMORY_BYTES).then_some(bytes).ok_or_else(|| "write at most 8TiB".to_owned())
}

/// Reads `50MB/s` or `400Mb/s`, as bytes a second.
pub(crate) fn parse_rate(text: &str) -> Result<u64, String> {
    let amount = text.strip_suffix("/s").or(text.strip_suffix("ps")).unwrap_or(text);
    let bytes = match amount.strip_suffix("bit").or(amount.strip_suffix('b')) {
        // Whoever writes no capital at all may mean either.
        Some(_) if amount.ends_with('b') && amount == amount.to_lowercase() => {
            return Err("write MB/s for bytes, or Mb/s for bits".to_owned());
        }
        Some(count) => parse_bytes(&format!("{count}B")).map(|bits| bits.div_ceil(8)),
        None => parse_bytes(amount),
    };
    bytes.map_err(|_| "write a rate with its unit, such as 50MB/s or 400Mb/s".to_owned())
}

/// Reads `90s` or `2h 30m`.
pub(crate) fn parse_duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        // The library reads it as months.
        Ok(_) if text.contains('M') => Err("write `m` for minutes, or `months`".to_owned()),
        Ok(time) if time <= LONGEST_TIME => Ok(time),
        Ok(_) => Err("write at most 10000years".to_owned()),
        Err(_) => Err("write a time with its unit, such as 90s, 15m or 30d".to_owned()),
    }
}

/// Reads a time within which something must be done over and over, so that it cannot be nothing.
pub(crate) fn parse_lease(text: &str) -> Result<Duration, String> {
    let time = parse_duration(text)?;
    (time >= Duration::from_secs(1)).then_some(time).ok_or_else(|| "write at least 1s".to_owned())
}

/// A size in decimal units, to three figures.
pub(crate) fn bytes(count: u64) -> String {
    let (mut value, mut prefix) = (count as f64, 0);
    while value >= 999.5 && prefix + 1 < PREFIXES.len() {
        (value, prefix) = (value / 1000.0, prefix + 1);
    }
    let decimals =
        if prefix == 0 { 0 } else { usize::from(value < 99.95) + usize::from(value < 9.995) };
    format!("{value:.decimals$} {}B", PREFIXES[prefix])
}

/// A length of time in its two largest units.
pub(crate) fn duration(span: Duration) -> String {
    let exact = humantime::format_duration(Duration::from_secs(span.as_secs())).to_string();
    exact.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

/// A time in UTC, to the second.
pub(crate) fn date(time: Timestamp) -> String {
    const END_OF_9999: Timestamp = Timestamp(253_402_300_799_000);
    humantime::format_rfc3339_seconds(time.min(END_OF_9999).into()).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_need_a_unit() {
        assert_eq!(parse_bytes("1.5GiB"), Ok(3 << 29));
        assert_eq!(parse_bytes("64 KB"), Ok(64_000));
        assert_eq!(parse_bytes("0"), Ok(0));
        assert_eq!(parse_rate("50MB/s"), Ok(50_000_000));
        for wrong in ["512", "MB", "-1MB", "1.2.3MB", "5 parsecs", ""] {
            assert!(parse_bytes(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn bits_are_not_taken_for_bytes_nor_minutes_for_months() {
        for text in ["56Gb/s", "56 Gbps", "56Gbit/s", "56gbit", "7GB/s", "7GBps", "7GB"] {
            assert_eq!(parse_rate(text), Ok(7_000_000_000), "{text}");
        }
        assert_eq!((parse_rate("8Mib/s"), parse_rate("0")), (Ok(1 << 20), Ok(0)));
        for unclear in ["50mb/s", "50mbps", "1,5GB/s", "5GB/h"] {
            assert!(parse_rate(unclear).is_err(), "{unclear}");
        }
        assert!(parse_duration("15M").is_err() && parse_duration("15months").is_ok());
    }

    #[test]
    fn sizes_show_three_figures() {
        let shown = [0, 999, 1_234, 99_960, 999_600, 18_000_000_000_000_000].map(bytes);
        assert_eq!(shown, ["0 B", "999 B", "1.23 kB", "100 kB", "1.00 MB", "18.0 PB"]);
    }
}
