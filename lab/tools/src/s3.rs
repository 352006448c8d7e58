//! Clients and servers of S3.

use std::path::PathBuf;

use anyhow::Result;

use crate::python::Environment;
use crate::{Debian, conda_forge, debian};

/// boto3, with the aws command.
pub fn boto3() -> Result<Environment> {
    Environment::new("boto3", &["boto3==1.45.11", "awscli==1.46.3"])
}

/// Version 2 of that command.
pub fn aws_2() -> Result<PathBuf> {
    Ok(conda_forge("awscli", "2.36.47")?.with_file_name("aws"))
}

/// What the S3 connector for PyTorch makes its requests with. It needs no PyTorch.
pub fn pytorch_connectors_client() -> Result<Environment> {
    Environment::new("s3torchconnectorclient", &["s3torchconnectorclient==1.5.0"])
}

/// s3fs, which needs an older botocore.
pub fn s3fs() -> Result<Environment> {
    Environment::new("s3fs", &["s3fs==2026.9.0"])
}

/// rclone.
pub fn rclone() -> Result<Debian> {
    debian("rclone", &["rclone"])
}

/// The program s5cmd.
pub fn s5cmd() -> Result<PathBuf> {
    conda_forge("s5cmd", "2.3.0")
}

/// The program gitea, a site that can keep its large files in S3.
pub fn gitea() -> Result<PathBuf> {
    conda_forge("gitea", "1.25.5")
}

/// The program minio, a server.
pub fn minio() -> Result<PathBuf> {
    Ok(conda_forge("minio-server", "2025.01.20.14.49.07")?.with_file_name("minio"))
}

/// A fetch of each.
pub const FETCHES: [fn() -> Result<()>; 8] = [
    || aws_2().map(drop),
    || pytorch_connectors_client().map(drop),
    || boto3().map(drop),
    || s3fs().map(drop),
    || rclone().map(drop),
    || s5cmd().map(drop),
    || gitea().map(drop),
    || minio().map(drop),
];
