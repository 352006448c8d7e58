//! An authority for one cluster, and one certificate that serves all its daemons and clients.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tessera_metadata::EtcdTls;

pub(super) fn files_in(folder: &Path) -> EtcdTls {
    let (certificate, key) = (Some(folder.join("certificate.pem")), Some(folder.join("key.pem")));
    EtcdTls { ca: folder.join("ca.pem"), certificate, key }
}

pub(super) fn create(folder: &Path) -> Result<()> {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "Tessera laboratory");
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    let key = KeyPair::generate()?;
    let certificate =
        CertificateParams::new(["127.0.0.1".to_owned()])?.signed_by(&key, &authority)?;
    fs::write(folder.join("certificate.pem"), certificate.pem())?;
    fs::write(folder.join("key.pem"), key.serialize_pem())?;
    Ok(fs::write(folder.join("ca.pem"), authority.pem())?)
}
