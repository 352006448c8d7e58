//! What the two 32-byte digests have in common. They differ only in their text form.

/// Text that is not a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a hash must be exactly 64 hexadecimal digits")]
pub struct ParseHashError;

pub(crate) fn to_hex(bytes: [u8; 32]) -> [u8; 64] {
    let mut digits = [0; 64];
    hex::encode_to_slice(bytes, &mut digits).expect("32 bytes make 64 digits");
    digits
}

pub(crate) fn from_hex(text: &str) -> Result<[u8; 32], ParseHashError> {
    let mut bytes = [0; 32];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| ParseHashError)?;
    Ok(bytes)
}

/// Gives a digest its accessors, its text form and its serde forms: text for people, raw bytes
/// otherwise. `$text_order` maps bytes to the order in which they are printed, and back.
macro_rules! digest {
    ($name:ident, $text_order:path) => {
        impl $name {
            /// Wraps raw bytes, as binary formats hold them.
            pub const fn from_bytes(bytes: [u8; 32]) -> Self {
                Self(bytes)
            }

            /// The raw bytes, as binary formats hold them.
            pub const fn as_bytes(&self) -> &[u8; 32] {
                &self.0
            }
        }

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let digits = $crate::digest::to_hex($text_order(self.0));
                formatter.pad(str::from_utf8(&digits).expect("digits are ASCII"))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHashError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::digest::from_hex(text).map(|bytes| Self($text_order(bytes)))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                if input.is_human_readable() {
                    String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
                } else {
                    <[u8; 32]>::deserialize(input).map(Self)
                }
            }
        }
    };
}

pub(crate) use digest;
