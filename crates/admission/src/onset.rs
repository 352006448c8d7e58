//! Decides when an overload begins.
//!
//! Late downloads alone prove nothing, and holding some would often make things worse. A gateway is
//! overloaded only if it sends as much as it lately could, and ever more downloads divide that.
//!
//! | Downloads are late because of | What tells it from an overload |
//! |---|---|
//! | a burst | It is over within two seconds. |
//! | a fixed number of clients that fill the link | Their number does not grow. |
//! | slow clients | More of them do not make the others slower. |
//! | a frozen store, or a busy neighbour | The gateway sends less than it did. |

/// For so many windows in a row, most bytes must have gone to late downloads.
const LATE_WINDOWS: u32 = 4;
/// Since the first of them, at least so many downloads must have been added.
const ADDED_DOWNLOADS: usize = 4;
/// And the typical late download must have slowed to this part of its speed then.
const SLOWED_TO: f64 = 0.67;
/// That also happens when slower clients arrive. So this part of the late bytes must have gone to
/// downloads that have themselves slowed as much.
const SLOWED_SHARE: f64 = 0.2;
/// The gateway must still be sending this part of its capacity.
const FULL_SHARE: f64 = 0.75;

/// What one download has sent in the present window, which lasts about half a second.
#[derive(Default)]
pub(crate) struct Sent {
    pub(crate) bytes: u64,
    /// Its highest speed in an earlier window. The first is left out, since it also fills buffers.
    best_speed: Option<f64>,
}

/// What all downloads did in one window.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    seconds: f64,
    /// How many were open at its end.
    downloads: usize,
    bytes: f64,
    late_bytes: f64,
    squared_late_bytes: f64,
    slowed_late_bytes: f64,
}

impl Traffic {
    /// Counts the bytes of a download that has ended within the window.
    pub(crate) fn add(&mut self, bytes: u64, is_late: bool) {
        let bytes = bytes as f64;
        self.bytes += bytes;
        if is_late {
            self.late_bytes += bytes;
            self.squared_late_bytes += bytes * bytes;
        }
    }

    /// Ends the window. `open` gives each download that goes on, and whether it is late.
    pub(crate) fn end<'a>(
        mut self,
        seconds: f64,
        open: impl Iterator<Item = (&'a mut Sent, bool)>,
    ) -> Self {
        for (sent, is_late) in open {
            let bytes = std::mem::take(&mut sent.bytes);
            let speed = bytes as f64 / seconds;
            if is_late && sent.best_speed.is_some_and(|best| speed < SLOWED_TO * best) {
                self.slowed_late_bytes += bytes as f64;
            }
            sent.best_speed = Some(sent.best_speed.map_or(0.0, |best| best.max(speed)));
            self.downloads += 1;
            self.add(bytes, is_late);
        }
        Self { seconds, ..self }
    }

    fn rate(&self) -> f64 {
        self.bytes / self.seconds
    }

    /// The mean speed of late downloads, weighted by bytes, so that those which hardly move do not count.
    fn typical_speed(&self) -> f64 {
        self.squared_late_bytes / self.late_bytes / self.seconds
    }
}

/// The latest windows in which most bytes went to late downloads.
#[derive(Default)]
pub(crate) struct Onset {
    late_windows: u32,
    first: Traffic,
    most_downloads: usize,
}

impl Onset {
    /// Says whether an overload begins with the `latest` window. `capacity` is the highest recent
    /// rate. If all together get no more than one download's `pace`, holding some could not help.
    pub(crate) fn observe(&mut self, latest: Traffic, capacity: f64, pace: f64) -> bool {
        if 2.0 * latest.late_bytes <= latest.bytes || latest.rate() <= pace {
            *self = Self::default();
            return false;
        }
        if self.late_windows == 0 {
            self.first = latest;
        }
        self.late_windows += 1;
        let is_growing = latest.downloads > self.most_downloads;
        self.most_downloads = self.most_downloads.max(latest.downloads);
        self.late_windows >= LATE_WINDOWS
            && is_growing
            && latest.downloads >= self.first.downloads + ADDED_DOWNLOADS
            && latest.typical_speed() < SLOWED_TO * self.first.typical_speed()
            && latest.slowed_late_bytes > SLOWED_SHARE * latest.late_bytes
            && latest.rate() > FULL_SHARE * capacity
    }
}
